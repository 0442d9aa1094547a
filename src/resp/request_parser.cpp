#include "resp/request_parser.h"

#include <algorithm>
#include <utility>

#include "resp/line.h"

namespace tidemark::resp {
namespace {

constexpr size_t kMaxInlineBytes = size_t{64} << 10;
constexpr int64_t kLongestSkipped = int64_t{512} << 20;
constexpr size_t kKeptArguments = 256;
constexpr size_t kKeptInlineBytes = 4096;

bool is_space(char c) { return c == ' ' || c == '\t' || c == '\r'; }

// A web page chooses its request's method and path, which would pass for a command and its key.
bool is_http_request_line(Bytes line) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line.ends_with(" HTTP/1.1") || line.ends_with(" HTTP/1.0") || line.ends_with(" HTTP/2.0");
}

// Takes what follows a backslash in double quotes.
char take_escape(Bytes& rest) {
  uint8_t byte = 0;
  if (rest.size() >= 3 && rest[0] == 'x' &&
      std::from_chars(rest.data() + 1, rest.data() + 3, byte, 16).ptr == rest.data() + 3) {
    rest.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char c = rest.front();
  rest.remove_prefix(1);
  const size_t known = Bytes("nrtba").find(c);
  return known == Bytes::npos ? c : Bytes("\n\r\t\b\a")[known];
}

// Takes one word, quoted as in redis-cli, and appends its bytes to `out`.
void take_word(Bytes& rest, std::string& out) {
  char quote = 0;
  while (!rest.empty() && (quote != 0 || !is_space(rest.front()))) {
    const char c = rest.front();
    rest.remove_prefix(1);
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      if (rest.empty() || is_space(rest.front())) return;
      break;
    } else if (c == '\\' && !rest.empty() && (quote == '"' || (quote == '\'' && rest.front() == '\''))) {
      out.push_back(take_escape(rest));
    } else {
      out.push_back(c);
    }
  }
  if (quote != 0) fail(Code::kInvalid, "Protocol error: unbalanced quotes in the request");
}

[[gnu::always_inline]] inline std::optional<size_t> take_argument_size(Bytes input, size_t& at) {
  if (at == input.size()) return std::nullopt;
  if (input[at] != '$') fail(Code::kInvalid, "Protocol error: each argument must begin with '$'");
  const auto size = take_number_line(input, at);
  if (size && (*size < 0 || *size > kLongestSkipped)) {
    fail(Code::kInvalid, "Protocol error: an argument cannot be {} bytes long", *size);
  }
  return size;
}

}  // namespace

size_t RequestParser::parse(Bytes input, const RequestLimits& limits) {
  arguments_.clear();
  if (input.empty()) return 0;
  if (skipping_) return skip(input);
  return input.front() == '*' ? parse_array(input, limits) : parse_inline(input, limits);
}

void RequestParser::release() {
  arguments_.clear();
  if (arguments_.capacity() > kKeptArguments) arguments_.shrink_to_fit();
  if (unquoted_.capacity() > kKeptInlineBytes) std::string().swap(unquoted_);
}

size_t RequestParser::parse_array(Bytes input, const RequestLimits& limits) {
  // A request that arrives in pieces is only checked until it is whole, since its bytes may move.
  if (checked_ != 0) {
    if (!take_arguments(input, limits, false)) return 0;
    checked_ = 0;
  }
  const auto count = take_number_line(input, checked_);
  if (!count) return 0;
  if (std::cmp_greater(*count, limits.max_arguments)) {
    fail(Code::kInvalid, "Protocol error: a request may have {} arguments, not {}", limits.max_arguments,
         *count);
  }
  arguments_left_ = static_cast<size_t>(std::max<int64_t>(*count, 0));
  // No more than the bytes at hand can hold, whatever the count says.
  arguments_.reserve(std::min(arguments_left_, input.size() / Bytes("$0\r\n\r\n").size()));
  if (!take_arguments(input, limits, true)) {
    release();
    return 0;
  }
  expected_bytes_ = 0;
  return std::exchange(checked_, 0);
}

bool RequestParser::take_arguments(Bytes input, const RequestLimits& limits, bool keep) {
  for (; arguments_left_ > 0; --arguments_left_) {
    size_t at = checked_;
    const auto size = take_argument_size(input, at);
    if (!size) return false;
    expected_bytes_ = at + *size + 2;
    if (*size > limits.max_argument_bytes || expected_bytes_ > limits.max_bytes) {
      skipping_ = true;
      expected_bytes_ = 0;
      if (*size > limits.max_argument_bytes) {
        fail(Code::kInvalid, "an argument of {} bytes is too large: the limit is {} bytes", *size,
             limits.max_argument_bytes);
      }
      fail(Code::kInvalid, "the request is too large: the limit is {} bytes", limits.max_bytes);
    }
    const auto argument = take_bulk_body(input, at, *size);
    if (!argument) return false;
    if (keep) arguments_.push_back(*argument);
    checked_ = at;
  }
  return true;
}

size_t RequestParser::skip(Bytes input) {
  skipping_ = false;  // stays so if the rest is malformed
  size_t at = 0;
  while (true) {
    const size_t passed = std::min(checked_, input.size() - at);
    at += passed;
    checked_ -= passed;
    if (checked_ == 0 && arguments_left_ == 0) return at;
    const auto size = take_argument_size(input, at);
    if (!size) break;
    checked_ = *size + 2;
    --arguments_left_;
  }
  skipping_ = true;
  return at;
}

size_t RequestParser::parse_inline(Bytes input, const RequestLimits& limits) {
  const size_t longest = std::min(limits.max_bytes, kMaxInlineBytes);
  const size_t end = input.substr(0, longest).find('\n', checked_);
  if (end == Bytes::npos) {
    if (input.size() >= longest) {
      fail(Code::kInvalid, "Protocol error: an inline request is longer than {} bytes", longest);
    }
    checked_ = input.size();
    return 0;
  }
  checked_ = 0;
  if (is_http_request_line(input.substr(0, end))) fail(Code::kInvalid, "Protocol error: {}", kNotHttp);
  unquoted_.clear();
  unquoted_.reserve(end);  // so that it never moves under the arguments
  for (Bytes rest = input.substr(0, end); !rest.empty();) {
    if (is_space(rest.front())) {
      rest.remove_prefix(1);
      continue;
    }
    const size_t start = unquoted_.size();
    take_word(rest, unquoted_);
    arguments_.push_back(Bytes(unquoted_).substr(start));
  }
  return end + 1;
}

}  // namespace tidemark::resp
