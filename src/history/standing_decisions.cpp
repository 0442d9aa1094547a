// What a node may do, given its Standing and what it finds in its directory.
#include <algorithm>

#include "history/standing.h"

namespace tidemark {
namespace {

std::string lacks_shown(const std::optional<Position>& data, const Point& shown) {
  return fmt::format("data, at version {}, lacks version {}, which it has shown before",
                     data ? data->version() : 0, shown.version);
}

StartDecision contradicted(Version version, std::string_view who) {
  return {
      Start::kFence,
      fmt::format("a follower holds version {}, which this {} lacks, so it has lost commits or was replaced",
                  version, who)};
}

StartDecision without_witness(const PrimaryFacts& facts) {
  if (facts.original.empty()) {
    return {Start::kFence,
            fmt::format("its witness {} is missing, so its data may be an old copy; check --state-dir",
                        facts.witness_file.string())};
  }
  return {Start::kFence,
          fmt::format("its directory is a copy of {0}, which keeps the witness; if it was to be "
                      "moved, rename or remove {0} and start again",
                      facts.original.string())};
}

}  // namespace

Version Standing::highest_version() const {
  return std::max({record_.shown.version, record_.fenced_by, record_.spent});
}

Version Standing::whole_from() const {
  return std::max(record_.whole_from, shows_a_slice() ? record_.shown.version + 1 : 0);
}

// In a later epoch the primary may be a successor, whose note of this follower is only the list's.
bool Standing::voucher_covers(const Position& data) const {
  return run_.vouched && data.lineage->contains(*run_.vouched);
}

bool Standing::may_leave_history(const Position& target) const {
  if (target.lineage->abandons(run_.promised)) return true;
  const Version jump = target.lineage->latest_jump();
  if (jump <= run_.promised.version || run_.restore_id >= run_.first_new_id) return false;
  // Its disk may have gone back before this run, and what it showed may lie in the jump's gap. Only a primary
  // from before the jump can bound that, by what it called current.
  return !run_.vouched || !target.includes(*run_.vouched) ||
         target.lineage->latest_jump(run_.vouched->version) > run_.promised.version;
}

// No voucher bounds what a run that was rolled back has shown, since its primary may be a stale one too.
bool Standing::may_have_shown_more() const { return run_.restore_id < run_.first_sure_id.value_or(0); }

bool Standing::may_step_back(const Position& data, bool asking) const {
  return !serves() && may_have_shown_more() &&
         as_follower({.data = data, .asking = asking}).action == Start::kServe;
}

bool Standing::knows_all_shown() const {
  return run_.first_sure_id && record_.restore_id >= *run_.first_sure_id;
}

StartDecision Standing::as_follower(const FollowerFacts& facts) const {
  if (facts.damage == StoreDamage::kLog) return {Start::kCutLog, "going back to the last sound version"};
  if (facts.damage == StoreDamage::kWhole) {
    if (was_follower()) return {Start::kStartOver, "starting again from a snapshot"};
    return {Start::kExit, "it is not known to be a follower's copy, so it is not thrown away"};
  }
  if (!facts.data) return {Start::kLoad, "this follower has no data yet, and is waiting for a snapshot"};
  if (!facts.data->includes(run_.promised)) {
    return {Start::kLoad,
            fmt::format("this follower's {}; let it catch up, or accept the data with `tidemark restore`",
                        lacks_shown(facts.data, run_.promised))};
  }
  // Data that was replaced goes all the way if it can, since its witness may be old too.
  const bool doubted = state() != State::kSure;
  if (doubted && run_.vouched && !facts.data->includes(*run_.vouched))
    return {Start::kLoad, fmt::format("this follower is catching up to version {}", run_.vouched->version)};
  if (doubted && state() != State::kWasBehind && !run_.vouched) {
    return {Start::kLoad,
            "this follower cannot tell whether its data is old, and is waiting to hear from the primary; "
            "with no link, accept the data with `tidemark restore`"};
  }
  if (facts.asking && !voucher_covers(*facts.data))
    return {Start::kAsk, "this follower has just started, and is asking the primary how far it had got"};
  return {};
}

StartDecision Standing::as_primary(const PrimaryFacts& facts) const {
  if (facts.damage == StoreDamage::kWhole) return {Start::kExit, "its headers are damaged"};
  if (!known_) return without_witness(facts);
  if (!record_.primary) return {Start::kFence, "its directory was last used by a follower"};
  if (state() == State::kCopied)
    return {Start::kFence, "its witness was copied or put back, so its data may be an old copy"};
  if (state() == State::kFenced) return contradicted(record_.fenced_by, "primary");
  if (state() == State::kCut) return {Start::kFence, "a restore found its data damaged, and did not finish"};
  if (facts.damage == StoreDamage::kLog) return {Start::kMend, "its log cannot be replayed to its end"};
  if (!facts.data || !facts.data->includes(record_.shown)) {
    // A copy from an earlier run may be there by mistake. Other data has lost its end.
    const bool last_run = facts.data && facts.data->point().epoch == record_.shown.epoch;
    return {last_run || same_directory(facts.key_stamp) ? Start::kMend : Start::kFence,
            "its " + lacks_shown(facts.data, record_.shown)};
  }
  // It was fenced as a member.
  if (record_.header && !facts.data->explains(record_.header->point))
    return contradicted(record_.header->point.version, "primary");
  if (facts.asking)
    return {Start::kAsk,
            "this primary has just started, and is asking its followers whether it was replaced"};
  return {};
}

StartDecision Standing::as_member(const std::optional<Position>& data) const {
  // If this member's clock stood still, the version may turn out to be its successor's.
  if (record_.header && !(data && data->explains(record_.header->point)))
    return contradicted(record_.header->point.version, "group");
  if (!data || data->version() < record_.shown.version) return {Start::kLoad, "it is behind"};
  return {};
}

// A missing witness raises no alarm, since copying a library's directory elsewhere is plain use.
StartDecision Standing::as_library(const LibraryFacts& facts) const {
  const bool behind = record_.shown.version > std::min(facts.version, facts.made_here);
  if (!behind && !record_.copied && (facts.log_gap.empty() || facts.torn)) return {};
  if (!facts.log_gap.empty()) return {Start::kFence, facts.log_gap};
  if (record_.copied)
    return {Start::kFence, "its witness was copied or put back, so it may be an old copy too"};
  return {Start::kFence, fmt::format("it once had version {}, so it is an old copy or its log was cut short",
                                     record_.shown.version)};
}

bool Standing::same_directory(uint64_t key_stamp) const {
  return key_stamp != 0 && key_stamp == record_.key_stamp;
}

std::optional<Skip> Standing::skip_after(Version version) const {
  if (record_.spent <= version) return std::nullopt;
  return Skip{record_.spent, record_.spent_answers};
}

// Its volume may have been rolled back, and the run that it forgot has then given out at most a version a
// microsecond, as a jump assumes too. Counting from its own version, and not from 1970, mostly keeps a
// replaced primary below its successor's jump.
Skip Standing::skip_at_start(Version version, uint64_t made_ms, Draw draw) const {
  constexpr uint64_t kWithoutClock = uint64_t{1} << 36;
  const uint64_t now_ms = draw.unix_micros / 1000;
  const bool sane = now_ms > made_ms && version + (now_ms - made_ms) * 1000 < kVersionLimit / 2;
  const uint64_t count = sane ? (now_ms - made_ms) * 1000 : kWithoutClock + draw.random % kWithoutClock;
  const Skip owed = skip_after(version).value_or(Skip());
  // That run has skipped the spent ones too. If a restore spent them up to its own time, it counted from
  // then.
  const Version most = owed.up_to < draw.unix_micros ? draw.unix_micros : kVersionLimit;
  return {std::max(version + count, std::min(owed.up_to + count, most)), owed.forgets_ids};
}

std::optional<Skip> Standing::skip_in_library(const LibraryFacts& facts) const {
  // Conflicts take no version, and their ids are gone.
  if (record_.shown.version == facts.version && facts.log_end < record_.log_end)
    return Skip{facts.version, true};
  if (!facts.log_gap.empty() && !known_) return Skip{facts.version + facts.versions_in_gap - 1};
  return std::nullopt;
}

}  // namespace tidemark
