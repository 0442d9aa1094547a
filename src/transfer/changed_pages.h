// Walks, in key order, the pages of a tree that a receiver with given floors lacks.
#pragma once

#include "transfer/lower_pages.h"

namespace tidemark {

class ChangedPages {
 public:
  ChangedPages(const PageSource& pages, Floors floors) : pages_(&pages), floors_(std::move(floors)) {}
  ChangedPages(const ChangedPages&) = delete;

  [[nodiscard]] const Floors& floors() const { return floors_; }
  // The open pages, from the root down.
  [[nodiscard]] std::span<const PageVisit> path() const { return {path_.data(), depth_}; }
  PageVisit& top() { return path_[depth_ - 1]; }

  // Before it opens the root.
  void raise_floors(std::shared_ptr<const UnchangedRanges> over) { floors_.raise_over(std::move(over)); }
  // Likewise, for a walk that will open few leaves.
  void read_no_leaves_ahead() { leaves_ahead_ = false; }
  void open_root(const Subtree& root);
  // Passes the held children that come next in the top page, and returns how many.
  size_t pass_held();
  // Opens the top page's next child, which is not held. With a writer, it returns the record of a leaf that
  // can go stored, and otherwise nothing.
  std::string open_child(SpareThreads threads, StoredLeafWriter* writer = nullptr);
  void close();
  // Lets go of every page. After reopen() the walk goes on from the same place, in this copy of the tree.
  void leave_for(const PageSource& pages);
  void reopen(const Ref& root);
  // As in LowerPages.
  void pause() {
    if (lower_) lower_->pause();
  }
  void rest() {
    if (lower_) lower_->rest();
  }

 private:
  const PageSource* pages_;
  Floors floors_;
  std::vector<PageVisit> path_;
  size_t depth_ = 0;
  bool leaves_ahead_ = true;
  std::optional<LowerPages> lower_;  // if the root is above them
};

}  // namespace tidemark
