#include "server/resp/resp_reads.h"

#include "server/epochs.h"
#include "server/numbers.h"
#include "server/resp/resp_changes.h"
#include "server/resp/resp_scan.h"

namespace tidemark::server {
namespace {

Arguments parse_keys(Arguments keys) {
  if (keys.empty()) fail(Code::kInvalid, "wrong number of arguments; write READ key [key ...]");
  return keys;
}

void answer_get(const Answering& to, Arguments words) { to.put_value(words[0]); }

void answer_values(const Answering& to, Arguments keys) {
  resp::put_array(to.out, keys.size());
  to.reader.read_ahead_of(to.from, keys, [&](Bytes key) { to.put_value(key); });
}

void answer_versioned_values(const Answering& to, Arguments keys) {
  to.put_head(3, to.source());
  answer_values(to, parse_keys(keys));
}

void answer_exists(const Answering& to, Arguments keys) {
  size_t found = 0;
  to.reader.read_ahead_of(to.from, keys,
                          [&](Bytes key) { found += to.reader.value_size(to.from, key) ? 1 : 0; });
  resp::put_integer(to.out, found);
}

void answer_length(const Answering& to, Arguments words) {
  resp::put_integer(to.out, to.reader.value_size(to.from, words[0]).value_or(0));
}

void answer_type(const Answering& to, Arguments words) {
  resp::put_status(to.out, to.reader.value_size(to.from, words[0]) ? "string" : "none");
}

void answer_time_to_live(const Answering& to, Arguments words) {
  resp::put_signed(to.out, to.reader.value_size(to.from, words[0]) ? -1 : -2);
}

// Both ends are included, and one below zero counts from the value's end.
void answer_part(const Answering& to, Arguments words) {
  const int64_t first = require_integer(words[1]);
  const int64_t last = require_integer(words[2]);
  const size_t size = std::min(first, last) < 0 ? to.reader.value_size(to.from, words[0]).value_or(0) : 0;
  const auto offset = [&](int64_t index) {
    return static_cast<size_t>(index < 0 ? std::max<int64_t>(index + static_cast<int64_t>(size), 0) : index);
  };
  const bool backwards = first < 0 && last < first;
  if (!to.put_part(words[0], {offset(first), backwards ? 0 : offset(last) + 1})) resp::put_bulk(to.out, "");
}

void answer_version(const Answering& to, Arguments /*words*/) {
  to.put_head(3, to.source());
  resp::put_integer(to.out, to.from.label().commit_time_ms);
}

void answer_last_read(const Answering& to, Arguments words) {
  put_last_read(to.out, to.last_read, words, to.session.protocol);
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

void answer_range(const Answering& to, Arguments words) {
  std::string& out = to.out;
  to.put_head(4, to.source());
  const size_t list_start = out.size();
  size_t elements = 0;
  const bool more = to.reader.scan(to.from, parse_range(words), [&](Bytes key, Bytes value) {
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

struct Read {
  Bytes name;
  void (*answer)(const Answering&, Arguments words);
  Reach reach;
};

const Read& find_read(Bytes name) {
  using enum Reach;
  static constexpr auto kReads = std::to_array<Read>({
      {"GET", answer_get, kKeys},
      {"READ", answer_versioned_values, kKeys},
      {"MGET", answer_values, kKeys},
      {"RANGE", answer_range, kRanges},
      {"EXISTS", answer_exists, kKeys},
      {"STRLEN", answer_length, kKeys},
      {"GETRANGE", answer_part, kFirstKey},
      {"TYPE", answer_type, kKeys},
      {"TTL", answer_time_to_live, kKeys},
      {"PTTL", answer_time_to_live, kKeys},
      {"SCAN", answer_scan, kRanges},
      {"KEYS", answer_keys, kRanges},
      {"CHANGES", answer_changes, kOtherVersions},
      {"VERSION", answer_version, kNothing},
      {"PIN", answer_version, kNothing},
      {"LASTREAD", answer_last_read, kNothing},
  });
  const auto* found =
      std::ranges::find_if(kReads, [&](const Read& each) { return is_word(name, each.name); });
  TIDEMARK_CHECK(found != kReads.end());
  return *found;
}

}  // namespace

SnapshotPtr pinned_for(Node& node, Arguments request) {
  if (!is_word(request[0], "AT")) return nullptr;
  const At at = parse_at(request);
  const auto is_enough = [read = request.subspan(2)](const SliceRanges& held) {
    const Arguments words = read.subspan(1);
    if (is_word(read[0], "RANGE")) return held.covers(parse_range(words).range);
    if (is_word(read[0], "CHANGES")) return held.covers(parse_changes(words).query.range);
    return std::ranges::all_of(words, [&](Bytes key) { return held.contains(key); });
  };
  return node.replica().pinned(at.version, is_enough, at.renewal, at.holder);
}

Reach reach_of(Arguments request) {
  return is_word(request[0], "AT") ? Reach::kOtherVersions : find_read(request[0]).reach;
}

Reach plan_read(Commit& commit, Arguments request, const User& user) {
  const Reach reach = reach_of(request);
  if (is_word(request[0], "AT")) {
    parse_at(request);
    request = request.subspan(2);
  }
  const Arguments words = request.subspan(1);
  if (is_word(request[0], "READ")) parse_keys(words);
  if (is_word(request[0], "RANGE")) user.require_readable(parse_range(words).range);
  if (is_word(request[0], "CHANGES")) user.require_readable(parse_changes(words).query.range);
  if (reach == Reach::kFirstKey || reach == Reach::kKeys) {
    for (const Bytes key : reach == Reach::kKeys ? words : words.first(1)) commit.require_absent(key);
  }
  return reach;
}

Duration pin_ttl(Arguments request) {
  return request.size() > 1 ? require_milliseconds(request[1], "ttl_ms", 1) : kDefaultPin;
}

void answer_read(const Answering& to, Arguments request) {
  if (is_word(request[0], "AT")) request = request.subspan(2);
  const Read& read = find_read(request[0]);
  read.answer(to, request.subspan(1));
  if (read.reach == Reach::kNothing) return;
  to.last_read = to.source();
  to.last_read.epoch = epoch_at(to.from.label(), to.last_read.version);
}

Least take_least(Arguments& request) {
  Least least{{require_epoch(request[2]), require_number(request[1], "the version", 1)}};
  request = request.subspan(3);
  if (request.size() > 2 && is_word(request[0], "BLOCK")) {
    least.patience = require_milliseconds(request[1], "BLOCK");
    request = request.subspan(2);
  }
  return least;
}

void put_point(std::string& out, Point point, resp::Protocol protocol) {
  if (point.epoch == 0) return resp::put_nil(out, protocol);
  resp::put_array(out, 2);
  resp::put_integer(out, point.version);
  resp::put_bulk(out, epoch_text(point.epoch));
}

void put_last_read(std::string& out, LastRead read, Arguments words, resp::Protocol protocol) {
  if (!words.empty() && !is_word(words[0], "EPOCH")) throw RequestError::syntax();
  if (!words.empty()) return put_point(out, {read.epoch, read.version}, protocol);
  read.version == 0 ? resp::put_nil_array(out, protocol) : put_read_head(out, 2, read, protocol);
}

void put_label(std::string& out, const Label& label) {
  resp::put_array(out, 3);
  resp::put_integer(out, label.version);
  resp::put_integer(out, label.restore_id);
  resp::put_integer(out, label.commit_time_ms);
}

}  // namespace tidemark::server
