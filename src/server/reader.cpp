#include "server/reader.h"

#include "page/geometry.h"
#include "replica/slice_bounds.h"
#include "replica/stored_history.h"

namespace tidemark::server {
namespace {

// A range that asks for more than the default is seldom short, and what it reads before moving is wasted.
constexpr size_t kWalkTrialBytes = 16 * kKiB;
// One value is only copied, which up to this size takes less than moving to a pool and back.
constexpr size_t kShortValueBytes = 2 * kMiB;
constexpr size_t kKeysAhead = 64;
// The framing of one key or value in a reply.
constexpr size_t kFramingBytes = 16;
// The least that either protocol adds to a record or a change.
constexpr size_t kLeastRecordFraming = 12;
// Tiny records or escapes make a page far larger than its keys and values. With these, and the largest value
// at six times its size, it stays within kMaxReplyBytes.
constexpr size_t kMaxPageBytes = 3 * kMaxRangeBytes;
constexpr uint64_t kMaxChanges = 100'000;
// In the reply, and in a buffer that it was read into or that the reply outgrew.
constexpr size_t kCopiesOfLargeValue = 2;
// A range of more keys is taken for a walk: it reads ahead, and its pages will not be wanted again.
constexpr uint64_t kHotRangeKeys = 256;
// Of one request, so that it holds a thread for seconds at most, and all other commits for much less.
constexpr size_t kMostVisits = 10'000'000;
constexpr size_t kMostVisitsInWriter = 100'000;
constexpr size_t kMostEffort = 15'000'000'000;
constexpr size_t kMostEffortInWriter = 150'000'000;
constexpr size_t kEffortPerRange = 256;
constexpr uint64_t kMostScanned = 100'000;

}  // namespace

KeyRange changes_range(Bytes start, Bytes end) {
  if (const size_t longest = std::max(start.size(), end.size()); longest > kMaxKeyBytes + 1)
    fail(Code::kInvalid, "a range's bound has {} bytes; the limit is {}", longest, kMaxKeyBytes + 1);
  return {std::string(start), std::string(end)};
}

void check_key(Bytes key) {
  if (key.empty() || key.size() > kMaxKeyBytes)
    fail(Code::kInvalid, "a key must be 1 to {} bytes long, not {}", kMaxKeyBytes, key.size());
}

void Reader::admit(const Readable& from, Bytes key) {
  check_key(key);
  user_.require_readable(key);
  require_inside(from.label(), key);
  count_lookup();
}

void Reader::admit(const Readable& from, const KeyRange& range) const {
  user_.require_readable(range);
  require_inside(from.label(), range);
}

bool Reader::append_value(const Readable& from, Bytes key, const BeforeValue& before, std::string& out,
                          ValuePart part) {
  admit(from, key);
  add(1, kFramingBytes - 1);
  const auto count = [&](size_t size) {
    if (lookups_ == 1 && size <= kShortValueBytes) short_bytes_ = std::max(short_bytes_, bytes_ + size);
    make_room(size, 0, kCopiesOfLargeValue);
    add(size, 0);
    if (before) before(size);
  };
  return from.append_part(key, part, access(false), std::ref(count), out);
}

std::optional<size_t> Reader::value_size(const Readable& from, Bytes key) {
  admit(from, key);
  return from.value_size(key, access(false));
}

void Reader::read_ahead_of(const Readable& from, std::span<const Bytes> keys,
                           const std::function<void(Bytes key)>& visit) const {
  if (keys.size() > kShortLookups && tier_ < ReadTier::kLong) throw TooLong();
  for (size_t index = 0, asked = 1; index < keys.size(); ++index) {
    for (; tier_ != ReadTier::kLoop && asked < std::min(keys.size(), index + kKeysAhead); ++asked) {
      from.prefetch(keys[asked]);
    }
    visit(keys[index]);
  }
}

bool Reader::scan(const Readable& from, const RangeQuery& query,
                  const std::function<void(Bytes, Bytes)>& visit) {
  struct Full {};
  uint64_t keys = 0;
  size_t bytes = 0;
  const size_t before = bytes_;
  bool more = false;
  const auto full = [&] {
    return keys == query.limit || bytes >= kMaxRangeBytes || bytes_ - before >= kMaxPageBytes;
  };
  const auto before_large = [&](size_t size) {
    if (full()) throw Full();  // that there is another key is all that matters
    make_room(size, 0, kCopiesOfLargeValue);
  };
  const auto visit_within_limits = [&](Bytes key, Bytes value) {
    more = full();
    if (more) return false;
    ++keys;
    count_visit();
    bytes += key.size() + value.size();
    add_record(key.size() + value.size());
    visit(key, value);
    return true;
  };

  admit(from, query.range);
  count_lookup();
  if (query.limit > kDefaultRangeLimit) short_bytes_ = kWalkTrialBytes;
  try {
    from.scan(query.range, query.direction, std::ref(visit_within_limits),
              access(query.limit > kHotRangeKeys), std::ref(before_large));
  } catch (const Full&) {
    return true;
  }
  return more;
}

std::string Reader::scan_keys(const Readable& from, const KeyQuery& query,
                              const std::function<void(Bytes key)>& visit) {
  user_.require(Right::kRead);
  const SliceRanges& listed = user_.readable_but_for_slice ? *user_.readable_but_for_slice : user_.readable;
  spend(query.pattern.effort() + kEffortPerRange * listed.ranges().size());
  const KeyRange whole = query.pattern.range();
  std::vector<KeyRange> parts;
  for (const KeyRange& own : listed.ranges()) {
    KeyRange part{std::max(own.low, whole.low),
                  own.high.empty() || whole.ends_by(own.high) ? whole.high : own.high};
    if (part.ends_by(part.low)) continue;
    admit(from, part);
    if (part.ends_by(query.start)) continue;
    part.low = std::max(part.low, query.start);
    parts.push_back(std::move(part));
  }

  uint64_t left = query.most_keys ? std::min(*query.most_keys, kMostScanned) : UINT64_MAX;
  const size_t most_bytes = query.most_keys ? bytes_ + kMaxRangeBytes : SIZE_MAX;
  const Access walk = access(left > kHotRangeKeys);
  std::string next;
  const auto look_at = [&](Bytes key) {
    if (left-- == 0 || bytes_ >= most_bytes) {
      next = key;
      return false;
    }
    count_visit();
    size_t effort = kFramingBytes + key.size() / 8;
    const bool matches = query.pattern.matches(key, effort);
    spend(effort);
    if (!matches) return true;
    add(key.size(), kFramingBytes);
    visit(key);
    return true;
  };
  for (const KeyRange& part : parts) {
    count_lookup();
    from.scan_keys(part, std::ref(look_at), walk);
    if (!next.empty()) break;
  }
  return next;
}

void Reader::spend(size_t effort) {
  effort_ += effort;
  if (effort_ > kShortEffort && tier_ < ReadTier::kLong) throw TooLong();
  const bool writes = tier_ == ReadTier::kWriter;
  if (const size_t most = writes ? kMostEffortInWriter : kMostEffort; effort_ > most) {
    fail(Code::kInvalid, "{} may take {} steps to match patterns; use fewer or simpler ones, or fewer keys",
         writes ? "a transaction that writes" : "one request", most);
  }
}

void Reader::count_visit() {
  const bool writes = tier_ == ReadTier::kWriter;
  if (const size_t most = writes ? kMostVisitsInWriter : kMostVisits; ++visits_ > most) {
    fail(Code::kInvalid, "{} may go through {} keys; ask for a part at a time, with SCAN or RANGE",
         writes ? "a transaction that writes" : "one request", most);
  }
}

Changes Reader::changes(const Snapshot& snapshot, ChangesQuery query, size_t most_bytes) {
  if (query.since > snapshot.version()) {
    fail(Code::kTimeout, "version {} has not arrived: this read is at {}", query.since, snapshot.version());
  }
  require_on_history(snapshot.label(), query.since);
  admit(snapshot, query.range);
  require_held_since(snapshot.label(), query.range, query.since);
  query.most_bytes = most_bytes;
  query.limit = std::min(query.limit, kMaxChanges);
  // Each may lie in another leaf, and is held both in the list and in the reply.
  return list_changes(snapshot, query, access(query.limit > kHotRangeKeys), [&](size_t size) {
    count_lookup();
    listed_bytes_ += 2 * sizeof(Change) + size;
    add_record(size);
  });
}

Access Reader::access(bool walk) const {
  if (tier_ == ReadTier::kLoop) return Access::kOfferIfPrompt;
  return walk ? Access::kOnce : Access::kOffer;
}

void Reader::count_lookup() {
  if (++lookups_ > kShortLookups && tier_ < ReadTier::kLong) throw TooLong();
}

void Reader::add_record(size_t bytes) {
  add(bytes + kLeastRecordFraming, 2 * kFramingBytes - kLeastRecordFraming);
}

void Reader::add(size_t bytes, size_t framing) {
  make_room(bytes, framing, 1);
  least_bytes_ += bytes;
  bytes_ += bytes + framing;
}

void Reader::make_room(size_t bytes, size_t framing, size_t copies) {
  const size_t reply = bytes_ + bytes + framing;
  if (reply + listed_bytes_ > short_bytes_ && tier_ < ReadTier::kLong) throw TooLong();
  if (reply > kMaxReplyBytes) {
    fail(Code::kInvalid, "the reply would be larger than the limit of {} MiB; ask for fewer keys at once",
         kMaxReplyBytes / kMiB);
  }
  const size_t needed = reply + listed_bytes_ + (copies - 1) * bytes;
  // A reply within the allowance is never refused, whatever it takes to make it.
  if (needed <= claimed_ || least_bytes_ + bytes <= kAllowanceBytes) return;
  // Ahead of need, so that a range does not touch the shared count for every key.
  claimed_ = needed + 64 * kKiB;
  claim_.require(claimed_);
}

}  // namespace tidemark::server
