#include "client/client.h"

#include <algorithm>
#include <ranges>

namespace tidemark {
namespace {

constexpr size_t kLeastReadBytes = size_t{16} << 10;

Reply copy_of(const resp::Reply& parsed) {
  using enum Reply::Kind;
  constexpr std::array kKindOfType = {kNil, kText, kError, kInteger, kText, kArray};
  Reply reply{.kind = kKindOfType[std::to_underlying(parsed.type)]};
  if (reply.kind == kInteger) reply.integer = parsed.integer;
  if (reply.kind == kText || reply.kind == kError) reply.text = parsed.text;
  if (reply.kind == kArray) {
    reply.elements.reserve(parsed.elements.size());
    for (const resp::Reply& element : parsed.elements) reply.elements.push_back(copy_of(element));
  }
  return reply;
}

}  // namespace

void Reply::throw_if_error() const {
  if (!is_error()) return;
  const Bytes word = Bytes(text).substr(0, text.find(' '));
  for (uint8_t number = 0; number <= std::to_underlying(kLastCode); ++number) {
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
    : socket_(std::move(address), options), timeout_(options.timeout) {
  if (!options.password.empty()) call({"AUTH", options.user, options.password});
}

Reply Client::call(std::span<const Bytes> words) {
  send(words);
  Reply reply = receive();
  reply.throw_if_error();
  return reply;
}

std::map<std::string, std::string> Client::info() { return parse_info(call({"INFO"}).text); }

std::map<std::string, std::string> Client::parse_info(Bytes text) {
  std::map<std::string, std::string> fields;
  for (const auto piece : std::views::split(text, Bytes("\r\n"))) {
    const Bytes line(piece.begin(), piece.end());
    const size_t colon = line.find(':');
    if (colon != Bytes::npos) fields.emplace(line.substr(0, colon), line.substr(colon + 1));
  }
  return fields;
}

void Client::flush() {
  for (Bytes rest = output_; !rest.empty();) {
    const size_t written = socket_.write_some(rest);
    rest.remove_prefix(written);
    if (written == 0 && !take_in()) wait_or_time_out(true);
  }
  output_.clear();
}

Reply Client::receive() {
  parse_next();
  return copy_of(parsed_);
}

const resp::Reply& Client::receive_in_place() {
  parse_next();
  return parsed_or_throw();
}

const resp::Reply* Client::try_receive_in_place() {
  return parse() || (take_in() && parse()) ? &parsed_or_throw() : nullptr;
}

const resp::Reply& Client::parsed_or_throw() const {
  if (parsed_.type == resp::Reply::Type::kError) copy_of(parsed_).throw_if_error();
  return parsed_;
}

bool Client::wait_for_reply(std::chrono::nanoseconds limit) {
  flush();
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (unread().empty() && !take_in()) {
    const auto left = deadline - std::chrono::steady_clock::now();
    if (left.count() <= 0 || !socket_.wait(false, left)) return false;
  }
  return true;
}

bool Client::take_in() {
  if (input_begin_ == input_end_) input_begin_ = input_end_ = 0;
  if (input_.size() - input_end_ < kLeastReadBytes) {
    if (input_begin_ > 0) std::memmove(input_.data(), unread().data(), unread().size());
    input_end_ -= std::exchange(input_begin_, 0);
    input_.resize(std::max(input_.size(), 2 * (input_end_ + kLeastReadBytes)));
  }
  const size_t count = socket_.read_some(std::span(input_).subspan(input_end_));
  input_end_ += count;
  return count > 0;
}

void Client::wait_or_time_out(bool to_write) {
  if (!socket_.wait(to_write, timeout_)) {
    throw ConnectionError(Code::kTimeout, "{} has not answered for {} ms", socket_.address(),
                          timeout_.count());
  }
}

bool Client::parse() {
  try {
    const size_t size = parser_.parse(unread(), parsed_);
    input_begin_ += size;
    return size > 0;
  } catch (const Error&) {
    fail(Code::kIo,
         "{} does not speak the client protocol. Is that its --listen address, and does it need TLS?",
         socket_.address());
  }
}

void Client::parse_next() {
  flush();
  while (!parse()) {
    while (!take_in()) wait_or_time_out(false);
  }
}

}  // namespace tidemark
