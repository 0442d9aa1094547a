#include "server/reader.h"

#include "page/geometry.h"

namespace tidemark::server {
namespace {

// Within both, a read holds its thread for about a millisecond at most.
constexpr size_t kShortBytes = 512 * kKiB;
constexpr size_t kShortLookups = 128;
// The framing of one key or value in a reply.
constexpr size_t kFramingBytes = 16;
// As it is read, and in the reply.
constexpr size_t kCopiesOfLargeValue = 2;
// A range of more keys is taken for a walk, whose pages will not be wanted again.
constexpr uint64_t kHotRangeKeys = 256;

}  // namespace

std::optional<std::string> Reader::get(const Snapshot& snapshot, Bytes key) {
  if (key.empty() || key.size() > kMaxKeyBytes) {
    fail(Code::kInvalid, "a key must be 1 to {} bytes long, not {}", kMaxKeyBytes, key.size());
  }
  count_lookup();
  auto value = snapshot.get(key, access(true), [this](size_t size) { make_room(size, kCopiesOfLargeValue); });
  charge(kFramingBytes + (value ? value->size() : 0));
  return value;
}

bool Reader::scan(const Snapshot& snapshot, const RangeQuery& query,
                  const std::function<void(Bytes, Bytes)>& visit) {
  struct Full {};
  uint64_t keys = 0;
  size_t bytes = 0;
  bool more = false;
  const auto full = [&] { return keys == query.limit || bytes >= kMaxRangeBytes; };
  const auto before_large = [&](size_t size) {
    if (full()) throw Full();  // that there is another key is all that matters
    make_room(size, kCopiesOfLargeValue);
  };
  const auto visit_within_limits = [&](Bytes key, Bytes value) {
    more = full();
    if (more) return false;
    ++keys;
    bytes += key.size() + value.size();
    charge(2 * kFramingBytes + key.size() + value.size());
    visit(key, value);
    return true;
  };

  count_lookup();
  try {
    snapshot.scan(query.range, query.direction, std::ref(visit_within_limits),
                  access(query.limit <= kHotRangeKeys), std::ref(before_large));
  } catch (const Full&) {
    return true;
  }
  return more;
}

Access Reader::access(bool keep) const {
  if (lane_ == Lane::kLoop) return keep ? Access::kKeepIfPrompt : Access::kCachedOnly;
  return keep ? Access::kKeep : Access::kOnce;
}

void Reader::count_lookup() {
  if (++lookups_ > kShortLookups && lane_ != Lane::kLong) throw TooLong();
}

void Reader::make_room(size_t bytes, size_t copies) {
  if (bytes_ + bytes > kShortBytes && lane_ != Lane::kLong) throw TooLong();
  if (bytes_ + bytes > kMaxReplyBytes) {
    fail(Code::kInvalid, "the reply would be larger than the limit of {} MiB; ask for fewer keys at once",
         kMaxReplyBytes / kMiB);
  }
  const size_t needed = bytes_ + copies * bytes;
  if (needed <= claimed_) return;
  // Ahead of need, so that a range does not touch the shared count for every key.
  claimed_ = needed + 64 * kKiB;
  claim_.require(claimed_);
}

}  // namespace tidemark::server
