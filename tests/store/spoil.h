// The one place where tests know where a store keeps a page or a log record.
#pragma once

#include <gtest/gtest.h>

#include "store/store.h"
#include "support/page_offset.h"
#include "support/sim_disk.h"

namespace tidemark {

// The stored page on the path to `key`, that many levels above its leaf. The snapshot's must be saved.
inline Ref page_of(const Snapshot& snapshot, Bytes key, unsigned level = 0) {
  Ref ref = snapshot.root();
  for (PageHandle page; (page = snapshot.pages().load(ref, Access::kKeep))->level() > level;)
    ref = page->ref(page->child_for(key));
  return ref;
}

// Spoils every stored copy of that page. It stays sound in the store's cache.
inline void spoil_page(SimDisk& disk, const Path& directory, const Snapshot& snapshot, Bytes key,
                       unsigned level = 0) {
  const Ref ref = page_of(snapshot, key, level);
  ASSERT_EQ(ref.unsaved(), nullptr);
  for (unsigned copy = 0; copy < ref.copies(); ++copy)
    disk.rot(directory / "data", byte_of(ref, snapshot.pages().geometry(), copy));
}

// The file of the log that holds these bytes, and where.
inline std::pair<Path, uint64_t> find_in_log(SimDisk& disk, const Path& directory, Bytes bytes) {
  for (const Path& file : disk.files(directory)) {
    const size_t at = file.stem() == "log" ? read_file(disk, file).find(bytes) : std::string::npos;
    if (at != std::string::npos) return {file, at};
  }
  throw std::logic_error("the log does not hold those bytes");
}

}  // namespace tidemark
