#include "fleet/source/floor_costs.h"

#include <algorithm>

#include "transfer/delta_size.h"

namespace tidemark {
namespace {

constexpr size_t kMostFloors = 256;

double commits(const Need& need, Version from, Version to) {
  return static_cast<double>(commits_between(*need.head->position.lineage, from, to));
}

}  // namespace

// It must have seen most of what the follower lacks.
bool FloorCosts::Entry::answers(const Need& need) const {
  const Position& now = need.head->position;
  const Version base = need.floors->lowest();
  return !survey && slice_hash_of(slice) == now.header.slice_hash && head.version > base &&
         (head.version > now.version() || now.includes(head)) &&
         commits(need, head.version, now.version()) <= commits(need, base, head.version);
}

std::list<FloorCosts::Entry>::const_iterator FloorCosts::entry_for(const Need& need, Version floor) const {
  return std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.floor == floor && slice_hash_of(entry.slice) == need.head->position.header.slice_hash;
  });
}

bool FloorCosts::knows(const Need& need, Version floor) const {
  if (floor >= need.floors->lowest()) return true;
  const auto found = entry_for(need, floor);
  return found != entries_.end() ? found->answers(need)
                                 : entries_.size() == kMostFloors && entries_.front().survey;
}

void FloorCosts::survey(const Need& need, Version floor) {
  const auto found = entry_for(need, floor);
  if (knows(need, floor) || (found != entries_.end() && found->survey)) return;
  if (found != entries_.end() || entries_.size() == kMostFloors)
    entries_.erase(found != entries_.end() ? found : entries_.begin());
  const Position& now = need.head->position;
  Entry& entry = entries_.emplace_back(Entry{.floor = floor, .slice = now.slice, .head = now.point()});
  const auto head = [this, &entry]() -> SealedPtr {
    const SealedPtr newest = context_.replica.newest();
    if (!newest) return nullptr;
    entry.head = newest->position.point();
    Sealed part = *newest;
    part.position.slice = entry.slice;
    return std::make_shared<const Sealed>(std::move(part));
  };
  const auto made = std::make_shared<std::shared_ptr<const DeltaProfile>>();
  const auto part = [made, floor](const TargetTree& tree) {
    *made = std::make_shared<const DeltaProfile>(tree, floor);
    return true;
  };
  entry.survey = surveyor_.add({head, part, [this, &entry, made](const SealedPtr& /*last*/) {
                                  entry.survey.reset();
                                  entry.profile = *made;
                                  known_();
                                }});
}

bool FloorCosts::adds_at_most(const Need& need, Version floor, double part) const {
  const Version base = need.floors->lowest();
  if (floor >= base) return true;
  const Version newest = need.head->position.version();
  // That of a much longer delta has too few samples of this one.
  const Entry* nearest = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.floor <= floor && (nearest == nullptr || entry.floor > nearest->floor) && entry.answers(need) &&
        (entry.floor == floor || commits(need, entry.floor, base) <= commits(need, base, newest)))
      nearest = &entry;
  }
  if (nearest == nullptr || !nearest->profile) return false;
  const double own = nearest->profile->bytes_after(base);
  const double trifle = static_cast<double>(context_.tuning.piece_bytes) / 4;
  if (nearest->profile->bytes_after(nearest->floor) > 16 * (own + trifle)) return false;
  return nearest->profile->bytes_after(floor) - own <= part * own + trifle;
}

}  // namespace tidemark
