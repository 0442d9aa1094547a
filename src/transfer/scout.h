// Goes ahead of a long rebuild on a spare thread, and asks the disk for the held pages that later chunks will
// copy from. A leaf takes up to three reads in a row: its parent, its patch, and the record below that.
// It changes nothing, and leaves any fault in the chunks, or in those pages, for the rebuild to find.
#pragma once

#include <deque>
#include <mutex>

#include "io/spare_threads.h"
#include "transfer/bounds_walker.h"

namespace tidemark {

class Scout {
 public:
  // From a rebuild's saved state. No page of its partial trees may be freed during the scout's life.
  Scout(Draft& draft, const Ref& base, std::string saved, bool exact_base, Executor* executor);

  // Waits until the pages of `chunk` have been asked for, and goes on with those that are coming. Call it for
  // each chunk in turn, before that is built. False from the first fault on.
  bool reach(Bytes chunk, std::span<const Outline> coming);

 private:
  std::vector<Outline> next_batch();
  void walk();

  Draft& draft_;
  const std::string saved_;
  const RebuildState state_ = RebuildState::load(saved_);
  HeldPages held_pages_;
  std::array<BoundsWalker, 2> walkers_{{{state_, held_pages_, 1}, {state_, held_pages_, 0}}};

  std::mutex mutex_;              // guards the next four
  std::deque<Outline> outlines_;  // from the chunk that is being built on
  uint64_t first_ = state_.chunks;
  uint64_t walked_ = first_;  // up to this index
  bool lost_ = false;
  SpareTask task_;
};

}  // namespace tidemark
