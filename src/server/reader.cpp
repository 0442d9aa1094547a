#include "server/reader.h"

#include "page/geometry.h"
#include "replica/slice_bounds.h"
#include "replica/stored_history.h"

namespace tidemark::server {
namespace {

// A range that asks for more than the default is seldom short, and what it reads before moving is wasted.
constexpr size_t kWalkTrialBytes = 16 * kKiB;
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

}  // namespace

KeyRange changes_range(Bytes start, Bytes end) {
  if (const size_t longest = std::max(start.size(), end.size()); longest > kMaxKeyBytes + 1)
    fail(Code::kInvalid, "a range's bound has {} bytes; the limit is {}", longest, kMaxKeyBytes + 1);
  return {std::string(start), std::string(end)};
}

bool Reader::append_value(const Snapshot& snapshot, Bytes key, const BeforeValue& before, std::string& out) {
  if (key.empty() || key.size() > kMaxKeyBytes) {
    fail(Code::kInvalid, "a key must be 1 to {} bytes long, not {}", kMaxKeyBytes, key.size());
  }
  require_inside(snapshot.label(), key);
  count_lookup();
  add(1, kFramingBytes - 1);
  const auto admit = [&](size_t size) {
    make_room(size, 0, kCopiesOfLargeValue);
    add(size, 0);
    if (before) before(size);
  };
  return snapshot.append_value(key, access(false), std::ref(admit), out);
}

void Reader::read_ahead_of(const Snapshot& snapshot, std::span<const Bytes> keys,
                           const std::function<void(Bytes key)>& visit) const {
  if (keys.size() > kShortLookups && tier_ != ReadTier::kLong) throw TooLong();
  for (size_t index = 0, asked = 1; index < keys.size(); ++index) {
    for (; tier_ != ReadTier::kLoop && asked < std::min(keys.size(), index + kKeysAhead); ++asked) {
      snapshot.prefetch(keys[asked]);
    }
    visit(keys[index]);
  }
}

bool Reader::scan(const Snapshot& snapshot, const RangeQuery& query,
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
    bytes += key.size() + value.size();
    add_record(key.size() + value.size());
    visit(key, value);
    return true;
  };

  require_inside(snapshot.label(), query.range);
  count_lookup();
  if (query.limit > kDefaultRangeLimit) short_bytes_ = kWalkTrialBytes;
  try {
    snapshot.scan(query.range, query.direction, std::ref(visit_within_limits),
                  access(query.limit > kHotRangeKeys), std::ref(before_large));
  } catch (const Full&) {
    return true;
  }
  return more;
}

Changes Reader::changes(const Snapshot& snapshot, ChangesQuery query, size_t most_bytes) {
  if (query.since > snapshot.version()) {
    fail(Code::kTimeout, "version {} has not arrived: this read is at {}", query.since, snapshot.version());
  }
  require_on_history(snapshot.label(), query.since);
  require_inside(snapshot.label(), query.range);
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
  if (++lookups_ > kShortLookups && tier_ != ReadTier::kLong) throw TooLong();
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
  if (reply + listed_bytes_ > short_bytes_ && tier_ != ReadTier::kLong) throw TooLong();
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
