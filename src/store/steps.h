// A follower's steps: trees that are made in memory, and logged as the deltas that they came in, or as lists
// of their pages.
#pragma once

#include <memory>

#include "store/draft.h"

namespace tidemark {

class Stager;
class Upkeep;
struct StepDraft;
struct StoreCore;

class Steps {
 public:
  Steps(StoreCore& core, Upkeep& upkeep, Stager& stager);
  ~Steps();

  // Moves the tip to a tree that `build` makes in memory. Unless it logs that as a list, it then asks for the
  // payload from which StoreOptions::replay_step can make it again. If either throws, it leaves no trace.
  void apply(const std::function<Target(Draft&)>& build, const std::function<std::string()>& payload);
  void apply(const std::string& payload, const std::function<Target(Draft&)>& build) {
    apply(build, [&] { return payload; });
  }
  // The same in parts, for a step that takes long to arrive. The draft is valid until it is finished or
  // discarded. Nothing else may change the store meanwhile, and checkpoints wait. After a call of
  // Store::checkpoint() it can only be discarded.
  Draft& open();
  // Takes the memory for this many of its pages, in all, from the cache.
  void reserve(uint64_t pages);
  void finish(Bytes payload, const Target& target);
  void discard();

 private:
  StoreCore& core_;
  Upkeep& upkeep_;
  Stager& stager_;
  std::unique_ptr<StepDraft> open_;  // guarded by checkpoint_mutex
};

}  // namespace tidemark
