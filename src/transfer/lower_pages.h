// Reads the changed leaves of a tree and their parents ahead of a walk, in its order. They are nearly all of
// its pages, and reading and checking them is most of its work, which spare threads can share.
#pragma once

#include <atomic>
#include <deque>

#include "io/spare_threads.h"
#include "transfer/floors.h"
#include "transfer/held_tree.h"
#include "transfer/stored_leaves.h"

namespace tidemark {

// An open page on a walk's path.
struct PageVisit {
  Subtree subtree;
  PageHandle page;
  size_t next = 0;  // the first entry not yet passed
};

struct ReadLeaf {
  PageHandle page;       // null if the caller should read the leaf itself
  std::string record{};  // empty unless that has been made too
};

inline bool is_held(const Subtree& subtree, const Floors& floors) {
  return is_held(subtree.ref.birth, floors.of_page(subtree.level, subtree.range));
}
// The first child of an interior page, from `index` on, that is not held; or else the count.
size_t next_changed(const Floors& floors, const Subtree& parent, const Page& page, size_t index);
// Starts reading the children, or the large values, that are not held.
void prefetch_changed(const PageSource& pages, const Floors& floors, const Subtree& parent, const Page& page);

// Throws LocalDamage.
class LowerPages {
 public:
  // The root is at level 2 or above. Without `leaves`, it reads only the parents.
  LowerPages(const PageSource& pages, const Floors& floors, const Subtree& root, bool leaves);
  // For a walk that has come that far.
  LowerPages(const PageSource& pages, const Floors& floors, std::span<const PageVisit> path, bool leaves);

  // Call it once for each changed page of level 1...
  PageHandle next_parent(SpareThreads threads);
  // ...and then this for each of its changed leaves. With a writer, the threads also make their records.
  ReadLeaf next_leaf(SpareThreads threads, StoredLeafWriter* writer);
  // They read on beside the walk until this.
  void pause();
  // Lets go of all that it has read ahead.
  void rest();

 private:
  struct Family {
    Subtree subtree;
    PageHandle parent;
    std::vector<Ref> leaves;
  };

  // Leaves that one thread reads.
  struct Batch {
    std::vector<Ref> refs;
    std::vector<ReadLeaf> leaves;
    std::atomic<bool> begun = false;
    std::atomic<bool> done = false;
    std::optional<SpareTask> task;
  };

  // Those that it is to read, from that index on.
  [[nodiscard]] std::vector<Ref> leaves_of(const Subtree& parent, const Page& page, size_t from) const;
  void descend(const Subtree& subtree);
  void find_families();
  void read_parents(SpareThreads threads);
  void prefetch_leaves();
  void read(Batch& batch, StoredLeafWriter* writer) const;
  void start_batches(SpareThreads threads, StoredLeafWriter* writer);
  void await_first_batch();

  const PageSource& pages_;
  const Floors& floors_;
  const bool reads_leaves_;
  std::vector<PageVisit> path_;
  // Each waits here twice for the disk: first for its parent, and then for its leaves.
  std::deque<Family> families_;
  size_t parents_read_ = 0;    // of the first families
  size_t prefetched_ = 0;      // likewise, those whose leaves have been asked for...
  size_t leaves_ahead_ = 0;    // ...which are this many
  bool begun_ = false;         // the first family's parent has been taken
  size_t leaves_taken_ = 0;    // of the first family
  std::deque<Batch> batches_;  // of the next leaves...
  size_t batch_taken_ = 0;     // ...from this one of the first on...
  std::deque<Ref> unbatched_;  // ...and the others that have been asked for
};

}  // namespace tidemark
