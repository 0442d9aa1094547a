// Walks, in key order, the pages of a tree that a receiver with given floors lacks, and reads ahead of
// itself.
#pragma once

#include <deque>

#include "transfer/floors.h"
#include "transfer/held_tree.h"

namespace tidemark {

class ChangedPages {
 public:
  struct Visit {
    Subtree subtree;
    PageHandle page;
    size_t next = 0;               // the first entry not yet passed
    size_t scouted = 0;            // the first child not yet considered for `ahead`
    std::deque<PageHandle> ahead;  // the next changed children, whose own children are being read
  };

  ChangedPages(const PageSource& pages, Floors floors) : pages_(pages), floors_(std::move(floors)) {}

  [[nodiscard]] const Floors& floors() const { return floors_; }
  [[nodiscard]] bool holds(const Subtree& subtree) const;
  [[nodiscard]] bool holds_child(const Subtree& parent, const Page& page, size_t index) const;
  // The open pages, from the root down.
  [[nodiscard]] std::span<const Visit> path() const { return {path_.data(), depth_}; }
  Visit& top() { return path_[depth_ - 1]; }

  void open_root(const Subtree& root);
  // Passes the held children that come next in the top page, and returns how many.
  size_t pass_held();
  // Opens the top page's next child, which is not held.
  void open_child();
  void close();

 private:
  static constexpr size_t kParentsAhead = 16;

  void prefetch_children(const Subtree& parent, const Page& page) const;
  void scout(Visit& visit) const;

  const PageSource& pages_;
  Floors floors_;
  std::vector<Visit> path_;
  size_t depth_ = 0;
};

}  // namespace tidemark
