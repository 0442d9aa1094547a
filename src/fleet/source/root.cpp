#include "fleet/source/root.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/printable.h"

namespace tidemark {

Root::Root(const FleetContext& context, Primary& primary, const std::string& address, unsigned sync_followers)
    : context_(context),
      primary_(primary),
      sync_followers_(sync_followers),
      revocations_(context),
      source_(context, revocations_, *this),
      mender_(context, source_) {
  if (address.empty()) return;
  source_.membership().lead(sync_followers > 0);
  spdlog::info("feeding followers on {}", source_.listen(address));
  primary.on_sealed([this](const SealedPtr&) { context_.loop.post([this] { source_.sealed(); }); });
  context.repeat(context.tuning.heartbeat, [this] { beat(); });
  context.repeat(context.tuning.tick, [this] {
    source_.tick();
    mender_.tick();
  });
}

void Root::beat() {
  if (const SealedPtr newest = primary_.newest()) last_position_ = newest->position;
  // Asked for that many holders, every follower reports each version at once.
  const uint32_t holders = hand_over_ ? kMaxListItems : sync_followers_;
  source_.broadcast(
      {.heartbeat = primary_.heartbeat(), .footing = Footing::kInStep, .sync_followers = holders});
}

void Root::hand_over(std::move_only_function<void(HandOver::Lacking)> done) {
  if (hand_over_ || !primary_.newest() || rows().empty()) return done({});
  hand_over_.emplace(context_, source_, std::move(done));
  beat();
}

void Root::take(const Holder& holder) {
  primary_.hear(holder.name, holder.standing);
  if (hand_over_) hand_over_->hear(holder.standing);
}

void Root::seek_proof() {
  const Instant asked = context_.now();
  if (const auto heartbeat = primary_.heartbeat()) source_.prove(*heartbeat, asked, {});
}

void Root::take(const Question& question) {
  if (const SealedPtr newest = primary_.newest()) last_position_ = newest->position;
  for (const SignedHeader& header : question.evidence) primary_.confront(header);
  if (const auto voucher = question.challenge ? primary_.vouch(*question.challenge) : std::nullopt) {
    source_.deliver(*voucher);
  }
}

void Root::take(const Member& member) {
  if (sync_followers_ > 0 && member.row.relay.empty() &&
      !std::exchange(warned_of_unreachable_holder_, true)) {
    spdlog::warn(
        "follower {} counts toward --sync-followers but has no --fleet-listen, so a promotion cannot "
        "fetch from it",
        printable(member.row.name));
  }
  source_.membership().enrol(member.row, from_millis(member.quiet_ms));
  if (member.row.state != NodeState::kAbsent) primary_.hear(member.row.name, member.standing);
}

std::optional<Refusal> Root::refusal() {
  if (primary_.newest()) return std::nullopt;
  return Refusal{Code::kFenced, "the primary is fenced: " + primary_.health().reason, last_position_};
}

std::vector<FollowerRow> Root::rows() {
  std::vector<FollowerRow> rows = source_.roster().rows();
  std::set<uint64_t> ids;
  std::set<std::string> present;
  for (const FollowerRow& row : rows) {
    ids.insert(row.id);
    if (row.state != NodeState::kAbsent) present.insert(row.name);
  }
  const uint64_t now_ms = context_.environment.clock.unix_micros() / 1000;
  for (const FollowerNote& note : primary_.notes()) {
    if (ids.contains(note.follower_id)) continue;
    const uint64_t away_ms =
        std::max(now_ms - std::min(now_ms, note.unix_ms), to_millis(context_.now() - started_));
    rows.push_back({.id = note.follower_id,
                    .name = note.name,
                    .version = note.shown.version,
                    .restore_id = note.restore_id,
                    .lag_ms = away_ms,
                    .last_contact_ms = away_ms});
  }
  // A machine that was replaced comes back with its name and another id.
  std::erase_if(rows, [&](const FollowerRow& row) {
    return row.state == NodeState::kAbsent && present.contains(row.name);
  });
  return rows;
}

}  // namespace tidemark
