#include "transfer/slice_ranges.h"

#include <algorithm>

#include "page/geometry.h"

namespace tidemark {
namespace {

constexpr Bytes kLowestKey("\0", 1);
// Keeps the hash apart from those of pages and lineages.
constexpr Bytes kHashDomain = "tidemark slice ranges 1";

// The lowest bound of at most `max_key` bytes that is not below this one. Empty if there is none.
std::string round_up(const std::string& bound, size_t max_key) {
  return bound.size() <= max_key ? bound : prefix_range(Bytes(bound).substr(0, max_key)).high;
}

bool ends_later(const KeyRange& one, const KeyRange& other) {
  return !other.high.empty() && !one.ends_by(other.high);
}

std::vector<KeyRange> joined(const std::vector<KeyRange>& ranges) {
  std::vector<KeyRange> sorted;
  for (const KeyRange& range : ranges) {
    if (auto fitted = fit_range(range, kMaxKeyBytes)) sorted.push_back(std::move(*fitted));
  }
  std::ranges::sort(sorted, {}, &KeyRange::low);
  std::vector<KeyRange> apart;
  for (KeyRange& range : sorted) {
    if (apart.empty() || (!apart.back().high.empty() && apart.back().high < range.low)) {
      apart.push_back(std::move(range));
    } else if (ends_later(range, apart.back())) {
      apart.back().high = std::move(range.high);
    }
  }
  return apart;
}

}  // namespace

KeyRange prefix_range(Bytes prefix) {
  std::string high(prefix);
  while (high.ends_with('\xff')) high.pop_back();
  if (!high.empty()) high.back() = static_cast<char>(static_cast<uint8_t>(high.back()) + 1);
  return {std::string(prefix), std::move(high)};
}

std::optional<KeyRange> fit_range(const KeyRange& range, size_t max_key) {
  KeyRange fitted{round_up(range.low, max_key), round_up(range.high, max_key)};
  const bool past_all_keys = fitted.low.empty() && !range.low.empty();
  if (past_all_keys || fitted.ends_by(std::max<Bytes>(fitted.low, kLowestKey))) return std::nullopt;
  if (fitted.low == kLowestKey) fitted.low.clear();
  return fitted;
}

SliceRanges::SliceRanges(const std::vector<KeyRange>& ranges, const std::vector<std::string>& prefixes) {
  std::vector<KeyRange> all = ranges;
  for (const std::string& prefix : prefixes) all.push_back(prefix_range(prefix));
  ranges_ = joined(all);
  if (ranges_.size() > kMaxSliceRanges) {
    fail(
        Code::kInvalid,
        "a slice can have at most {} separate ranges, and this one has {}: put its keys under fewer prefixes",
        kMaxSliceRanges, ranges_.size());
  }
}

std::span<const KeyRange> SliceRanges::ranges_from(Bytes key) const {
  const auto before = [&](const KeyRange& range) { return range.ends_by(key); };
  return {std::ranges::partition_point(ranges_, before), ranges_.end()};
}

bool SliceRanges::contains(Bytes key) const {
  const auto rest = ranges_from(key);
  return !rest.empty() && rest.front().contains(key);
}

bool SliceRanges::covers(const KeyRange& range) const {
  const auto fitted = fit_range(range, kMaxKeyBytes);
  if (!fitted) return true;
  return contains(fitted->low) && !ends_later(*fitted, ranges_from(fitted->low).front());
}

std::vector<KeyRange> SliceRanges::without(const SliceRanges& other) const {
  std::vector<KeyRange> left;
  for (const KeyRange& range : ranges_) {
    std::optional<KeyRange> rest = range;
    for (const KeyRange& cut : other.ranges_from(range.low)) {
      if (!rest || range.ends_by(cut.low)) break;
      if (rest->low < cut.low) left.push_back({rest->low, cut.low});
      rest = ends_later(range, cut) ? std::optional(KeyRange{cut.high, range.high}) : std::nullopt;
    }
    if (rest) left.push_back(std::move(*rest));
  }
  return left;
}

void SliceRanges::encode(std::string& out) const {
  put_varint(out, ranges_.size());
  for (const KeyRange& range : ranges_) {
    put_sized(out, range.low);
    put_sized(out, range.high);
  }
}

SliceRanges SliceRanges::decode(ByteReader& reader) {
  const Bytes given = reader.rest();
  const uint64_t count = reader.varint();
  if (count > kMaxSliceRanges) fail(Code::kCorrupt, "a slice has more than {} ranges", kMaxSliceRanges);
  std::vector<KeyRange> ranges(count);
  for (KeyRange& range : ranges) {
    range.low = reader.sized();
    range.high = reader.sized();
  }
  SliceRanges slice(ranges);
  std::string canonical;
  slice.encode(canonical);
  if (!given.starts_with(canonical)) fail(Code::kCorrupt, "a slice's ranges are not in canonical form");
  return slice;
}

Digest SliceRanges::hash() const {
  std::string encoded;
  encode(encoded);
  return sha256({kHashDomain, encoded});
}

}  // namespace tidemark
