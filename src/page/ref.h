#pragma once

#include <cstdint>

#include "base/hash.h"

namespace tidemark {

using Version = uint64_t;
using Place = uint64_t;  // of a stored page in this node's data file: see store/disk/file_layout.h

constexpr Version kVersionLimit = Version{1} << 53;

class Page;

// A pointer to a page. Its birth and hash are the same on every node; `where` is this node's own.
// A Ref to a saved page can be stored as its bytes.
struct Ref {
  static constexpr uint64_t kInMemory = uint64_t{1} << 63;
  static constexpr uint64_t kTwin = uint64_t{1} << 62;       // written again just after
  static constexpr uint64_t kChildless = uint64_t{1} << 61;  // can be dropped without being read
  static constexpr uint64_t kRecord = uint64_t{1} << 60;     // not a bare page, as 0.1.0 stored them
  static constexpr uint64_t kPatch = uint64_t{1} << 59;      // its record builds on another

  Version birth = 0;
  Digest hash{};  // unset while the page is in memory only: use hash_of()
  uint64_t where = 0;

  static Ref to_unsaved(const Page* page, Version birth) {
    return {birth, {}, reinterpret_cast<uint64_t>(page) | kInMemory};
  }
  // See page/pending_leaf.h.
  static Ref to_pending(const Page* leaf, Version birth) {
    return {birth, {}, to_unsaved(leaf, birth).where | kChildless};
  }
  // The page, if it is held by pointer instead of by place.
  [[nodiscard]] const Page* unsaved() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): one word, so that it can be swapped atomically
    return (where & kInMemory) != 0 ? reinterpret_cast<const Page*>(place()) : nullptr;
  }
  [[nodiscard]] Place place() const { return where & (kChildless - 1); }
  [[nodiscard]] unsigned copies() const { return (where & kTwin) != 0 ? 2 : 1; }
  [[nodiscard]] bool childless() const { return (where & kChildless) != 0; }
  [[nodiscard]] bool bare() const { return (where & kRecord) == 0; }
  [[nodiscard]] bool patch() const { return (where & (kRecord | kPatch)) == (kRecord | kPatch); }
};

// Hashes an unsaved page, and those below it, on first use. Thread-safe.
Digest hash_of(const Ref& ref);

}  // namespace tidemark
