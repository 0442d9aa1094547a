// The pages that an abandoned body finished: part of the tree at version `target`.
#pragma once

#include "transfer/held_tree.h"

namespace tidemark {

struct PartialTree {
  Version target = 0;
  std::vector<Subtree> subtrees;  // they adjoin, in key order

  [[nodiscard]] const std::string& end() const { return subtrees.back().range.high; }

  // Both keep only whole subtrees, so that no page that stays points to one that has gone.
  // They throw LocalDamage.

  // Gives up the pages that begin before `key`, except for the leaf that holds it. It must reach further.
  void drop_before(const PageSource& pages, Bytes key);
  // Gives up its last pages, until `count` that were born after `floor` are gone. Returns how many are.
  uint64_t drop_last(const PageSource& pages, uint64_t count, Version floor);
};

}  // namespace tidemark
