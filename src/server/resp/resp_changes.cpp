#include "server/resp/resp_changes.h"

#include <array>

#include "server/numbers.h"
#include "server/resp/resp_connection.h"

namespace tidemark::server {

ChangesRequest parse_changes(Arguments words) {
  constexpr std::string_view kUsage = "write CHANGES since start end [LIMIT n] [BLOCK ms]";
  if (words.size() < 3) fail(Code::kInvalid, "wrong number of arguments; {}", kUsage);
  ChangesRequest request{
      .query = {require_number(words[0], "since"), changes_range(words[1], words[2]), kDefaultRangeLimit}};
  for (size_t i = 3; i < words.size(); ++i) {
    if (is_word(words[i], "LIMIT") && i + 1 < words.size()) {
      request.query.limit = require_number(words[++i], "LIMIT", 1);
    } else if (is_word(words[i], "BLOCK") && i + 1 < words.size()) {
      request.block = require_milliseconds(words[++i], "BLOCK");
    } else {
      fail(Code::kInvalid, "syntax error at {}; {}", shown(words[i]), kUsage);
    }
  }
  return request;
}

void answer_changes(const Answering& to, Arguments words) {
  const auto& snapshot = dynamic_cast<const Snapshot&>(to.from);
  const Changes changes = to.reader.changes(snapshot, parse_changes(words).query);
  std::string& out = to.out;
  to.put_head(4, to.source());
  resp::put_array(out, changes.list.size());
  for (const Change& change : changes.list) {
    resp::put_array(out, 3);
    resp::put_bulk(out, change.kind == Change::Kind::kPut ? "PUT" : "DELRANGE");
    resp::put_bulk(out, change.key);
    resp::put_bulk(out, change.value);
  }
  if (changes.next) {
    resp::put_bulk(out, *changes.next);
  } else {
    to.put_nil();
  }
}

// It may end outside a round of requests, so it takes a view of its own.
void RespConnection::changes(Arguments request) {
  const ChangesRequest parsed = parse_changes(request.subspan(1));
  view_.reset();
  // The client's own words can be of any length, and the wait is outside the budget.
  const std::string since = std::to_string(parsed.query.since);
  const std::string limit = std::to_string(parsed.query.limit);
  const std::array<Bytes, 6> plain{"CHANGES", since, request[2], request[3], "LIMIT", limit};
  wait_for_changes(parsed, or_error<void>([this, owned = OwnedArguments(plain)] {
                     try {
                       read_at(current_view(), owned.get());
                     } catch (const Error& error) {
                       reply_with_error(error);
                     }
                   }));
}

}  // namespace tidemark::server
