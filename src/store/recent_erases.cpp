#include "store/recent_erases.h"

namespace tidemark {
namespace {

// Of one period. Each comes to about a megabyte.
constexpr size_t kMostKeys = 50'000;
constexpr size_t kMostRangeBytes = size_t{1} << 20;
constexpr size_t kMostNotOutlined = 4096;
constexpr size_t kBytesPerRange = 160;

}  // namespace

void RecentErases::Period::add_range(const std::string& low, const std::string& high, Version version) {
  if (version == 0 || (!high.empty() && low >= high)) return;
  const auto end = high.empty() ? ranges.end() : ranges.try_emplace(high, last_range(high)).first;
  ranges.emplace_hint(ranges.erase(ranges.lower_bound(low), end), low, version);
  range_bytes += kBytesPerRange + low.size() + high.size();
}

void RecentErases::Period::add_to(EraseOutline& other) const {
  other.merge(outline);
  for (const auto& [key, version] : not_outlined) other.raise(key, version);
}

Version RecentErases::Period::last_range(Bytes key) const {
  const auto next = ranges.upper_bound(key);
  return next == ranges.begin() ? 0 : std::prev(next)->second;
}

Version RecentErases::Period::last_erase(Bytes key) const {
  const auto found = keys.find(std::hash<Bytes>()(key));
  return std::max(found == keys.end() ? 0 : found->second, last_range(key));
}

void RecentErases::note(const Operation& erase, Version version) {
  if (erase.kind == Operation::Kind::kErase) {
    newer_.keys[std::hash<Bytes>()(erase.key)] = version;
    newer_.not_outlined.emplace_back(erase.key, version);
    if (newer_.not_outlined.size() == kMostNotOutlined) {
      for (const auto& [key, last] : std::exchange(newer_.not_outlined, {})) newer_.outline.raise(key, last);
    }
  } else {
    const KeyRange range = erase.range();
    newer_.add_range(range.low, range.high, version);
    newer_.outline.raise(range.low, range.high, version);
  }
  forget_if_full();
}

void RecentErases::add(const RecentErases& later) {
  forgotten_.merge(later.forgotten_);
  for (const Period* period : {&later.older_, &later.newer_}) {
    for (const auto& [hash, version] : period->keys) newer_.keys[hash] = version;
    for (auto next = period->ranges.begin(); next != period->ranges.end();) {
      const auto& [low, version] = *next++;
      newer_.add_range(low, next == period->ranges.end() ? "" : next->first, version);
    }
    period->add_to(newer_.outline);
    forget_if_full();
  }
}

void RecentErases::forget_if_full() {
  if (newer_.keys.size() < kMostKeys && newer_.range_bytes < kMostRangeBytes) return;
  older_.add_to(forgotten_);
  older_ = std::exchange(newer_, Period());
}

bool RecentErases::has_erased(Bytes key, Version after) const {
  return newer_.last_erase(key) > after || older_.last_erase(key) > after;
}

EraseOutline RecentErases::outline() const {
  EraseOutline all = forgotten_;
  older_.add_to(all);
  newer_.add_to(all);
  return all;
}

}  // namespace tidemark
