#include "fleet/source/roster.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kMaxEntries = 16384;
constexpr unsigned kMaxDepth = 12;
constexpr size_t kRelaysOffered = 3;

}  // namespace

bool much_slower(uint64_t relay_round_trip_ms, uint64_t follower_round_trip_ms) {
  return relay_round_trip_ms / 2 > follower_round_trip_ms + 20;
}

bool Roster::update(const Member& member) {
  const Instant heard = context_.now() - from_millis(member.row.last_contact_ms);
  const std::scoped_lock lock(mutex_);
  const auto [place, added] = entries_.try_emplace(member.row.id);
  Entry& entry = place->second;
  const bool older = member.row.state == NodeState::kAbsent || heard < entry.heard;
  if (!added && entry.member.parent != member.parent && older) return false;
  // Followers that were promised to it and have arrived are in its own count now.
  if (member.children > entry.member.children) {
    const auto arrived = std::min<size_t>(member.children - entry.member.children, entry.promises.size());
    entry.promises.erase(entry.promises.begin(), entry.promises.begin() + static_cast<ptrdiff_t>(arrived));
  }
  entry.member = member;
  entry.heard = heard;
  entry.changed = true;
  if (entries_.size() > kMaxEntries) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& each) { return each.second.heard; }));
  }
  return true;
}

void Roster::mark_absent(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.member.parent != context_.id) return;
  found->second.member.row.state = NodeState::kAbsent;
  found->second.changed = true;
}

bool Roster::is_overdue(const Entry& entry, Instant now) const {
  return now - entry.heard > context_.tuning.absent_after + from_millis(entry.member.quiet_ms);
}

Member Roster::aged(const Entry& entry, Instant now) const {
  Member member = entry.member;
  member.row.last_contact_ms = to_millis(now - entry.heard);
  if (is_overdue(entry, now)) member.row.state = NodeState::kAbsent;
  return member;
}

std::vector<Member> Roster::take_changes() {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::vector<Member> changes;
  for (auto& [id, entry] : entries_) {
    if (changes.size() + 1 == kMaxListItems) break;
    if (std::exchange(entry.changed, false)) changes.push_back(aged(entry, now));
  }
  return changes;
}

void Roster::forget_absent() {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& each) { return is_overdue(each.second, now); });
}

bool Roster::can_feed(const Entry& relay, const Applicant& applicant, Instant now) const {
  const Member& member = relay.member;
  const NodeState state = member.row.state;
  const bool working =
      state == NodeState::kInStep ||
      (!applicant.only_better && (state == NodeState::kCatchingUp || state == NodeState::kLoading));
  if (member.capacity == 0 || member.row.relay.empty() || !working || member.row.depth >= kMaxDepth ||
      much_slower(member.round_trip_ms, applicant.round_trip_ms) ||
      std::ranges::find(applicant.avoid, member.row.relay) != applicant.avoid.end()) {
    return false;
  }
  // Every relay between here and it must be alive, and none may be the applicant.
  const Entry* link = &relay;
  for (unsigned hops = 0; hops < kMaxDepth; ++hops) {
    const FollowerRow& row = link->member.row;
    if (row.id == applicant.id || row.state == NodeState::kAbsent ||
        now - link->heard > context_.tuning.report_interval + context_.tuning.silence_limit ||
        std::ranges::find(applicant.avoid, row.relay) != applicant.avoid.end()) {
      return false;
    }
    if (link->member.parent == context_.id) return true;
    const auto parent = entries_.find(link->member.parent);
    if (parent == entries_.end()) return false;
    link = &parent->second;
  }
  return false;
}

std::vector<std::string> Roster::choose_relays(const Applicant& applicant) {
  const Instant now = context_.now();
  const SealedPtr newest = context_.replica.newest();
  const std::scoped_lock lock(mutex_);
  const auto known = entries_.find(applicant.id);
  const uint64_t last_source = applicant.resumes && known != entries_.end() ? known->second.member.parent : 0;

  using Rank = std::tuple<bool, uint64_t, bool, uint64_t, uint64_t, uint32_t, uint64_t>;
  std::vector<std::pair<Rank, Entry*>> ranked;
  for (auto& [id, entry] : entries_) {
    if (!can_feed(entry, applicant, now)) continue;
    // It would lead the applicant down a branch that ends in a snapshot.
    const Point& held = entry.member.standing.held;
    if (newest && !held.none() && newest->position.lineage->abandons(held)) continue;
    std::erase_if(entry.promises,
                  [&](Instant made) { return now - made > 3 * context_.tuning.report_interval; });
    const Member& member = entry.member;
    const uint64_t load = member.children + entry.promises.size();
    const uint64_t overload = load < member.capacity ? 0 : 1 + (load - member.capacity);
    if (overload > 0 && applicant.only_better) continue;
    const bool in_step = member.row.state == NodeState::kInStep;
    // A returning crowd is spread out, since a relay may have just one core to encode with.
    const uint64_t work = applicant.needs_delta && in_step ? member.bodies + entry.promises.size() : 0;
    const uint64_t distance = member.round_trip_ms / 50;
    ranked.emplace_back(Rank{id != last_source, overload, !in_step, work, distance, member.row.depth, load},
                        &entry);
  }
  std::ranges::stable_sort(ranked, {}, &decltype(ranked)::value_type::first);
  ranked.resize(std::min(ranked.size(), kRelaysOffered));
  if (!ranked.empty()) ranked.front().second->promises.push_back(now);

  std::vector<std::string> addresses;
  addresses.reserve(ranked.size());
  for (const auto& [rank, entry] : ranked) addresses.push_back(entry->member.row.relay);
  return addresses;
}

std::optional<Member> Roster::furthest(uint64_t except) const {
  std::optional<Member> found;
  for (const auto& [id, entry] : entries_) {
    if (id == except || (found && entry.member.row.version <= found->row.version)) continue;
    Member member = aged(entry, context_.now());
    if (member.row.state != NodeState::kAbsent) found = std::move(member);
  }
  return found;
}

std::map<uint64_t, Point> Roster::cut_off() const {
  const Instant oldest = context_.now() - context_.tuning.absent_after;
  std::map<uint64_t, Point> held;
  for (const auto& [id, entry] : entries_) {
    const NodeState state = entry.member.row.state;
    const bool fed = state == NodeState::kInStep || state == NodeState::kCatchingUp;
    if (!fed && state != NodeState::kAbsent && entry.heard >= oldest) held[id] = entry.member.standing.held;
  }
  return held;
}

std::vector<FollowerRow> Roster::rows() const {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::vector<FollowerRow> rows;
  rows.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    FollowerRow& row = rows.emplace_back(aged(entry, now).row);
    // A follower whose report is overdue may be asleep.
    if (row.state == NodeState::kAbsent || now - entry.heard > 2 * context_.tuning.report_interval)
      row.lag_ms += row.last_contact_ms;
    if (row.state != NodeState::kAbsent) continue;
    row.transfer = {};
    row.link = {};
  }
  return rows;
}

}  // namespace tidemark
