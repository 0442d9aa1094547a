// What a new store would take on its disk for the pages of one tree, found by compressing them as it would.
#pragma once

#include "store/disk/file_layout.h"
#include "store/disk/page_codec.h"

namespace tidemark {

class StoredSize {
 public:
  explicit StoredSize(Geometry geometry) : layout_(geometry), codec_(geometry) {}

  void add(const Page& page);
  // A little more than is likely.
  [[nodiscard]] uint64_t bytes() const;

 private:
  FileLayout layout_;
  PageCodec codec_;
  std::string flat_;
  uint64_t record_bytes_ = 0;
};

}  // namespace tidemark
