// The process's page memory. Pages are made on one thread and freed on another, which makes malloc's
// per-thread arenas each grow to their own peak; one pool grows only to the peak of the sum.
#pragma once

#include "page/page.h"
#include "page/slabs.h"

namespace tidemark {

class PagePool {
 public:
#ifdef __SANITIZE_ADDRESS__
  static constexpr bool kPooled = false;  // so that a page used after it was freed is caught
#else
  static constexpr bool kPooled = true;
#endif

  // A page with one holder and an undefined image.
  static Page* take(uint32_t page_size);
  static void give_back(const Page* page);
  // Makes a page that only the caller holds as if it had just been taken.
  static Page* renew(Page* page) {
    const uint32_t size = page->size_;
    page->~Page();
    return new (page) Page(size);
  }
  // Has the system back this many bytes of free frames with memory, which the next few trims then leave.
  static void keep_ready(uint32_t page_size, uint64_t bytes);
  // As Slabs::trim, for every size of page.
  static void trim(unsigned idle_trims = Slabs::kIdleTrims);
  static Slabs::Surplus surplus(uint32_t page_size);
  // Puts a copy from an older slab in the place of a page that lies in one of those, unless it is pending
  // or has another holder. Nobody may share the handle meanwhile.
  static void move_out(const Slabs::Surplus& surplus, PageHandle& page);
  // Of the images of the pages in use, and of a few that each thread has ready.
  static uint64_t live_bytes();
};

}  // namespace tidemark
