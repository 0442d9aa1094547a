#include "fleet/source/kept_patches.h"

#include <ranges>

namespace tidemark {

void KeptPatches::add(Version base, Version target, Message frame) {
  erase(base);
  memory_.add(frame->size());
  arrivals_[next_serial_] = base;
  entries_[base] = {target, std::move(frame), context_.now(), next_serial_++};
  trim();
}

void KeptPatches::erase(Version base) {
  const auto erased = entries_.extract(base);
  if (!erased) return;
  memory_.remove(erased.mapped().frame->size());
  arrivals_.erase(erased.mapped().serial);
}

void KeptPatches::trim() {
  const FleetTuning& tuning = context_.tuning;
  const Version needed = needed_from().value_or(kVersionLimit);
  for (; !entries_.empty(); erase(entries_.begin()->first)) {
    const auto& [base, entry] = *entries_.begin();
    if (memory_.bytes() > budget_.memory_for_patches()) {
      lost_before_ = base + 1;
    } else if (base >= needed || context_.now() - entry.added <= tuning.ring_keep) {
      return;
    }
  }
}

void KeptPatches::clear() {
  entries_.clear();
  arrivals_.clear();
  memory_.set(0);
  lost_before_ = 0;
}

void KeptPatches::need(const void* feed, std::optional<Version> from) {
  if (from) {
    needs_[feed] = *from;
  } else {
    needs_.erase(feed);
  }
}

std::optional<Version> KeptPatches::lacked_from() const {
  std::optional<Version> from = needed_from();
  if (!from) return std::nullopt;
  for (auto each = entries_.find(*from); each != entries_.end() && each->first == from; ++each)
    from = each->second.target;
  return from;
}

std::optional<Version> KeptPatches::needed_from() const {
  std::optional<Version> least;
  for (const Version from : needs_ | std::views::values) {
    if (from >= lost_before_) least = std::min(least.value_or(from), from);
  }
  return least;
}

}  // namespace tidemark
