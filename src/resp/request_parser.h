// Splits a client's bytes into requests: arrays of bulk strings, or inline commands as typed into telnet.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark::resp {

struct RequestLimits {
  size_t max_bytes;  // on the wire
  size_t max_arguments;
};

class RequestParser {
 public:
  // `input` starts at a request. Returns the request's size, or 0 if it is not all there; then call again
  // with the same bytes, at any address, and more. The work stays linear in the size.
  // Throws Error(kInvalid) as soon as the request is known to be malformed or past a limit.
  size_t parse(Bytes input, const RequestLimits& limits);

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

  std::vector<Bytes> arguments_;
  std::string unquoted_;
  size_t checked_ = 0;  // bytes of the unfinished request
  size_t arguments_left_ = 0;
  size_t expected_bytes_ = 0;
};

}  // namespace tidemark::resp
