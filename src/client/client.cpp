#include "client/client.h"

#include <algorithm>
#include <charconv>
#include <ranges>

namespace tidemark {
namespace {

constexpr size_t kLeastReadBytes = size_t{16} << 10;
constexpr size_t kMaxLineBytes = size_t{64} << 10;
constexpr int64_t kMaxTextBytes = int64_t{512} << 20;
constexpr int64_t kMaxReservedElements = 1 << 16;
constexpr unsigned kMaxDepth = 8;

void append_length(std::string& request, char marker, size_t length) {
  std::array<char, 24> line{marker};
  char* end = std::to_chars(line.data() + 1, line.data() + 22, length).ptr;
  *end++ = '\r';
  *end++ = '\n';
  request.append(line.data(), end - line.data());
}

}  // namespace

void append_word_count(std::string& request, size_t count) { append_length(request, '*', count); }

void append_word(std::string& request, Bytes word) {
  append_length(request, '$', word.size());
  request.append(word).append("\r\n");
}

void Reply::throw_if_error() const {
  if (!is_error()) return;
  const Bytes word = Bytes(text).substr(0, text.find(' '));
  for (uint8_t number = 0; number <= std::to_underlying(Code::kNoAuth); ++number) {
    if (code_name(Code{number}) == word) throw Error(Code{number}, text);
  }
  throw Error(word == "WRONGPASS" ? Code::kNoAuth : Code::kInvalid, text);
}

const Reply& Reply::at(size_t index) const {
  throw_if_error();
  if (index >= elements.size()) fail(Code::kCorrupt, "a reply lacks element {}", index);
  return elements[index];
}

Client::Client(std::string address, const ClientOptions& options)
    : connection_(std::move(address), options), timeout_(options.timeout) {
  if (!options.password.empty()) call({"AUTH", options.password});
}

Reply Client::call(std::span<const Bytes> words) {
  send(words);
  Reply reply = receive();
  reply.throw_if_error();
  return reply;
}

std::map<std::string, std::string> Client::info() {
  const Reply reply = call({"INFO"});
  std::map<std::string, std::string> fields;
  for (const auto piece : std::views::split(Bytes(reply.text), Bytes("\r\n"))) {
    const Bytes line(piece.begin(), piece.end());
    const size_t colon = line.find(':');
    if (colon != Bytes::npos) fields.emplace(line.substr(0, colon), line.substr(colon + 1));
  }
  return fields;
}

void Client::send(std::span<const Bytes> words) {
  append_word_count(output_, words.size());
  for (const Bytes word : words) append_word(output_, word);
}

void Client::flush() {
  for (Bytes rest = output_; !rest.empty();) {
    const size_t written = connection_.write_some(rest);
    rest.remove_prefix(written);
    if (written == 0 && !take_in()) wait_or_time_out(true);
  }
  output_.clear();
}

Reply Client::receive() {
  flush();
  Reply reply;
  read_reply(reply, 0);
  return reply;
}

bool Client::wait_for_reply(std::chrono::nanoseconds limit) {
  flush();
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (unread().empty() && !take_in()) {
    const auto left = deadline - std::chrono::steady_clock::now();
    if (left.count() <= 0 || !connection_.wait(false, left)) return false;
  }
  return true;
}

bool Client::take_in() {
  if (input_begin_ == input_end_) input_begin_ = input_end_ = 0;
  if (input_.size() - input_end_ < kLeastReadBytes) {
    const Bytes kept = unread();
    std::vector<char> moved(std::max(input_.size(), 2 * (kept.size() + kLeastReadBytes)));
    std::ranges::copy(kept, moved.begin());
    input_begin_ = 0;
    input_end_ = kept.size();
    input_ = std::move(moved);
  }
  const size_t count = connection_.read_some(std::span(input_).subspan(input_end_));
  input_end_ += count;
  return count > 0;
}

void Client::wait_or_time_out(bool to_write) {
  if (!connection_.wait(to_write, timeout_)) {
    fail(Code::kTimeout, "{} has not answered for {} ms", connection_.address(), timeout_.count());
  }
}

void Client::read_more() {
  while (!take_in()) wait_or_time_out(false);
}

Bytes Client::read_line() {
  size_t length = 0;
  while ((length = unread().find("\r\n")) == Bytes::npos) {
    if (unread().size() > kMaxLineBytes) fail_garbled();
    read_more();
  }
  const Bytes line = unread().substr(0, length);
  input_begin_ += length + 2;
  return line;
}

void Client::read_reply(Reply& reply, unsigned depth) {
  const Bytes line = read_line();
  if (line.empty() || depth > kMaxDepth) fail_garbled();
  const Bytes rest = line.substr(1);
  switch (line[0]) {
    case '+':
    case '-':
      reply.kind = line[0] == '+' ? Reply::Kind::kText : Reply::Kind::kError;
      reply.text = rest;
      return;
    case ':':
      reply.kind = Reply::Kind::kInteger;
      reply.integer = parse_number(rest);
      return;
    case '$': {
      const int64_t length = parse_number(rest);
      if (length < 0) return;
      if (length > kMaxTextBytes) fail_garbled();
      while (std::cmp_less(unread().size(), length + 2)) read_more();
      reply.kind = Reply::Kind::kText;
      reply.text = unread().substr(0, length);
      input_begin_ += length + 2;
      return;
    }
    case '*': {
      const int64_t count = parse_number(rest);
      if (count < 0) return;
      reply.kind = Reply::Kind::kArray;
      reply.elements.reserve(std::min(count, kMaxReservedElements));
      for (int64_t index = 0; index < count; ++index) read_reply(reply.elements.emplace_back(), depth + 1);
      return;
    }
    default:
      fail_garbled();
  }
}

int64_t Client::parse_number(Bytes digits) const {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (error != std::errc{} || end != digits.end()) fail_garbled();
  return number;
}

void Client::fail_garbled() const {
  fail(Code::kCorrupt, "{} does not speak the client protocol: give a node's --listen address",
       connection_.address());
}

}  // namespace tidemark
