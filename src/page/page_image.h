// A page as it lies in the data file.
#pragma once

#include <span>

#include "page/page.h"

namespace tidemark {

class PageImage {
 public:
  // Every page that `page` points to must have been saved.
  static void write(const Page& page, Place place, std::span<char> to);

  // Where to read an image into, before check().
  static std::span<char> buffer(Page& page) { return {page.image(), page.size()}; }
  // Whether the bytes read are the page that `ref` names. Nothing else may look at them before.
  static bool check(const Page& page, const Ref& ref);
};

// The Ref by place of a page that has been written. A Ref that already has a place is returned as it is.
Ref saved_ref(const Ref& ref);

}  // namespace tidemark
