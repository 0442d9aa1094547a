// A follower's steps: trees that are made in memory, and logged as the deltas that they came in.
#pragma once

#include <memory>

#include "store/draft.h"

namespace tidemark {

class Stager;
class Upkeep;
struct OpenStep;
struct StoreCore;

class Steps {
 public:
  Steps(StoreCore& core, Upkeep& upkeep, Stager& stager);
  ~Steps();

  // Moves the tip to a tree that `build` makes in memory, and logs `payload`, from which
  // StoreOptions::replay_step can make it again. If `build` throws, it leaves no trace. It may change the
  // payload.
  void apply(const std::string& payload, const std::function<Target(Draft&)>& build);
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
  std::unique_ptr<OpenStep> open_;  // guarded by checkpoint_mutex
};

}  // namespace tidemark
