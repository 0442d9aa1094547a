#include "fleet/source/slice_chains.h"

#include <ranges>

#include "fleet/source/sign_requests.h"

namespace tidemark {
namespace {

// A slice without followers gets a newer version after this many report intervals. One that returns then
// need not wait, and can be fed while the primary is down.
constexpr int kReportsUntilStale = 10;
constexpr Duration kRelayKeepsUnused = std::chrono::hours(24);
// Followers that arrive one by one each begin at a version of their own.
constexpr size_t kMostHeldVersions = 16;

Instant next_multiple(Instant now, Duration interval) {
  return now + interval - now.time_since_epoch() % interval;
}

bool is_outdated(const Position& signed_slice, const SlicePtr& slice, const SealedPtr& whole) {
  return !whole || signed_slice.header.slice_hash != slice_hash_of(slice) ||
         !whole->position.includes(signed_slice.point()) ||
         whole->position.lineage->latest_jump() != signed_slice.lineage->latest_jump();
}

}  // namespace

SliceChains::Entry& SliceChains::entry(SliceId id) {
  Entry& found = entries_[id];
  found.used = context_.now();
  lane(found, id, {});
  return found;
}

SliceChains::Lane& SliceChains::lane(Entry& entry, SliceId id, Duration pace) {
  Lane& found = entry.lanes[pace];
  if (!found.chain)
    found.chain = std::make_shared<StepChain>(home_, pace, false, [this, id] { events_.changed(id); });
  return found;
}

std::shared_ptr<StepChain> SliceChains::chain(SliceId id, Duration pace) {
  Entry& of_slice = entry(id);
  Lane& found = lane(of_slice, id, pace);
  if (!found.target && of_slice.latest()) aim(found, of_slice.latest());
  return found.chain;
}

SealedPtr SliceChains::latest(SliceId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? nullptr : found->second.latest();
}

std::optional<Instant> SliceChains::awaited_since(SliceId id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? std::nullopt : found->second.awaited_since;
}

bool SliceChains::overdue(SliceId id) const {
  const auto since = awaited_since(id);
  return since && context_.now() - *since > context_.tuning.report_interval;
}

bool SliceChains::awaits_any() const {
  return std::ranges::any_of(entries_,
                             [](const auto& each) { return each.second.awaited_since.has_value(); });
}

void SliceChains::hurry(SliceId id) { entry(id).hurried = true; }

void SliceChains::lift_paces() {
  for (auto& [id, entry] : entries_) {
    entry.stale = {};
    for (auto& [pace, lane] : entry.lanes) lane.due = {};
  }
}

void SliceChains::forget_versions() {
  for (auto& [id, entry] : entries_) {
    entry.next_request = {};
    for (auto& [pace, lane] : entry.lanes) {
      lane.target.reset();
      lane.chain->advance(nullptr, lane.followed());
      lane.chain->forget_steps();
    }
  }
}

void SliceChains::review(const SealedPtr& whole) {
  const Instant now = context_.now();
  const Duration keep = context_.id == 0 ? context_.tuning.spool_keep : kRelayKeepsUnused;
  SignRequest request;
  unpaced_ = std::ranges::count_if(
      entries_, [](const auto& each) { return each.second.lanes.begin()->second.followed(); });
  for (auto& [id, entry] : entries_) {
    if (!review(entry, context_.slices.find(id), whole)) {
      entry.awaited_since.reset();
      entry.hurried = false;
    } else if (now >= entry.next_request && request.slices.size() < kMaxListItems) {
      entry.awaited_since = entry.awaited_since.value_or(now);
      entry.next_request = now + context_.tuning.report_interval;
      request.slices.push_back(id);
    }
  }
  std::erase_if(entries_, [&](const auto& each) { return now - each.second.used > keep; });
  limit_holds();
  if (context_.id != 0) spare_last_signed(whole);
  if (!request.slices.empty()) events_.request(request);
}

bool SliceChains::review(Entry& entry, const SlicePtr& slice, const SealedPtr& whole) {
  const Instant now = context_.now();
  std::erase_if(entry.lanes,
                [](const auto& each) { return each.first != Duration() && !each.second.in_use(); });
  bool followed = false;
  bool due = false;
  for (auto& [pace, lane] : entry.lanes) {
    if (lane.target && is_outdated(lane.target->position, slice, whole)) lane.target.reset();
    // After a checkpoint or a repair the same version has other pages.
    if (lane.target && lane.target->position.point() == whole->position.point() &&
        lane.target->snapshot != whole->snapshot)
      lane.target = std::make_shared<const Sealed>(whole->snapshot, lane.target->position);
    if (lane.chain->hurried() && lane.chain->head() == lane.target) lane.due = {};
    const bool is_due = !lane.target || now >= lane.due;
    const bool current = entry.latest() && entry.latest()->position.point() == whole->position.point();
    if (is_due && current && (!lane.target || lane.target->snapshot != whole->snapshot))
      aim(lane, entry.latest());
    lane.chain->advance(lane.target, lane.followed());
    followed = followed || lane.in_use();
    due = due || (is_due && (lane.in_use() || entry.hurried));
  }
  if (followed) entry.used = now;
  if (!slice || !whole) return false;
  // A late relay's next body can end only at a version that is signed before it begins.
  return !entry.latest() || (due && late_) ||
         (entry.latest()->snapshot != whole->snapshot && (due || (!followed && now >= entry.stale)));
}

void SliceChains::aim(Lane& lane, SealedPtr target) {
  const Duration least = signing_interval(context_.tuning, unpaced_);
  lane.target = std::move(target);
  lane.due = next_multiple(context_.now(), std::max(lane.chain->interval(), least));
  lane.chain->lift_pace();
  lane.chain->advance(lane.target, lane.followed());
}

void SliceChains::defer_request(SliceId id, Instant until) {
  const auto found = entries_.find(id);
  if (found != entries_.end()) found->second.next_request = until;
}

void SliceChains::take(const std::vector<SealedPtr>& slices) {
  if (slices.empty()) return;
  const Instant now = context_.now();
  const Version version = slices.front()->position.version();
  if (!holds_.contains(version)) hold(version);
  last_signed_ = slices.front()->position;
  for (const SealedPtr& sealed : slices) {
    const SlicePtr& slice = sealed->position.slice;
    const auto found = entries_.find(slice->id());
    if (found == entries_.end() || slice->hash() != slice_hash_of(context_.slices.find(slice->id())))
      continue;
    Entry& entry = found->second;
    if (entry.latest() && entry.latest()->position.version() >= version) continue;
    entry.stale = next_multiple(now, kReportsUntilStale * context_.tuning.report_interval);
    entry.hurried = false;
    entry.awaited_since.reset();
    entry.next_request = {};
    // The paced ones first, since a follower that is sent the latest version goes on by its own chain.
    for (auto& [pace, lane] : entry.lanes | std::views::reverse) {
      if (pace == Duration() || !lane.target || now >= lane.due) aim(lane, sealed);
    }
  }
}

void SliceChains::limit_holds() {
  std::map<Version, size_t> users;
  for (const auto& [id, entry] : entries_) {
    for (const auto& [pace, lane] : entry.lanes) {
      if (lane.target) ++users[lane.target->position.version()];
    }
  }
  std::erase_if(holds_, [&](const auto& each) { return !users.contains(each.first); });
  if (users.size() <= kMostHeldVersions) return;
  // The slices of two versions meet at the next one.
  for (int i = 0; i < 2; ++i) {
    const auto fewest = std::ranges::min_element(users, {}, [](const auto& each) { return each.second; });
    for (auto& [id, entry] : entries_) {
      for (auto& [pace, lane] : entry.lanes) {
        if (lane.target && lane.target->position.version() == fewest->first) {
          lane.due = {};
          entry.hurried = true;
        }
      }
    }
    users.erase(fewest);
  }
}

// Should the primary die now, this relay could feed slices at no other version. Its pages no longer grow
// then, and otherwise a later one soon takes its place.
void SliceChains::spare_last_signed(const SealedPtr& whole) {
  const bool is_recent = whole && last_signed_ && holds_.contains(last_signed_->version()) &&
                         time_between(*last_signed_, whole->position) <= context_.tuning.in_step_lag;
  context_.replica.spare_holds_from(is_recent ? last_signed_->version() : kVersionLimit);
}

void SliceChains::hold(Version version) {
  holds_[version] = context_.hold(version, [this, version] { let_go(version); });
}

void SliceChains::let_go(Version version) {
  // For the node's own version, review() gives up the old pages and keeps the signature.
  if (const SealedPtr own = context_.replica.newest(); own && own->position.version() == version)
    return hold(version);
  holds_.erase(version);
  for (auto& [id, entry] : entries_) {
    for (auto& [pace, lane] : entry.lanes) {
      if (lane.target && lane.target->position.version() == version) lane.target.reset();
    }
  }
}

}  // namespace tidemark
