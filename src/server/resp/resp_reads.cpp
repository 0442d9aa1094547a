#include "server/resp/resp_reads.h"

#include "server/numbers.h"
#include "server/resp/resp_changes.h"

namespace tidemark::server {
namespace {

Arguments parse_keys(Arguments keys) {
  if (keys.empty()) fail(Code::kInvalid, "wrong number of arguments; write READ key [key ...]");
  return keys;
}

void answer_keys(const Snapshot& snapshot, Arguments keys, Reader& reader, resp::Protocol protocol,
                 std::string& out) {
  put_head(out, 3, snapshot.label());
  resp::put_array(out, keys.size());
  const auto begin = [&](size_t size) { resp::begin_bulk(out, size); };
  const auto answer = [&](Bytes key) {
    if (reader.append_value(snapshot, key, begin, out)) {
      resp::end_bulk(out);
    } else {
      resp::put_nil(out, protocol);
    }
  };
  reader.read_ahead_of(snapshot, keys, std::ref(answer));
}

RangeQuery parse_range(Arguments words) {
  constexpr std::string_view kUsage = "write RANGE start end [LIMIT n] [REV]";
  if (words.size() < 2) fail(Code::kInvalid, "wrong number of arguments; {}", kUsage);
  RangeQuery query{.range = {std::string(words[0]), std::string(words[1])}};
  for (size_t i = 2; i < words.size(); ++i) {
    if (is_word(words[i], "REV")) {
      query.direction = Direction::kBackward;
    } else if (is_word(words[i], "LIMIT") && i + 1 < words.size()) {
      query.limit = require_number(words[++i], "LIMIT");
    } else {
      fail(Code::kInvalid, "syntax error at {}; {}", shown(words[i]), kUsage);
    }
  }
  return query;
}

void answer_range(const Snapshot& snapshot, const RangeQuery& query, Reader& reader, std::string& out) {
  put_head(out, 4, snapshot.label());
  const size_t list_start = out.size();
  size_t elements = 0;
  const bool more = reader.scan(snapshot, query, [&](Bytes key, Bytes value) {
    resp::put_bulk(out, key);
    resp::put_bulk(out, value);
    elements += 2;
  });
  std::string list_head;
  resp::put_array(list_head, elements);
  out.insert(list_start, list_head);
  resp::put_integer(out, more ? 1 : 0);
}

struct At {
  Version version = 0;
  Duration renewal{};
  std::optional<uint64_t> holder;
};

At parse_at(Arguments request) {
  const Version version = require_number(request[1], "the version");
  if (is_word(request[2], "PIN") && request.size() <= 4) return {version, pin_ttl(request.subspan(2))};
  if (is_word(request[2], "PIN") && request.size() == 6 && is_word(request[4], "HOLDER"))
    return {version, pin_ttl(request.subspan(2)), require_number(request[5], "HOLDER")};
  if (!is_word(request[2], "READ") && !is_word(request[2], "RANGE") && !is_word(request[2], "CHANGES")) {
    fail(Code::kInvalid,
         "write AT version READ ..., AT version RANGE ..., AT version CHANGES ... or AT version PIN [ttl_ms "
         "[HOLDER n]]");
  }
  return {version};
}

}  // namespace

SnapshotPtr pinned_for(Node& node, Arguments request) {
  if (!is_word(request[0], "AT")) return nullptr;
  const At at = parse_at(request);
  return node.replica().pinned(at.version, at.renewal, at.holder);
}

void check_read(Arguments request) {
  if (is_word(request[0], "AT")) {
    parse_at(request);
    request = request.subspan(2);
  }
  if (is_word(request[0], "READ")) parse_keys(request.subspan(1));
  if (is_word(request[0], "RANGE")) parse_range(request.subspan(1));
  if (is_word(request[0], "CHANGES")) parse_changes(request.subspan(1));
}

Duration pin_ttl(Arguments request) {
  return request.size() > 1 ? require_milliseconds(request[1], "ttl_ms", 1) : kDefaultPin;
}

void answer_read(const Snapshot& snapshot, Arguments request, Reader& reader, resp::Protocol protocol,
                 std::string& out) {
  if (is_word(request[0], "AT")) request = request.subspan(2);
  if (is_word(request[0], "READ")) {
    answer_keys(snapshot, parse_keys(request.subspan(1)), reader, protocol, out);
  } else if (is_word(request[0], "RANGE")) {
    answer_range(snapshot, parse_range(request.subspan(1)), reader, out);
  } else if (is_word(request[0], "CHANGES")) {
    answer_changes(snapshot, parse_changes(request.subspan(1)).query, reader, protocol, out);
  } else {
    put_label(out, snapshot.label());
  }
}

void put_head(std::string& out, size_t elements, const Label& label) {
  resp::put_array(out, elements);
  resp::put_integer(out, label.version);
  resp::put_integer(out, label.restore_id);
}

void put_label(std::string& out, const Label& label) {
  put_head(out, 3, label);
  resp::put_integer(out, label.commit_time_ms);
}

}  // namespace tidemark::server
