// Pages that a tree no longer has. A large stored subtree is listed by its root alone, so that the list stays
// small however much a range delete drops.
#pragma once

#include <vector>

#include "store/page_source.h"

namespace tidemark {

struct DroppedPages {
  std::vector<uint64_t> singles;  // the Ref::where of each
  std::vector<Ref> subtrees;
};

// Goes through them all. The subtrees must stay on the disk meanwhile.
class DroppedWalk {
 public:
  DroppedWalk(const PageSource& pages, const DroppedPages& dropped)
      : pages_(pages), singles_(dropped.singles), stack_(dropped.subtrees) {}

  [[nodiscard]] bool done() const { return singles_.empty() && stack_.empty(); }
  // The Ref::where of the next pages, at most this many.
  std::vector<uint64_t> next(size_t most);
  // Whether damage hid some.
  [[nodiscard]] bool leaked() const { return leaked_; }

 private:
  void push_children(const Ref& parent);

  const PageSource& pages_;
  std::span<const uint64_t> singles_;
  std::vector<Ref> stack_;
  bool leaked_ = false;
};

}  // namespace tidemark
