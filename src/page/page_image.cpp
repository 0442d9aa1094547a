#include "page/page_image.h"

namespace tidemark {
namespace {

// Covers the children's places, which the hash leaves out, and the page's own.
uint32_t local_checksum(Bytes image, Place place) {
  return crc32c(image.substr(sizeof(uint32_t)), static_cast<uint32_t>(place));
}

}  // namespace

Ref saved_ref(const Ref& ref) {
  const Page* page = ref.unsaved();
  return page == nullptr ? ref : Ref{ref.birth, page->hash(), page->saved_where};
}

void PageImage::write(const Page& page, Place place, std::span<char> to) {
  const size_t end = page.layout().end;
  char* refs = to.data() + to.size() - page.ref_count() * sizeof(Ref);
  std::memcpy(to.data(), page.image(), end);
  std::fill(to.data() + end, refs, '\0');
  for (size_t i = 0; i < page.ref_count(); ++i) {
    const Ref child = saved_ref(page.ref(i));
    TIDEMARK_CHECK(child.where != 0);
    store_fixed(refs + i * sizeof(Ref), child);
  }
  store_fixed(to.data(), local_checksum({to.data(), to.size()}, place));
}

bool PageImage::check(const Page& page, const Ref& ref) {
  if (page.layout().checksum != local_checksum({page.image(), page.size()}, ref.place())) return false;
  if (page.layout().end < sizeof(Page::Layout) || page.used_bytes() > page.size()) return false;
  for (size_t i = 0; i < page.ref_count(); ++i) {
    if ((page.where(i) & Ref::kInMemory) != 0) return false;
  }
  return page.hash() == ref.hash;
}

}  // namespace tidemark
