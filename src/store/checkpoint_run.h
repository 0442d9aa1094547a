// The writing of one checkpoint: the captured tree's unsaved pages, children first, and then the count of
// what it has dropped. Every call can be repeated after kNoSpace.
#pragma once

#include "io/spare_threads.h"
#include "store/disk/ordered_reads.h"
#include "store/dropped_records.h"
#include "store/page_saver.h"
#include "store/sweep.h"
#include "store/tip.h"

namespace tidemark {

class CheckpointRun {
 public:
  // With the tip's lock.
  CheckpointRun(Tip& tip, PageFile& file, PageSink& sink, const PageSaver::Plan& plan, CopiedLeaves copied);

  [[nodiscard]] bool done() const { return stack_.empty() && batch_.empty() && uncounted_.done(); }
  // Saves about this many pages.
  void step(size_t pages, const SpareThreads& threads);
  // As PageSaver::stack_on.
  void begin_to_stack();
  [[nodiscard]] uint64_t stacked() const { return saver_.inherited().size(); }
  [[nodiscard]] uint64_t pages() const { return pages_; }
  // From 0 to 1.
  [[nodiscard]] double progress() const {
    return static_cast<double>(saved_) / static_cast<double>(pages_ + 1);
  }

  [[nodiscard]] const Tip::Capture& tree() const { return tree_; }
  [[nodiscard]] const CopiedLeaves& copied() const { return copied_; }
  [[nodiscard]] const DroppedRecords& dropped() const { return dropped_; }

 private:
  struct Visit {
    Ref ref;
    size_t next_child;
  };

  void count_dropped(size_t most_pages, const SpareThreads& threads);
  void gather(size_t pages);
  void save_batch(const SpareThreads& threads);

  PageFile& file_;
  const uint64_t pages_;
  Tip::Capture tree_;
  CopiedLeaves copied_;
  PageSaver saver_;
  std::optional<OrderedReads> old_patches_;
  bool stacks_ = false;
  std::vector<Visit> stack_;
  std::vector<Ref> batch_;
  uint64_t saved_ = 0;
  DroppedWalk uncounted_{file_, tree_.dropped};
  DroppedRecords dropped_;
};

}  // namespace tidemark
