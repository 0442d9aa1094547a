// Checks a whole tree against its hashes and against the rules of docs/format.md.
#pragma once

#include "store/disk/page_file.h"
#include "store/store.h"

namespace tidemark {

struct TreeCensus {
  VerifyReport report;
  PlaceSet places;
  uint64_t unsaved_pages = 0;
  bool complete = true;  // no damage hid any page
};

TreeCensus verify_tree(PageFile& file, const Snapshot& snapshot,
                       const std::function<void(uint64_t)>& progress);

}  // namespace tidemark
