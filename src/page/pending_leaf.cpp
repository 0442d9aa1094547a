#include "page/pending_leaf.h"

namespace tidemark {

Page* PendingLeaf::make(Page* page, PendingLeaf fields, Bytes patch, const Digest& hash) {
  TIDEMARK_CHECK(image_bytes(patch) <= page->size());
  page->pending_ = true;
  static_assert(sizeof(Page::Layout) == kStart);
  page->layout() = {.end = kStart};
  fields.patch_size = static_cast<uint32_t>(patch.size());
  fields.holds_earlier = fields.earlier != nullptr;
  if (fields.holds_earlier) PageHandle::hold(fields.earlier);
  auto* const leaf = new (page->image() + kStart) PendingLeaf(fields);
  patch.copy(reinterpret_cast<char*>(leaf + 1), patch.size());
  if (fields.built == nullptr) page->set_hash(hash);
  return page;
}

void PendingLeaf::part_from_built(const Page& page) {
  const Digest& hash = page.hash();
  std::exchange(of(page).built, nullptr)->set_hash(hash);
}

}  // namespace tidemark
