#include "store/steps.h"

#include "store/stager.h"
#include "store/store_core.h"
#include "store/upkeep.h"

namespace tidemark {

Steps::Steps(StoreCore& core, Upkeep& upkeep, Stager& stager)
    : core_(core), upkeep_(upkeep), stager_(stager) {}
Steps::~Steps() = default;

void Steps::apply(const std::function<Target(Draft&)>& build, const std::function<std::string()>& payload) {
  stager_.discard();
  if (core_.room.needs_ballast()) core_.room.keep_ballast(core_.tip.unsaved_pages());
  core_.mover.apply_step(build, payload);
}

Draft& Steps::open() {
  stager_.discard();
  const std::lock_guard lock(core_.checkpoint_mutex);
  // A start's listed pages would have to be built first, which takes seconds.
  if (!core_.listed.unbuilt()) {
    upkeep_.clean_what_cannot_wait();
    // No more than that, or a follower that gets one such step after another would save the hot pages for
    // each.
    while (core_.checkpointer.due()) core_.checkpointer.step(/*awaited=*/true);
  }
  open_ = std::make_unique<StepDraft>(core_.file, core_.tip.state(), core_.mover.lists_steps());
  open_->draft.expect_hashing();
  upkeep_.step_open_ = true;
  return open_->draft;
}

void Steps::reserve(uint64_t pages) {
  const auto lock = core_.tip.lock();
  core_.tip.reserve_for_draft(pages);
}

void Steps::finish(Bytes payload, const Target& target) {
  {
    const std::lock_guard lock(core_.checkpoint_mutex);
    core_.mover.apply_step(payload, *open_, target);
  }
  discard();
}

void Steps::discard() {
  if (!upkeep_.step_open_) return;
  const std::lock_guard lock(core_.checkpoint_mutex);
  open_.reset();
  upkeep_.step_open_ = false;
  reserve(0);
}

}  // namespace tidemark
