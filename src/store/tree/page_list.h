// The pages that one step has made, each by its level and key range. That is enough to build the step's tree
// on the one before, a page at a time and in any order: see listed_tree.h. It holds no place, so it stays
// true when stored pages move.
#pragma once

#include <functional>

#include "store/page_source.h"

namespace tidemark {

struct ListedPage {
  unsigned level = 0;
  Bytes low;  // as in KeyRange
  Bytes high;
  Version birth = 0;
  Digest hash{};
  // An interior page needs neither of these, since its children say what it holds. A leaf's content is a byte
  // patch on the flat form of the leaf that began at `base_low` before the step, or else its own flat form.
  std::optional<Bytes> base_low{};
  Bytes content{};
};

// Visits the interior pages and leaves that were born after `since`, in key order, children first. The page
// has no content, and its bounds last only for the call.
void for_each_newer_page(const PageSource& pages, const Ref& root, Version since,
                         const std::function<void(const ListedPage&, const Ref&)>& visit);

// Takes pages in that order, and so the root last.
class PageListWriter {
 public:
  // Of the step that leads to that version. It appends to `bytes`.
  PageListWriter(Version target, std::string& bytes);
  void add(const ListedPage& page);

 private:
  const Version target_;
  std::string& bytes_;
  std::string last_low_;
};

// Throws Error(kCorrupt) if it is malformed. A page's content lies in the list, and its bounds last only for
// the call.
void read_page_list(Bytes list, const std::function<void(const ListedPage&)>& visit);

}  // namespace tidemark
