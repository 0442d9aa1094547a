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

// A leaf is a patch on the old one at its low bound, or else at its last key.
inline std::string step_list(const Snapshot& before, const Snapshot& after, bool by_last_key = false) {
  PageListWriter writer(after.version());
  for_each_newer_page(after.pages(), after.root(), before.version(), [&](ListedPage page) {
    if (page.level > 0) return writer.add(page);
    const PageHandle leaf = find_leaf(after.pages(), after.root(), page.low).page;
    const std::string key(by_last_key && leaf->count() > 0 ? leaf->key(leaf->count() - 1).str() : page.low);
    const FoundLeaf base = find_leaf(before.pages(), before.root(), key);
    if (base.page->ref_count() + leaf->ref_count() > 0) return writer.add(page);
    std::string from;
    std::string to;
    std::string patch;
    PageImage::flatten(*base.page, from);
    PageImage::flatten(*leaf, to);
    TIDEMARK_CHECK(make_byte_patch(from, to, 2 * leaf->size(), patch));
    page.patch = {base.range.low, patch};
    writer.add(page);
  });
  return writer.bytes();
}

}  // namespace tidemark
