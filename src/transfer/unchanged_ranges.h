// Where a receiver has changed nothing since the last version that its history shares with a target's. It has
// that version's cells there, and the leaves that lie wholly within one range: journal/after-a-restore.md.
#pragma once

#include "transfer/changed_pages.h"
#include "transfer/target_tree.h"

namespace tidemark {

// A receiver may name millions, so they stay in about the form in which they travel. Once filled, it is
// thread-safe.
class UnchangedRanges {
 public:
  explicit UnchangedRanges(Version since) : since_(since) {}

  // Takes what one call of UnchangedPrinter::next() gave. Throws Error(kCorrupt).
  void add(Bytes printed);

  // Whether one range has `low`, and all keys from there up to `high`. An empty `high` is open.
  [[nodiscard]] bool cover(Bytes low, Bytes high) const;
  [[nodiscard]] Version since() const { return since_; }
  [[nodiscard]] uint64_t count() const { return count_; }
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  struct Block {
    std::string low;
    std::string bounds;  // those after it, each as what it adds to the one before
  };

  std::deque<Block> blocks_;
  std::string last_high_;
  Version since_;
  uint64_t count_ = 0;
  uint64_t memory_bytes_ = 0;
};

// Lists them, by reading the pages that were born after that version. Any beginning of the list is true.
class UnchangedPrinter {
 public:
  UnchangedPrinter(TargetTree tree, Version since)
      : tree_(std::move(tree)), since_(since), walk_(*tree_.pages, Floors(since)) {}

  // Whole ranges of about that many bytes, or fewer after some megabytes of reading. Throws LocalDamage.
  std::string next(size_t bytes);
  [[nodiscard]] bool done() const { return !from_; }

 private:
  void pass_leaf(const Page& leaf, const KeyRange& range);
  void print_until(Bytes high);

  const TargetTree tree_;
  const Version since_;
  ChangedPages walk_;
  bool begun_ = false;
  std::optional<std::string> from_ = "";  // where the next range begins
  std::string last_high_;
  std::string out_;
};

}  // namespace tidemark
