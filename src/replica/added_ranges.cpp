#include "replica/added_ranges.h"

namespace tidemark {
namespace {

// The most that one change can add. Beyond it the oldest count as one of all keys, since every label has the
// list.
constexpr size_t kMostNoted = 2 * kMaxSliceRanges;

bool overlap(const KeyRange& one, const KeyRange& other) {
  return !one.ends_by(other.low) && !other.ends_by(one.low);
}

}  // namespace

void AddedRanges::note_change(const Slice& before, const Slice& after, Version version) {
  if (before.hash() == after.hash()) return;
  std::erase_if(added_, [&](const auto& each) {
    return std::ranges::none_of(after.ranges().ranges(),
                                [&](const KeyRange& kept) { return overlap(kept, each.second); });
  });
  for (KeyRange& range : after.ranges().without(before.ranges()))
    added_.emplace_back(version, std::move(range));
  if (added_.size() <= kMostNoted + 1) return;
  std::ranges::stable_sort(added_, {}, [](const auto& each) { return each.first; });
  added_.erase(added_.begin(), added_.end() - kMostNoted - 1);
  added_.front().second = KeyRange();
}

Version AddedRanges::latest_in(const KeyRange& range) const {
  Version latest = 0;
  for (const auto& [version, added] : added_) {
    if (overlap(range, added)) latest = std::max(latest, version);
  }
  return latest;
}

void AddedRanges::encode(std::string& out) const {
  put_varint(out, added_.size());
  for (const auto& [version, range] : added_) {
    put_varint(out, version);
    put_sized(out, range.low);
    put_sized(out, range.high);
  }
}

AddedRanges AddedRanges::decode(ByteReader& reader) {
  AddedRanges read;
  for (uint64_t left = reader.varint(); left > 0; --left)
    read.added_.push_back({reader.varint(), {std::string(reader.sized()), std::string(reader.sized())}});
  return read;
}

}  // namespace tidemark
