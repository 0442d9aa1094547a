// A blocking, pipelining client for the Redis wire format (RESP2). One thread at a time uses it.
// A broken, silent or garbled connection throws Error (kIo or kTimeout); make a new client then.
#pragma once

#include <initializer_list>
#include <map>
#include <span>
#include <vector>

#include "client/client_socket.h"
#include "resp/reply_parser.h"
#include "resp/writer.h"

namespace tidemark {

struct Reply {
  enum class Kind : uint8_t { kNil, kText, kInteger, kArray, kError };

  Kind kind = Kind::kNil;
  int64_t integer = 0;
  std::string text;  // also an error's code and message
  std::vector<Reply> elements;

  [[nodiscard]] bool is_nil() const { return kind == Kind::kNil; }
  [[nodiscard]] bool is_error() const { return kind == Kind::kError; }
  // Throws an error reply as an Error with the code that it names.
  void throw_if_error() const;
  // Throws kCorrupt if there is no such element.
  [[nodiscard]] const Reply& at(size_t index) const;
};

class Client {
 public:
  // Connects to host:port, and gives the password if there is one.
  explicit Client(std::string address, const ClientOptions& options = {});

  // One request and its reply, when no other is outstanding. An error reply is thrown.
  Reply call(std::span<const Bytes> words);
  Reply call(std::initializer_list<Bytes> words) { return call(std::span(words)); }
  // The name:value lines of INFO.
  std::map<std::string, std::string> info();
  static std::map<std::string, std::string> parse_info(Bytes text);

  // Queue a request. It goes out with flush(), receive() or wait_for_reply().
  void send(std::span<const Bytes> words) { resp::put_request(output_, words); }
  void send(std::initializer_list<Bytes> words) { send(std::span(words)); }
  void send_encoded(Bytes requests) { output_.append(requests); }
  // Takes in replies while it writes, so a pipeline of any length cannot deadlock.
  void flush();
  // The next reply, in the order of the requests. An error reply is returned, not thrown.
  Reply receive();
  // As receive(), without copying: the reply is valid until the next call. An error reply is thrown.
  const resp::Reply& receive_in_place();
  // For a caller that watches descriptor() itself: reads once, and gives null if the reply is not all there.
  const resp::Reply* try_receive_in_place();
  [[nodiscard]] int descriptor() const { return socket_.descriptor(); }
  // Whether a reply has begun to arrive within `limit`, which may be zero.
  bool wait_for_reply(std::chrono::nanoseconds limit);

 private:
  [[nodiscard]] Bytes unread() const { return {input_.data() + input_begin_, input_end_ - input_begin_}; }
  bool take_in();
  void wait_or_time_out(bool to_write);
  bool parse();
  void parse_next();
  [[nodiscard]] const resp::Reply& parsed_or_throw() const;

  ClientSocket socket_;
  std::chrono::milliseconds timeout_;
  std::string output_;
  std::vector<char> input_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  resp::ReplyParser parser_;
  resp::Reply parsed_;
};

}  // namespace tidemark
