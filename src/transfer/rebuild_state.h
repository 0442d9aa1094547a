// Everything that a rebuild carries from one chunk to the next.
#pragma once

#include <forward_list>
#include <vector>

#include "transfer/partial_tree.h"

namespace tidemark {

// A page whose entries are still arriving.
struct OpenPage {
  unsigned level = 0;
  KeyRange range;
  Cells cells;
  // What the cells view, besides the chunk and the saved state.
  std::vector<PageHandle> viewed_pages;
  std::forward_list<std::string> viewed_bytes;

  Bytes keep(std::string bytes) { return viewed_bytes.emplace_front(std::move(bytes)); }
  void keep(const PageHandle& page) {
    if (viewed_pages.empty() || viewed_pages.back().get() != page.get()) viewed_pages.push_back(page);
  }
};

struct RebuildState {
  uint64_t chunks = 0;
  bool done = false;
  // The lowest key that no entry has passed. Empty at the start, and again after an entry with no high bound.
  std::string cursor;
  // From the top down. The first stands above the root, and takes it as its only entry.
  std::vector<OpenPage> open;
  std::vector<PartialTree> partial_trees;  // newest first; each reaches further than the one before

  [[nodiscard]] std::string save() const;
  // The result views `saved`. Throws Error(kCorrupt), or Error(kInvalid) for an unknown format.
  static RebuildState load(Bytes saved);
  // Whether it names only stored pages, and has a root if it is done.
  [[nodiscard]] bool can_be_resumed() const;

  // Those that a body may copy from.
  [[nodiscard]] std::span<const PartialTree> copied_trees(bool exact_base) const {
    return std::span(partial_trees).first(exact_base ? 0 : partial_trees.size());
  }
  // Every page that it names.
  void for_each_root(const std::function<void(Ref&)>& visit);
  // The finished pages cover the keys below this, unless it is done.
  [[nodiscard]] const std::string& finished_until() const;
  [[nodiscard]] bool has_passed(const PartialTree& partial_tree) const;

  // Turns the finished pages, and a leaf that has large values so far, into a partial tree.
  void abandon(Version target);
};

}  // namespace tidemark
