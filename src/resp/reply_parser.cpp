#include "resp/reply_parser.h"

#include "resp/line.h"

namespace tidemark::resp {
namespace {

constexpr int kMaxDepth = 8;
constexpr int64_t kMaxLength = int64_t{1} << 32;

// Takes one value without its elements, and leaves their number in `integer`. False if it is not all there.
[[gnu::always_inline]] inline bool take_head(Bytes input, size_t& at, Reply& reply) {
  if (at == input.size()) return false;
  const char type = input[at];
  reply.integer = 0;
  reply.text = {};
  if (type == '+' || type == '-' || type == '_') {
    const size_t end = input.find("\r\n", at);
    if (end == Bytes::npos) return false;
    reply.type = type == '+' ? Reply::Type::kStatus : Reply::Type::kError;
    if (type == '_') reply.type = Reply::Type::kNil;
    reply.text = input.substr(at + 1, end - at - 1);
    at = end + 2;
    return true;
  }
  if (type != '$' && type != ':' && type != '*' && type != '%')
    fail(Code::kInvalid, "Protocol error: the reply is not RESP");
  const auto number = take_number_line(input, at);
  if (!number) return false;
  if (type == ':') {
    reply.type = Reply::Type::kInteger;
    reply.integer = *number;
  } else if (*number > kMaxLength) {
    fail(Code::kInvalid, "Protocol error: the reply is too long");
  } else if (*number < 0) {
    reply.type = Reply::Type::kNil;
  } else if (type == '$') {
    const auto body = take_bulk_body(input, at, static_cast<size_t>(*number));
    if (!body) return false;
    reply.type = Reply::Type::kBulk;
    reply.text = *body;
  } else {
    reply.type = Reply::Type::kArray;
    reply.integer = type == '%' ? 2 * *number : *number;
  }
  return true;
}

size_t element_count(const Reply& head) {
  return head.type == Reply::Type::kArray ? static_cast<size_t>(head.integer) : 0;
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by kMaxDepth
void build(Bytes input, size_t& at, Reply& reply, int depth) {
  if (depth > kMaxDepth) fail(Code::kInvalid, "Protocol error: the reply is nested too deeply");
  TIDEMARK_CHECK(take_head(input, at, reply));
  reply.elements.resize(element_count(reply));
  for (Reply& element : reply.elements) build(input, at, element, depth + 1);
}

}  // namespace

size_t ReplyParser::parse(Bytes input, Reply& reply) {
  // Nothing is allocated until every element is there, so a stated count cannot exhaust memory.
  for (Reply head; values_left_ > 0; values_left_ += element_count(head) - 1) {
    size_t at = checked_;
    if (!take_head(input, at, head)) return 0;
    checked_ = at;
  }
  *this = {};
  size_t size = 0;
  build(input, size, reply, 0);
  return size;
}

}  // namespace tidemark::resp
