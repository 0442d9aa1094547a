// Splits a client's bytes into requests: arrays of bulk strings, or inline commands as typed into telnet.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark::resp {

constexpr Bytes kNotHttp = "this address speaks RESP; HTTP is at the address given by --http";

struct RequestLimits {
  size_t max_bytes;  // on the wire
  size_t max_arguments;
  size_t max_argument_bytes = SIZE_MAX;
};

class RequestParser {
 public:
  // `input` starts at a request. Returns the request's size, or 0 if it is not all there; then call again
  // with the same bytes, at any address, and more. The work stays linear in the size.
  // Throws Error(kInvalid) as soon as the request is known to be malformed or past a limit. After that the
  // stream is lost, unless skipping() says that the parser can find the request's end: the next calls, from
  // the same start, then take its bytes as they come and give no arguments.
  size_t parse(Bytes input, const RequestLimits& limits);
  [[nodiscard]] bool skipping() const { return skipping_; }

  // Of the request just parsed; none for an empty line. They point into `input` or the parser.
  [[nodiscard]] std::span<const Bytes> arguments() const { return arguments_; }
  // The size that an unfinished request is known to reach.
  [[nodiscard]] size_t expected_bytes() const { return expected_bytes_; }
  // Forgets the arguments, and frees their list if it is long.
  void release();

 private:
  size_t parse_array(Bytes input, const RequestLimits& limits);
  size_t parse_inline(Bytes input, const RequestLimits& limits);
  bool take_arguments(Bytes input, const RequestLimits& limits, bool keep);
  size_t skip(Bytes input);

  std::vector<Bytes> arguments_;
  std::string unquoted_;
  size_t checked_ = 0;  // bytes of the unfinished request, or those to skip next
  size_t arguments_left_ = 0;
  size_t expected_bytes_ = 0;
  bool skipping_ = false;
};

}  // namespace tidemark::resp
