#include "store/stager.h"

#include "store/directory.h"
#include "store/staged_tree.h"
#include "store/store_core.h"
#include "store/upkeep.h"

namespace tidemark {

namespace {

StagedTree::Home home_in(StoreCore& core) {
  return {core.environment.disk,
          core.health,
          core.file,
          core.checkpointer.manifest().used,
          core.directory / kStagingFile,
          core.options.spare_threads};
}

}  // namespace

Stager::Stager(StoreCore& core, Upkeep& upkeep) : core_(core), upkeep_(upkeep) {}
Stager::~Stager() = default;

void Stager::resume() { set_tree(StagedTree::resume(home_in(core_), core_.tip.current())); }

void Stager::set_tree(std::unique_ptr<StagedTree> tree) {
  tree_ = std::move(tree);
  upkeep_.tree_staged_ = tree_ != nullptr;
  unfinished_ = {};
}

Staging& Stager::stage() {
  const std::lock_guard lock(core_.checkpoint_mutex);
  core_.health.require_sound();
  if (tree_) {
    tree_->rebase(core_.tip.state().snapshot);
  } else {
    upkeep_.clean_what_cannot_wait();
    upkeep_.save_tip(/*for_a_body=*/true);
    set_tree(std::make_unique<StagedTree>(home_in(core_), core_.tip.state().snapshot,
                                          core_.tip.state().generation + 1));
  }
  return *tree_;
}

bool Stager::has_tree() const { return upkeep_.tree_staged_; }

SnapshotPtr Stager::finish(const Target& target, bool keeps_reserve, bool keeps_ids) {
  const std::lock_guard lock(core_.checkpoint_mutex);
  if (tree_) {
    require_forward(core_.tip.state().snapshot->label(), target.label);
    upkeep_.save_tip();
    const auto require_room = [&] {
      const auto& [root, needed] = unfinished_;
      if (keeps_reserve && root == target.root.hash && core_.room.measure() < needed)
        fail(Code::kNoSpace, "the disk is all but full");
    };
    require_room();
    const auto [kept, dropped, stacked] = tree_->complete(target.root);
    unfinished_ = {target.root.hash, core_.room.now().left_by_tree(kept.pages(), dropped.use.pages())};
    require_room();
    core_.mover.cut_log_for(target.label);
    std::optional<Version> lost_ids;
    if (core_.recovery) lost_ids = core_.recovery->newest_unlogged(target.label.version);
    if (keeps_ids) lost_ids = lost_ids.value_or(0);
    core_.checkpointer.adopt_staged(target, kept, dropped, lost_ids);
    core_.checkpointer.note_stacked(stacked);
    core_.checkpointer.note_behind();
    const auto finished = std::move(tree_);
    set_tree(nullptr);
    finished->remove();
  }
  TIDEMARK_CHECK(core_.tip.state().snapshot->root_hash() == target.root.hash);
  return core_.publish();
}

void Stager::discard() {
  core_.health.require_sound();
  if (!has_tree()) return;
  const std::lock_guard lock(core_.checkpoint_mutex);
  if (tree_) tree_->remove();
  set_tree(nullptr);
}

}  // namespace tidemark
