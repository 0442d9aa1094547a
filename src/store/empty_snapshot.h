// A tree with no keys, of no store, which needs no disk.
#pragma once

#include "store/disk/page_file.h"
#include "store/snapshot.h"

namespace tidemark {

class EmptySnapshot {
 public:
  explicit EmptySnapshot(Geometry geometry);

  [[nodiscard]] const Snapshot& get() const { return snapshot_; }

 private:
  const std::unique_ptr<File> no_file_;
  Health health_;
  PageFile pages_;
  const PageHandle leaf_;
  const Snapshot snapshot_;
};

}  // namespace tidemark
