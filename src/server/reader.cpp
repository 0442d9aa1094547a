#include "server/reader.h"

#include "page/geometry.h"

namespace tidemark::server {
namespace {

// A read past either takes more than about a quarter of a millisecond.
constexpr size_t kLoopBytes = 512 * kKiB;
constexpr size_t kLoopLookups = 256;
// The framing of one key or value in a reply.
constexpr size_t kFramingBytes = 16;
// A range of more keys is taken for a walk, whose pages will not be wanted again.
constexpr uint64_t kHotRangeKeys = 256;

}  // namespace

std::optional<std::string> Reader::get(const Snapshot& snapshot, Bytes key) {
  if (key.empty() || key.size() > kMaxKeyBytes) {
    fail(Code::kInvalid, "a key must be 1 to {} bytes long, not {}", kMaxKeyBytes, key.size());
  }
  ++lookups_;
  check_still_short();
  auto value = snapshot.get(key, place_ == Place::kLoop ? Access::kCachedOnly : Access::kKeep);
  charge(kFramingBytes + (value ? value->size() : 0));
  return value;
}

bool Reader::scan(const Snapshot& snapshot, const RangeQuery& query,
                  const std::function<void(Bytes, Bytes)>& visit) {
  ++lookups_;
  const Access from_disk = query.limit <= kHotRangeKeys ? Access::kKeep : Access::kOnce;
  uint64_t keys = 0;
  size_t bytes = 0;
  bool more = false;
  const auto visit_within_limits = [&](Bytes key, Bytes value) {
    more = keys == query.limit || bytes >= kMaxRangeBytes;
    if (more) return false;
    ++keys;
    bytes += key.size() + value.size();
    check_still_short();
    charge(2 * kFramingBytes + key.size() + value.size());
    visit(key, value);
    return true;
  };
  check_still_short();
  snapshot.scan(query.range, query.direction, std::ref(visit_within_limits),
                place_ == Place::kLoop ? Access::kCachedOnly : from_disk);
  return more;
}

void Reader::check_still_short() const {
  if (place_ == Place::kLoop && (bytes_ > kLoopBytes || lookups_ > kLoopLookups)) throw NotCached();
}

void Reader::charge(size_t bytes) {
  bytes_ += bytes;
  if (bytes_ > kMaxReplyBytes) {
    fail(Code::kInvalid, "the reply would be larger than the limit of {} MiB; ask for fewer keys at once",
         kMaxReplyBytes / kMiB);
  }
  if (bytes_ <= std::max(claimed_, kAllowanceBytes)) return;
  // Ahead of need, so that a range does not touch the shared count for every key.
  claimed_ = bytes_ + 64 * kKiB;
  claim_.require(claimed_);
}

}  // namespace tidemark::server
