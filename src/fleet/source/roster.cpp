#include "fleet/source/roster.h"

#include <algorithm>
#include <set>

namespace tidemark {
namespace {

// A follower that has had advice is left alone, each time for twice as long.
constexpr unsigned kMostDoublings = 7;
// A relay that its followers have left looks free, and would be sent the next.
constexpr Duration kComplaintLasts = std::chrono::minutes(5);
constexpr Duration kWarmsUpIn = std::chrono::minutes(10);

}  // namespace

bool Roster::update(const FollowerReport& follower) {
  const Instant heard = context_.now() - from_millis(follower.row.last_contact_ms);
  const std::scoped_lock lock(mutex_);
  const auto [place, added] = entries_.try_emplace(follower.row.id);
  Entry& entry = place->second;
  const bool older = follower.row.state == NodeState::kAbsent || heard < entry.heard;
  if (!added && entry.follower.parent != follower.parent && older) return false;
  // Followers that were promised to it and have arrived are in its own count now.
  if (follower.children > entry.follower.children) {
    std::erase_if(entry.promises, [&](Instant made) { return context_.now() - made >= journey(); });
    const auto arrived = std::min<size_t>(follower.children - entry.follower.children, entry.promises.size());
    entry.promises.erase(entry.promises.begin(), entry.promises.begin() + static_cast<ptrdiff_t>(arrived));
  }
  const bool restarted = !added && follower.run != entry.follower.run;
  if (restarted) entry.slow_until = {};
  if (restarted || follower.row.state == NodeState::kLoading) entry.cold_until = heard + kWarmsUpIn;
  // A complaint stands for as long as the follower is late there.
  entry.complains &= follower.parent == entry.follower.parent && follower.row.state != NodeState::kInStep;
  if (entry.complains) blame_source_of(entry);
  entry.losses.take(follower.row);
  entry.follower = follower;
  entry.heard = heard;
  entry.changed = true;
  if (entries_.size() > kMostKnownFollowers) entries_.erase(evictions_.next(entries_, &Entry::heard));
  return true;
}

std::optional<FollowerReport> Roster::mark_absent(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.follower.parent != context_.id) return {};
  found->second.follower.row.state = NodeState::kAbsent;
  found->second.changed = true;
  return found->second.follower;
}

void Roster::note_reason(uint64_t id, std::string_view reason) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.reason == reason) return;
  const std::scoped_lock lock(mutex_);
  found->second.reason = reason;
}

bool Roster::is_overdue(const Entry& entry, Instant now) const {
  return now - entry.heard > context_.tuning.absent_after + from_millis(entry.follower.quiet_ms);
}

bool Roster::has_left(const Entry& entry) const {
  const bool is_primary = context_.id == 0;
  const FollowerReport* follower = &entry.follower;
  for (unsigned hops = 0; !is_primary && hops <= kDeepestRelay; ++hops) {
    if (follower->row.moved) return true;
    const auto parent = entries_.find(follower->parent);
    if (parent == entries_.end()) break;
    follower = &parent->second.follower;
  }
  return false;
}

FollowerReport Roster::aged(const Entry& entry, Instant now) const {
  FollowerReport follower = entry.follower;
  follower.row.last_contact_ms = to_millis(now - entry.heard);
  if (is_overdue(entry, now)) follower.row.state = NodeState::kAbsent;
  return follower;
}

std::vector<FollowerReport> Roster::take_changes() {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::vector<FollowerReport> changes;
  for (auto& [id, entry] : entries_) {
    if (changes.size() + 1 == kMaxListItems) break;
    if (std::exchange(entry.changed, false)) changes.push_back(aged(entry, now));
  }
  return changes;
}

std::vector<FollowerRow> Roster::take_absent() {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::vector<FollowerRow> rows;
  std::vector<uint64_t> overdue;
  for (const auto& [id, entry] : entries_) {
    if (!is_overdue(entry, now)) continue;
    overdue.push_back(id);
    if (!has_left(entry)) rows.push_back(row_of(entry, now));
  }
  for (const uint64_t id : overdue) entries_.erase(id);
  return rows;
}

void Roster::erase(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(id);
}

TreeNode Roster::node_of(const Entry& entry, Instant now) const {
  const FleetTuning& tuning = context_.tuning;
  const FollowerReport& follower = entry.follower;
  const FollowerRow& row = follower.row;
  const bool in_step = row.state == NodeState::kInStep;
  const bool advancing = in_step || row.state == NodeState::kCatchingUp || row.state == NodeState::kLoading;
  const auto promised =
      std::ranges::count_if(entry.promises, [&](Instant made) { return now - made < journey(); });
  const Duration due = tuning.report_interval + tuning.heartbeat + leeway(follower);
  return {.id = row.id,
          .parent = follower.parent,
          .address = row.relay,
          .capacity = row.relay.empty() ? 0 : follower.capacity,
          .load = follower.children + static_cast<uint32_t>(promised),
          .round_trip_ms = follower.round_trip_ms,
          .follow_state = in_step && row.transfer.kind == TransferKind::kNone ? FollowState::kInStep
                          : advancing                                         ? FollowState::kCatchingUp
                                                                              : FollowState::kCutOff,
          .unsure = now - entry.heard > due + tuning.tick * std::min(row.depth, kDeepestRelay),
          .lossy = entry.losses.lossy(),
          .slow = now < entry.slow_until,
          .cold = follower.takes_patches && now < entry.cold_until,
          .feeds_slices = follower.feeds_slices,
          .movable = entry.times_advised == 0 || now - entry.advised > journey() * (1 << entry.times_advised),
          .times_advised = entry.times_advised};
}

FleetTree Roster::subtree(TreeNode source, unsigned depth,
                          const std::function<bool(const FollowerReport&)>& takes_advice) const {
  const Instant now = context_.now();
  const SealedPtr newest = context_.replica.newest();
  const Duration lately = context_.tuning.report_interval + context_.tuning.silence_limit;
  std::vector<TreeNode> nodes;
  nodes.reserve(entries_.size());
  std::multiset<uint64_t> being_left;
  for (const auto& [id, entry] : entries_) {
    const FollowerReport& follower = entry.follower;
    if (!follower.row.slice.empty() || follower.row.state == NodeState::kAbsent ||
        now - entry.heard > lately + leeway(follower)) {
      continue;
    }
    TreeNode& node = nodes.emplace_back(node_of(entry, now));
    node.movable = node.movable && takes_advice(follower);
    // It would lead others down a branch that ends in a snapshot.
    const Point& held = follower.progress.held;
    if (newest && !held.none() && newest->position.lineage->abandons(held))
      node.follow_state = FollowState::kCutOff;
    if (!is_moving(entry, now)) continue;
    being_left.insert(std::exchange(node.parent, entry.advised_to));
    node.unsure = true;
    if (node.parent == source.id) ++source.load;
  }
  const auto relieve = [&](TreeNode& node) {
    node.load -= std::min<size_t>(node.load, being_left.count(node.id));
  };
  relieve(source);
  std::ranges::for_each(nodes, relieve);
  return {source, depth, std::move(nodes)};
}

void Roster::hear_complaint(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end()) return;
  found->second.complains = true;
  blame_source_of(found->second);
}

void Roster::blame_source_of(const Entry& entry) {
  const auto source = entries_.find(entry.follower.parent);
  if (source != entries_.end()) source->second.slow_until = context_.now() + kComplaintLasts;
}

void Roster::promise(uint64_t relay) {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(relay);
  if (found == entries_.end()) return;
  std::erase_if(found->second.promises, [&](Instant made) { return now - made >= journey(); });
  found->second.promises.push_back(now);
}

void Roster::note(const Advice& advice) {
  promise(advice.to);
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(advice.follower);
  const bool long_ago = now - entry.advised > journey() * (4 << kMostDoublings);
  entry.times_advised = long_ago ? 1 : std::min(entry.times_advised, kMostDoublings) + 1;
  entry.advised = now;
  entry.advised_from = entry.follower.parent;
  entry.advised_to = advice.to;
}

std::optional<uint64_t> Roster::source_of(uint64_t id) const {
  const auto found = entries_.find(id);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.follower.parent);
}

std::optional<uint64_t> Roster::destination_of(uint64_t id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end() || !is_moving(found->second, context_.now())) return std::nullopt;
  return found->second.advised_to;
}

std::optional<FollowerReport> Roster::furthest(uint64_t except) const {
  std::optional<FollowerReport> found;
  for (const auto& [id, entry] : entries_) {
    if (id == except || (found && entry.follower.row.version <= found->row.version)) continue;
    FollowerReport follower = aged(entry, context_.now());
    if (follower.row.state != NodeState::kAbsent) found = std::move(follower);
  }
  if (found) found->run = 0;  // it has that follower's secret
  return found;
}

FollowerRow Roster::row_of(const Entry& entry, Instant now) const {
  const FleetTuning& tuning = context_.tuning;
  const FollowerReport& follower = entry.follower;
  FollowerRow row = aged(entry, now).row;
  row.source_id = follower.parent;
  row.slice_id = follower.slice_id;
  const bool absent = row.state == NodeState::kAbsent;
  if (!absent && follower.parent == context_.id) row.feed_reason = entry.reason;
  // A follower whose report is overdue may be asleep.
  if (absent || now - entry.heard > 2 * tuning.report_interval) row.lag_ms += row.last_contact_ms;
  const Duration in_relays = tuning.tick * std::min(row.depth, kDeepestRelay);
  row.silent = !absent && now - entry.heard > 2 * tuning.report_interval + leeway(follower) + in_relays;
  if (row.silent && row.state == NodeState::kInStep) row.state = NodeState::kCatchingUp;
  if (absent) {
    row.transfer = {};
    row.link = {};
  }
  return row;
}

std::vector<FollowerRow> Roster::rows() const {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::vector<FollowerRow> rows;
  rows.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    if (!has_left(entry)) rows.push_back(row_of(entry, now));
  }
  return rows;
}

}  // namespace tidemark
