// The list of pages that leads from one snapshot of a store to a later one.
#pragma once

#include "base/byte_patch.h"
#include "page/page_image.h"
#include "store/snapshot.h"
#include "store/tree/page_list.h"

namespace tidemark {

struct FoundLeaf {
  KeyRange range;
  PageHandle page;
};

inline FoundLeaf find_leaf(const PageSource& pages, const Ref& root, Bytes key) {
  FoundLeaf found{{}, pages.load(root, Access::kKeep)};
  while (!found.page->is_leaf()) {
    const size_t child = found.page->child_for(key);
    found = {found.page->child_range(child, found.range), pages.load(found.page->ref(child), Access::kKeep)};
  }
  return found;
}

// Most leaves are patches on the old one at their low bound, or else at their last key. None may have a large
// value.
inline std::string step_list(const Snapshot& before, const Snapshot& after) {
  std::string list;
  PageListWriter writer(after.version(), list);
  for_each_newer_page(after.pages(), after.root(), before.version(), [&](ListedPage page, const Ref&) {
    if (page.level > 0) return writer.add(page);
    const PageHandle leaf = find_leaf(after.pages(), after.root(), page.low).page;
    const std::string key(leaf->count() % 2 == 1 ? leaf->key(leaf->count() - 1).str() : page.low);
    const FoundLeaf base = find_leaf(before.pages(), before.root(), key);
    std::string from;
    std::string to;
    std::string patch;
    PageImage::flatten(*leaf, to);
    page.content = to;
    if (leaf->count() % 8 == 0) return writer.add(page);
    PageImage::flatten(*base.page, from);
    TIDEMARK_CHECK(make_byte_patch(from, to, 2 * leaf->size(), patch));
    page.base_low = base.range.low;
    page.content = patch;
    writer.add(page);
  });
  return list;
}

}  // namespace tidemark
