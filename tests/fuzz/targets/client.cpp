// What clients and servers say to each other, and the file of their users.
#include <fnmatch.h>

#include "fuzz/targets/target.h"
#include "resp/reply_parser.h"
#include "resp/request_parser.h"
#include "server/http/http_message.h"
#include "server/http/json_commit.h"
#include "server/key_pattern.h"
#include "server/users_file.h"

namespace tidemark::fuzz {
namespace {

// The requests, with an empty list for each refusal, when the bytes come `step` at a time.
std::vector<std::vector<std::string>> requests_in(Bytes input, size_t step) {
  constexpr resp::RequestLimits kLimits{.max_bytes = 400, .max_arguments = 12, .max_argument_bytes = 100};
  std::vector<std::vector<std::string>> requests;
  resp::RequestParser parser;
  for (size_t start = 0, end = std::min(step, input.size());;) {
    // A copy of the exact size, so that reading past it is caught.
    const std::vector<char> arrived(input.begin() + start, input.begin() + end);
    try {
      const size_t size = parser.parse({arrived.data(), arrived.size()}, kLimits);
      TIDEMARK_CHECK(size <= arrived.size());
      start += size;
      if (size > 0 && !parser.arguments().empty())
        requests.emplace_back(parser.arguments().begin(), parser.arguments().end());
      if (size > 0) parser.release();
      if (size > 0 && start < end) continue;
    } catch (const Error&) {
      requests.emplace_back();
      if (parser.skipping()) continue;
      return requests;
    }
    if (end == input.size()) return requests;
    end = std::min(end + step, input.size());
  }
}

void parse_requests(Bytes input) {
  if (input.empty()) return;
  auto whole = requests_in(input, input.size());
  auto trickled = requests_in(input, 1);
  // How soon a bad request is refused may depend on how it arrives. What is accepted may not.
  const auto refusal = [](const auto& request) { return request.empty(); };
  std::erase_if(whole, refusal);
  std::erase_if(trickled, refusal);
  TIDEMARK_CHECK(whole == trickled);
}

void parse_replies(Bytes input) {
  resp::ReplyParser parser;
  resp::Reply reply;
  for (size_t start = 0, end = 0; end < input.size();) {
    end = std::min(input.size(), end + 7);
    start += parser.parse(input.substr(start, end - start), reply);
    TIDEMARK_CHECK(start <= end);
  }
}

void parse_query(Bytes input) {
  const server::HttpQuery query(input, {"start", "end", "limit", "rev"});
  std::ignore = query.flag("rev", false);
  server::percent_decode(input, false);
}

// A pattern, a space and a key.
void match(Bytes input) {
  const size_t space = input.find(' ');
  const std::string text(input.substr(0, space));
  const std::string key(input.substr(space + 1));
  const server::KeyPattern pattern(text);
  size_t steps = 0;
  const bool matches = pattern.matches(key, steps);
  TIDEMARK_CHECK(pattern.range().contains(key) ? matches || !pattern.matches_whole_range() : !matches);
  if (input.find_first_not_of("ab/*? ") == Bytes::npos)
    TIDEMARK_CHECK(matches == (fnmatch(text.c_str(), key.c_str(), 0) == 0));
}

void parse_users(Bytes input) {
  for (const auto& [user, passwords] : server::parse_users_file(input))
    TIDEMARK_CHECK(!user.has(server::Right::kOperate) ||
                   (user.readable.covers({}) && user.writable.covers({})));
}

void parse_integer(Bytes input) {
  if (const auto number = to_integer(input)) TIDEMARK_CHECK(std::to_string(*number) == input);
}

Target with_samples(Samples samples, std::function<void(Bytes)> parse) {
  return {[samples = std::move(samples)] { return samples; }, std::move(parse)};
}

}  // namespace

Targets client_targets() {
  return {
      {"request", with_samples({"*2\r\n$4\r\nREAD\r\n$1\r\nk\r\n*1\r\n$4\r\nPING\r\n",
                                "COMMIT PUT \"a\\x41\\n\" 'b\\'c'\r\n\r\nPING\n",
                                "*2\r\n$101\r\n" + std::string(101, 'x') + "\r\n$1\r\ny\r\nPING\r\n"},
                               parse_requests)},
      {"reply", with_samples({"*3\r\n:12\r\n:0\r\n*2\r\n$1\r\nv\r\n$-1\r\n", "%1\r\n+a\r\n_\r\n-ERR no\r\n"},
                             parse_replies)},
      {"json",
       with_samples(
           {R"({"id":"a","since":1,"operations":[{"op":"put","key":"k","value_base64":"dg=="},{"op":"del","key":"\u00e9"}]})",
            R"({"operations":[{"op":"add","key":"n","amount":-12}]})"},
           server::parse_json_commit)},
      {"query", with_samples({"/v1/range?start=a%20b+c&end=%ff&limit=10&rev"}, parse_query)},
      {"pattern", with_samples({"a/*ab?*b a/aabababb", "a\\*[^b-d\\]]* a*ex", "ab* abb"}, match)},
      {"users", with_samples({"# all\r\nuser a on >b ~a/* %R~b +@all -delrange\n",
                              "user c off #" + std::string(64, 'f') + " allkeys +@admin"},
                             parse_users)},
      {"integer", with_samples({"0", "-9223372036854775808", "105"}, parse_integer)},
  };
}

}  // namespace tidemark::fuzz
