// A primary that lacks commit ids, after damage or a start on a short disk, cannot tell a new commit from a
// resend. It runs none that may be one until it has had all that the other members have.
#include <spdlog/spdlog.h>

#include "group/leader.h"

namespace tidemark::group {

// A caretaker that has its pages goes on without the commit ids that it lacks, if no member can do better.
void Leader::review_lost_ids() {
  if (!log_.state().copying || giving_up_ids_) return;
  const Instant now = core_.context.now();
  const bool heir = std::ranges::any_of(others_, [&](const auto& each) {
    return log_.config().has(each.first) && reachable(each.first) && each.second.fit;
  });
  if (heir || !in_touch() || !log_.config().has(core_.self.id)) ids_hoped_for_ = now;
  if (now - ids_hoped_for_ < tuning_.patience && !log_.config().only(core_.self.id)) return;
  Store& store = core_.engine.store();
  if (store.current()->version() < log_.base().version) return;
  giving_up_ids_ = std::make_shared<bool>();
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&store, &applier = core_.engine.applier()] {
        store.discard_staging();
        store.adopt_ids({}, store.sync()->version() + 1);
        store.checkpoint();
        applier.measure_ids();
        return true;
      },
      [this, wanted = std::weak_ptr(giving_up_ids_)](const std::expected<bool, Error>& saved) {
        if (wanted.expired()) return;
        giving_up_ids_.reset();
        ids_hoped_for_ = core_.context.now();
        if (!saved) return;
        spdlog::warn(
            "no member that answers has every commit ID, so an earlier commit's resend may get UNKNOWN");
        log_.promise([](MemberState& state) {
          state.copying = false;
          state.ids_since = state.ids_since.value_or(0);
        });
        core_.engine.applier().resume(log_.base().index);
      });
}

void Leader::review_ids() {
  const Version agreed = log_.state().ids_since.value_or(0);
  Applier::IdDoubt doubt;
  Version least = UINT64_MAX;
  for (const auto& [id, other] : others_) {
    if (!log_.config().has(id)) continue;
    const bool wanted = ids_.wants(id, other.ids);
    if (other.ids) least = std::min(least, other.ids->since);
    if (other.answered && !wanted) continue;
    doubt.since = std::min(doubt.since, other.answered ? 0 : agreed);
    doubt.members += (doubt.members.empty() ? "" : ", ") + other.member.name;
    doubt.passing |= other.answered ? reachable(id) : core_.context.now() - began_ < tuning_.silence;
    if (wanted && reachable(id)) ids_.fetch(other.member, other.ids);
  }
  const auto own = ids_.own();
  if (!own) doubt.since = std::min(doubt.since, agreed);
  if (own && doubt.members.empty() && own->lacks_before(agreed) && std::min(least, own->since) > agreed)
    log_.note([&](MemberState& state) { state.ids_since = std::min(least, own->since); });
  core_.engine.applier().doubt_ids(std::move(doubt));

  // Until there is a later version, no client has a SINCE that it can vouch for.
  if (own && own->since > own->tip && established() && !refusal_ &&
      core_.context.now() >= next_empty_commit_) {
    next_empty_commit_ = core_.context.now() + tuning_.patience;
    core_.engine.applier().submit({Commit()}, [](const std::vector<CommitResult>& /*results*/) {});
  }
}

}  // namespace tidemark::group
