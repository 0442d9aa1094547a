#include "group/lost_ids.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {

// A caretaker that has its pages goes on without the commit ids that it lacks, if no member can do better.
void LostIds::give_up_if_no_heir() {
  GroupLog& log = core_.log;
  if (!log.state().refilling || giving_up_) return;
  const Instant now = core_.context.now();
  const bool heir = std::ranges::any_of(roster_.others(), [&](const auto& each) {
    return log.config().has(each.first) && roster_.reachable(each.first) && each.second.fit;
  });
  if (heir || !roster_.in_touch() || !log.config().has(core_.self.id)) hoped_for_ = now;
  if (now - hoped_for_ < core_.context.tuning.patience) return;
  Store& store = core_.engine.store();
  if (store.current()->version() < log.base().version) return;
  giving_up_ = std::make_shared<bool>();
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&store, &engine = core_.engine] {
        engine.join_group();
        store.stager().discard();
        store.ids().adopt({}, store.sync()->version() + 1);
        store.checkpoint();
        engine.applier().measure_ids();
      },
      [this, &log, wanted = std::weak_ptr(giving_up_)](const std::expected<void, Error>& saved) {
        if (wanted.expired()) return;
        giving_up_.reset();
        hoped_for_ = core_.context.now();
        if (!saved) return;
        spdlog::warn(
            "no member that answers has every commit ID, so an earlier commit's resend may get UNKNOWN");
        log.promise([](MemberState& state) { state.refilling = false; });
        core_.engine.applier().resume(log.base().index);
      });
}

void LostIds::review(bool takes_commits) {
  give_up_if_no_heir();
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  bool expected = false;
  for (const auto& [id, other] : roster_.others()) {
    if (!core_.log.config().has(id)) continue;
    const bool has_more = roster_.reachable(id) && ids_.wants(id, other.ids);
    if (has_more) ids_.fetch(other.member, other.ids);
    expected |= has_more || (!other.answered && now - roster_.began() < tuning.silence);
  }
  core_.engine.applier().expect_ids(expected);

  // Until there is a later version, no client has a SINCE that it can vouch for.
  const auto own = ids_.own();
  if (own && own->since > own->tip && roster_.established() && takes_commits && now >= next_empty_commit_) {
    next_empty_commit_ = now + tuning.patience;
    core_.engine.applier().submit(
        CommitCall::whole({Commit()}, [](const std::vector<CommitResult>& /*results*/) {}));
  }
}

}  // namespace tidemark::group
