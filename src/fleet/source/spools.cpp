#include "fleet/source/spools.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidemark {
namespace {

// The most that sharing may add to a follower's bytes, as a part of a body of its own.
constexpr double kMaxExtraCost = 0.2;
// Commits that a body misses come in a short delta, where fewer of them overwrite one another.
constexpr double kStalenessWeight = 3;
// In a crowd, a new body reaches this much further back, for those who left a little earlier.
constexpr double kCrowdMargin = 0.08;
constexpr size_t kMaxBodies = 256;
constexpr uint64_t kLeastBudget = uint64_t{64} << 20;

}  // namespace

uint64_t commits_between(const Lineage& lineage, Version from, Version to) {
  if (to <= from) return 0;
  uint64_t commits = to - from;
  for (const Epoch& epoch : lineage.epochs()) {
    const Version low = std::max(from, epoch.after);
    const Version high = std::min(to, epoch.first - 1);
    if (high > low) commits -= std::min(commits, high - low);
  }
  return commits;
}

Spools::Spools(const FleetContext& context, std::function<void()> changed)
    : context_(context), directory_(context.directory / "spool"), changed_(std::move(changed)) {
  Disk& disk = context.environment.disk;
  try {
    if (!disk.exists(directory_)) return;
    for (const std::string& name : disk.list(directory_)) disk.remove(directory_ / name);
  } catch (const Error& error) {
    spdlog::warn("old spool files could not be removed: {}", error.what());
  }
}

// Nothing if the body does not serve the need at all.
std::optional<double> Spools::extra_cost(const Entry& entry, const Need& need) const {
  const Body& body = *entry.body;
  const Position& newest = need.target->position;
  if (!need.shareable || !entry.shareable || !body.can_start_at(0) ||
      !newest.includes(body.target().point())) {
    return std::nullopt;
  }
  const Version base = need.floors.lowest();
  const Version floor = body.floors().lowest();
  if (floor > base || (floor == 0) != (base == 0) || body.target().version() <= std::max(base, need.held))
    return std::nullopt;
  if (base == 0) {
    // Only a version past the jump shows a follower that its own was abandoned.
    if (body.target().version() < newest.lineage->latest_jump()) return std::nullopt;
    const bool current = body.encoding() || body.target().version() == newest.version() ||
                         context_.now() - body.started() <= 2 * context_.tuning.spool_linger;
    return current ? 0 : 1;
  }
  const auto commits = [&](Version from, Version to) {
    return static_cast<double>(commits_between(*newest.lineage, from, to));
  };
  return (commits(floor, base) + kStalenessWeight * commits(body.target().version(), newest.version())) /
         std::max(1.0, commits(base, newest.version()));
}

std::shared_ptr<Body> Spools::obtain(const Need& need) {
  std::shared_ptr<Body> cheapest;
  double least_cost = 0;
  for (const Entry& entry : entries_) {
    const auto cost = extra_cost(entry, need);
    if (cost && (!cheapest || *cost <= least_cost))
      std::tie(cheapest, least_cost) = std::pair(entry.body, *cost);
  }
  if (cheapest && least_cost <= kMaxExtraCost) return cheapest;
  if (auto body = begin(need)) return body;
  someone_waits_ = true;
  // Encoders come free at the speed of the disk, but space only at the speed of the slowest link.
  return space_.spent() ? cheapest : nullptr;
}

std::shared_ptr<Body> Spools::begin(const Need& need) {
  // Short bodies have encoders of their own, so that a follower just out of step never waits for a crowd.
  const auto rivals = std::ranges::count_if(
      entries_, [&](const Entry& entry) { return entry.recent == need.recent && entry.body->encoding(); });
  if (rivals >= context_.tuning.max_encoders) return nullptr;
  set_budget();
  if (space_.spent() || entries_.size() >= kMaxBodies) drop_unused(true);
  const bool crowded = space_.spent() && entries_.size() >= 4 * size_t{context_.tuning.max_encoders};
  if (entries_.size() >= kMaxBodies || (crowded && !need.recent)) return nullptr;

  Floors floors = need.floors;
  if (const Version base = floors.lowest(); need.shareable && base > 0 && rivals > 0) {
    const Position& target = need.target->position;
    const auto margin =
        kCrowdMargin * static_cast<double>(commits_between(*target.lineage, base, target.version()));
    floors = Floors(base - std::min(base - 1, static_cast<Version>(margin)));
  }
  try {
    auto body =
        std::make_shared<Body>(context_, space_, directory_, need.target, std::move(floors), changed_);
    body->start(need.narrow ? Effort::kBest : Effort::kNormal, need.recent);
    entries_.push_back({body, need.shareable, need.recent});
    ++bodies_begun_;
    return body;
  } catch (const Error& error) {
    spdlog::debug("a follower waits for its transfer: {}", error.what());
    return nullptr;
  }
}

std::shared_ptr<Body> Spools::resumable(const Partial& partial) const {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.body->id() == partial.offer.body_id &&
           entry.body->target().header == partial.offer.target.header &&
           entry.body->can_start_at(partial.chunks);
  });
  return found == entries_.end() ? nullptr : found->body;
}

void Spools::forget_absent(uint64_t follower) {
  for (const Entry& entry : entries_) entry.body->forget_absent(follower);
}

unsigned Spools::encoding() const {
  return std::ranges::count_if(entries_, [](const Entry& entry) { return entry.body->encoding(); });
}

void Spools::tick() {
  const bool waiting = std::exchange(someone_waits_, false);
  if (entries_.empty()) return;
  set_budget();
  for (const Entry& entry : entries_) entry.body->evict_seats(waiting);
  drop_unused(space_.spent());
  for (const Entry& entry : entries_) entry.body->advance(true);
}

void Spools::set_yielding(bool yielding) {
  if (!std::exchange(space_.yielding, yielding) || yielding) return;
  for (const Entry& entry : entries_) entry.body->advance();
}

void Spools::set_budget() {
  const ReplicaHealth health = context_.replica.health();
  const uint64_t allowed = context_.tuning.spool_budget_bytes != 0
                               ? context_.tuning.spool_budget_bytes
                               : std::max(kLeastBudget, health.store.file_bytes / 4);
  // Spools never take the room that commits and checkpoints need.
  space_.budget = std::min(allowed, (space_.bytes + health.free_disk_bytes) / 2);
}

void Spools::drop_unused(bool pressed) {
  const Instant now = context_.now();
  std::erase_if(entries_, [&](const Entry& entry) {
    const auto since = entry.body->unused_since();
    const Duration linger = entry.recent ? context_.tuning.ring_reach : context_.tuning.spool_linger;
    return entry.body->failed() || (since && (pressed || entry.body->encoding() || now - *since > linger));
  });
}

}  // namespace tidemark
