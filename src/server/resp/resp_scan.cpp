#include "server/resp/resp_scan.h"

#include "server/numbers.h"

namespace tidemark::server {
namespace {

// Appends the keys. Returns how many, and where the rest begins, which is empty at the end.
std::pair<size_t, std::string> put_keys(const Answering& to, const KeyQuery& query) {
  size_t count = 0;
  std::string next = to.reader.scan_keys(to.from, query, [&](Bytes key) {
    resp::put_bulk(to.out, key);
    ++count;
  });
  return {count, std::move(next)};
}

}  // namespace

void answer_scan(const Answering& to, Arguments words) {
  const auto cursor = to_number(words[0]);
  if (!cursor) throw RequestError("invalid cursor");
  Bytes pattern = "*";
  int64_t most_keys = 10;
  bool strings = true;
  for (size_t i = 1; i < words.size(); i += 2) {
    if (i + 1 == words.size()) throw RequestError::syntax();
    if (is_word(words[i], "MATCH")) {
      pattern = words[i + 1];
    } else if (is_word(words[i], "TYPE")) {
      strings = is_word(words[i + 1], "STRING");
    } else {
      most_keys = is_word(words[i], "COUNT") ? require_integer(words[i + 1]) : 0;
      if (most_keys < 1) throw RequestError::syntax();
    }
  }
  const size_t start = to.out.size();
  ScanCursors& cursors = *to.session.cursors;
  // No key is empty, so none matches the empty pattern.
  auto [count, next] = put_keys(
      to, {KeyPattern(strings ? pattern : ""), cursors.key_of(*cursor), static_cast<uint64_t>(most_keys)});
  std::string head;
  resp::put_array(head, 2);
  resp::put_bulk(head, fmt::format_int(next.empty() ? 0 : cursors.issue(std::move(next))).c_str());
  resp::put_array(head, count);
  to.out.insert(start, head);
}

void answer_keys(const Answering& to, Arguments words) {
  const size_t start = to.out.size();
  std::string head;
  resp::put_array(head, put_keys(to, {KeyPattern(words[0])}).first);
  to.out.insert(start, head);
}

}  // namespace tidemark::server
