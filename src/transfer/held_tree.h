// Finds the pages of a tree by level and key. It remembers its last path, so ascending keys are cheap.
#pragma once

#include <vector>

#include "store/snapshot.h"
#include "transfer/chunk.h"

namespace tidemark {

inline void assign(std::string& out, const Key& key) { out.assign(key.head).append(key.tail); }
// Makes the cursor the lowest key after this one.
inline void move_past(std::string& cursor, const Key& key) {
  assign(cursor, key);
  cursor.push_back('\0');
}

struct Subtree {
  unsigned level = 0;
  KeyRange range;
  Ref ref;
};

// For a page that is about to be read nearly whole, in an order that the processor cannot foresee.
void warm(const Page& page);

// These throw LocalDamage, naming `key`, in place of Error(kCorrupt).
PageHandle load_on_path(const PageSource& pages, const Ref& ref, Access access, const Key& key);
inline PageHandle load_on_path(const PageSource& pages, const Ref& ref, Access access, Bytes key) {
  return load_on_path(pages, ref, access, Key{key});
}
Bytes value_on_path(const PageSource& pages, const Cell& cell, std::string& buffer);

Subtree whole_tree(const PageSource& pages, const Ref& root);
inline Subtree whole_tree(const Snapshot& snapshot) { return whole_tree(snapshot.pages(), snapshot.root()); }
// The page with that range and hash, without reading it unless it is the root. Throws LocalDamage.
std::optional<Subtree> find_subtree(const Snapshot& snapshot, const KeyRange& range, const Digest& hash);
// Sets `child` to an entry of the interior page of `parent`, reusing its memory.
void enter_child(const Subtree& parent, const Page& page, size_t index, Subtree& child);

class HeldTree {
 public:
  // The subtrees adjoin, in key order.
  HeldTree(const PageSource& pages, std::vector<Subtree> subtrees);

  // The page at `level` whose range holds `key`, without reading it; null if there is none.
  // Valid until the next find. Throws LocalDamage.
  const Subtree* find(unsigned level, Bytes key);
  // Likewise, the first page at `level` that begins after `key`.
  const Subtree* find_after(unsigned level, Bytes key);
  // What the last find at this level returned.
  [[nodiscard]] const Subtree& found(unsigned level) const { return path_[level].subtree; }
  // Reads that page. Throws LocalDamage.
  const PageHandle& page(unsigned level);
  // Valid until the next find. Throws LocalDamage.
  std::optional<Cell> cell(Bytes key);
  [[nodiscard]] const PageSource& pages() const { return pages_; }

 private:
  struct PathEntry {
    Subtree subtree;
    PageHandle page;
  };

  // Those that end after `key`.
  [[nodiscard]] std::span<const Subtree> subtrees_from(Bytes key) const;

  const PageSource& pages_;
  std::vector<Subtree> subtrees_;
  std::vector<PathEntry> path_;  // by level, up to the root of the subtree in use
  unsigned bottom_ = 0;          // the lowest level that is on the path
};

}  // namespace tidemark
