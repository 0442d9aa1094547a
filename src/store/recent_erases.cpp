#include "store/recent_erases.h"

namespace tidemark {
namespace {

constexpr size_t kSlots = 32'768;
constexpr size_t kRanges = 256;

}  // namespace

void RecentErases::note(const Operation& erase, Version version) {
  if (erase.kind == Operation::Kind::kErase) {
    slots_.resize(kSlots);
    const size_t hash = std::hash<Bytes>()(erase.key);
    Slot& slot = slots_[hash % kSlots];
    if (slot.hash != hash) slot = {.hash = hash, .others = std::max(slot.others, slot.last)};
    slot.last = std::max(slot.last, version);
    return;
  }
  ranges_.emplace_back(erase.range(), version);
  if (ranges_.size() <= kRanges) return;
  forgotten_ = std::max(forgotten_, ranges_.front().second);
  ranges_.pop_front();
}

bool RecentErases::in_erased_range(Bytes key, Version after) const {
  return std::ranges::any_of(
      ranges_, [&](const auto& each) { return each.second > after && each.first.contains(key); });
}

bool RecentErases::has_erased(Bytes key, Version after) const {
  if (slots_.empty()) return false;
  const size_t hash = std::hash<Bytes>()(key);
  const Slot& slot = slots_[hash % kSlots];
  return slot.hash == hash && slot.last > after;
}

bool RecentErases::may_have_erased(Bytes key, Version after) const {
  return forgotten_ > after || has_erased(key, after) ||
         (!slots_.empty() && slots_[std::hash<Bytes>()(key) % kSlots].others > after);
}

}  // namespace tidemark
