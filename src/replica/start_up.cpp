#include "replica/start_up.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

bool has_all_shown(const WitnessRecord& witness, const std::optional<Position>& data) {
  return data && data->includes(witness.shown);
}

std::string lacks_shown(const StartFacts& facts) {
  return fmt::format("data, at version {}, lacks version {}, which it has shown before",
                     facts.data ? facts.data->version() : 0,
                     facts.witness ? facts.witness->shown.version : 0);
}

StartDecision decide_for_primary(const StartFacts& facts) {
  const std::optional<WitnessRecord>& witness = facts.witness;
  if (facts.damage == StoreDamage::kWhole) return {Start::kExit, "its headers are damaged"};
  if (!witness && !facts.original.empty()) {
    return {Start::kFence, fmt::format("its directory is a copy of {0}, which keeps the witness; if it was "
                                       "to be moved, rename or remove {0} and start again",
                                       facts.original.string())};
  }
  if (!witness) {
    return {Start::kFence,
            fmt::format("its witness {} is missing, so its data may be an old copy; check --state-dir",
                        facts.witness_file.string())};
  }
  if (!witness->primary) return {Start::kFence, "its directory was last used by a follower"};
  if (witness->fenced_by != 0) {
    return {Start::kFence,
            fmt::format("a follower holds version {}, which this primary lacks, so it has lost commits or "
                        "was replaced",
                        witness->fenced_by)};
  }
  if (witness->copied && witness->doubt != Doubt::kNeedsVoucher)
    return {Start::kMend, "its witness is a copy, so its data may be an old one"};
  if (witness->doubt != Doubt::kNone) {
    return {Start::kFence, "a restore found its data damaged, and did not finish"};
  }
  if (facts.damage == StoreDamage::kLog) return {Start::kMend, "its log cannot be replayed to its end"};
  if (!has_all_shown(*witness, facts.data)) {
    // A copy from an earlier run may be there by mistake. Other data has lost its end.
    const bool last_run = facts.data && facts.data->point().epoch == witness->shown.epoch;
    return {last_run || facts.same_directory ? Start::kMend : Start::kFence, "its " + lacks_shown(facts)};
  }
  if (facts.asking) {
    return {Start::kAsk,
            "this primary has just started, and is asking its followers whether it was replaced"};
  }
  return {};
}

StartDecision decide_for_follower(const StartFacts& facts) {
  const std::optional<WitnessRecord>& witness = facts.witness;
  const bool was_follower = witness && !witness->primary;
  if (facts.damage == StoreDamage::kLog) return {Start::kCutLog, "going back to the last sound version"};
  if (facts.damage == StoreDamage::kWhole) {
    if (was_follower) return {Start::kStartOver, "starting again from a snapshot"};
    return {Start::kExit, "it is not known to be a follower's copy, so it is not thrown away"};
  }
  if (!facts.data) return {Start::kLoad, "this follower has no data yet, and is waiting for a snapshot"};
  if (witness && !has_all_shown(*witness, facts.data)) {
    return {Start::kLoad, fmt::format("this follower's {}; let it catch up, or accept the data with "
                                      "`tidemark restore`",
                                      lacks_shown(facts))};
  }
  // A former primary has shown versions that no follower may have.
  const Doubt doubt = was_follower ? witness->doubt : Doubt::kNeedsVoucher;
  // Data that was replaced goes all the way if it can, since its witness may be old too.
  if (doubt != Doubt::kNone && facts.vouched && !facts.data->includes(*facts.vouched)) {
    return {Start::kLoad, fmt::format("this follower is catching up to version {}", facts.vouched->version)};
  }
  if (needs_voucher(doubt) && !facts.vouched) {
    return {Start::kLoad,
            "this follower cannot tell whether its data is old, and is waiting to hear from the primary; "
            "with no link, accept the data with `tidemark restore`"};
  }
  if (facts.asking) {
    return {Start::kAsk, "this follower has just started, and is asking the primary how far it had got"};
  }
  return {};
}

}  // namespace

StartDecision decide_start(const StartFacts& facts) {
  return facts.primary ? decide_for_primary(facts) : decide_for_follower(facts);
}

Doubt doubt_of(const std::optional<WitnessRecord>& witness, const std::optional<Position>& data) {
  if (!witness) return Doubt::kNeedsVoucher;
  if (witness->doubt == Doubt::kWasPrimary && !has_all_shown(*witness, data)) return Doubt::kNeedsVoucher;
  if (witness->doubt != Doubt::kNone) return witness->doubt;
  return has_all_shown(*witness, data) ? Doubt::kNone : Doubt::kWasBehind;
}

void report_lost_ids(const Error& damage) {
  spdlog::error(
      "some commit IDs are lost: {}. No commit is, and a resend with SINCE gets UNKNOWN; check the disk",
      damage.what());
}

}  // namespace tidemark
