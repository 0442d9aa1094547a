// The pages that one step has made, each by its level and key range. That is enough to build the step's tree
// on the one before, a page at a time and in any order: see listed_tree.h. It holds no place, so it stays
// true when stored pages move.
#pragma once

#include <functional>

#include "store/page_source.h"

namespace tidemark {

struct ListedPage {
  // A byte patch on the flat form of the leaf that began at `base_low` before the step.
  struct Patch {
    Bytes base_low;
    Bytes bytes;
  };

  unsigned level = 0;
  Bytes low;  // as in KeyRange
  Bytes high;
  Version birth = 0;
  Digest hash{};
  // An interior page needs none, since its children say what it holds. A leaf without one cannot be built.
  std::optional<Patch> patch{};
};

// The page's bytes last only for the call.
using ListedVisitor = std::function<void(const ListedPage&)>;

// Visits the interior pages and leaves that were born after `since`, in key order, children first.
void for_each_newer_page(const PageSource& pages, const Ref& root, Version since, const ListedVisitor& visit);

// Takes pages in that order, and so the root last.
class PageListWriter {
 public:
  // Of the step that leads to that version.
  explicit PageListWriter(Version target);
  void add(const ListedPage& page);
  [[nodiscard]] const std::string& bytes() const { return bytes_; }

 private:
  const Version target_;
  std::string bytes_;
  std::string last_low_;
};

// Throws Error(kCorrupt) if it is malformed. A patch's bytes lie in the list.
void read_page_list(Bytes list, const ListedVisitor& visit);

}  // namespace tidemark
