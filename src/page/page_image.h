// A page outside memory. Its flat form has no gap, and has the length of each cell where the page has its
// end, so that changing one cell leaves the bytes of the others as they were.
#pragma once

#include <span>

#include "page/page.h"

namespace tidemark {

class PageImage {
 public:
  // Every page that `page` points to must have been saved, and none may be settling. The result is kSaved
  // bytes shorter than the page, at least.
  static void flatten(const Page& page, std::string& flat);
  // The same, with these in place of its own pointers.
  static void flatten(const Page& page, std::span<const Ref> children, std::string& flat);
  static constexpr size_t kSaved = 9;
  // Its level and counts, which the prefix follows.
  static constexpr size_t kFlatHeader = 7;

  // These fill the page, and return whether it is the one that `ref` names. If not, nothing may look at it.
  static bool from_flat(Bytes flat, const Ref& ref, Page& page);
  // Without that check, for a flat form that is known to be some page's. False if it does not fit.
  static bool unflatten(Bytes flat, Page& page);
  // The cells of a leaf's flat form, which may come from anyone, and which they view. False if it is
  // malformed or has a large value.
  static bool append_leaf_cells(Bytes flat, Cells& out);
  // From the image of a whole page, which is what 0.1.0 stored.
  static bool from_bare(Bytes image, const Ref& ref, Page& page);

 private:
  static void flatten_cells(const Page& page, std::string& flat);
  static bool matches(const Page& page, const Ref& ref);
};

// Losing a page above the lowest interior level would lose the places of thousands.
inline bool is_written_twice(const Page& page) { return page.is_interior() && page.level() >= 2; }

// The Ref by place of a page that has been written. A Ref that already has a place is returned as it is.
Ref saved_ref(const Ref& ref);

}  // namespace tidemark
