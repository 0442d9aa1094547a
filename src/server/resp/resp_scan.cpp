#include "server/resp/resp_scan.h"

#include "resp/reply_parser.h"
#include "server/numbers.h"

namespace tidemark::server {
namespace {

// Begins a cursor that is a key.
constexpr char kKeyMark = ':';

std::string cursor_at(std::string key, ScanCursors& cursors) {
  return std::to_string(key.empty() ? 0 : cursors.issue(std::move(key)));
}

// Removes an array's first line or a whole reply, which has been parsed before, and returns it.
Bytes take_line(Bytes& replies) {
  const Bytes line = replies.substr(0, replies.find('\n') + 1);
  replies.remove_prefix(line.size());
  return line;
}

Bytes take_reply(Bytes& replies, resp::Reply& parsed) {
  const Bytes reply = replies.substr(0, resp::ReplyParser().parse(replies, parsed));
  replies.remove_prefix(reply.size());
  return reply;
}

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
  const bool by_key = to.session.share && words[0].starts_with(kKeyMark);
  const auto cursor = to_number(words[0]);
  if (!cursor && !by_key) throw RequestError("invalid cursor");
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
  std::string from = cursor ? cursors.key_of(*cursor) : std::string(words[0].substr(1));
  // No key is empty, so none matches the empty pattern.
  auto [count, next] =
      put_keys(to, {KeyPattern(strings ? pattern : ""), std::move(from), static_cast<uint64_t>(most_keys)});
  std::string head;
  resp::put_array(head, 2);
  resp::put_bulk(head, by_key ? kKeyMark + next : cursor_at(std::move(next), cursors));
  resp::put_array(head, count);
  to.out.insert(start, head);
}

void answer_keys(const Answering& to, Arguments words) {
  const size_t start = to.out.size();
  std::string head;
  resp::put_array(head, put_keys(to, {KeyPattern(words[0])}).first);
  to.out.insert(start, head);
}

std::string cursor_for_primary(Bytes cursor, ScanCursors& cursors) {
  const auto number = to_number(cursor);
  return number ? kKeyMark + cursors.key_of(*number) : "";
}

void put_primarys_scan(std::string& out, Bytes reply, ScanCursors& cursors) {
  if (reply.starts_with("*2\r\n")) {
    out += take_line(reply);
    resp::Reply cursor;
    take_reply(reply, cursor);
    if (!cursor.text.starts_with(kKeyMark)) fail(Code::kCorrupt, "the primary's cursor is not a key");
    resp::put_bulk(out, cursor_at(std::string(cursor.text.substr(1)), cursors));
  }
  out += reply;
}

void put_primarys_scans(std::string& out, Bytes reply, std::span<const size_t> places, ScanCursors& cursors) {
  // An error or nil has no more than that.
  out += take_line(reply);
  resp::Reply parsed;
  for (size_t place = 0; !places.empty() && !reply.empty(); ++place) {
    const Bytes one = take_reply(reply, parsed);
    if (place != places.front()) {
      out += one;
      continue;
    }
    put_primarys_scan(out, one, cursors);
    places = places.subspan(1);
  }
  out += reply;
}

}  // namespace tidemark::server
