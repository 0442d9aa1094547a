// An unsaved leaf that is held as its hash and a byte patch on the flat form of an earlier one. It lies in a
// small frame, and looks like a leaf with no cells to whatever only walks, hashes or frees a tree.
#pragma once

#include "page/page.h"

namespace tidemark {

struct PendingLeaf {
  // The patch builds on the stored leaf at `stored`, unless on a pending one that a checkpoint was saving.
  uint64_t stored = 0;
  const Page* earlier = nullptr;
  // The leaf itself, from which it gets its hash. Its draft holds that, and unsets this before it ends.
  const Page* built = nullptr;
  Version busy_since = 0;  // for the cache: its last few changes came after this
  uint32_t patch_size = 0;
  bool blind = false;  // its last change read no record
  mutable bool holds_earlier = false;

  static size_t most_patch_bytes(size_t page_size) { return page_size - kStart - sizeof(PendingLeaf); }
  static size_t image_bytes(Bytes patch) { return kStart + sizeof(PendingLeaf) + patch.size(); }
  // In a frame that has just been taken. Without `built`, it takes the hash.
  static Page* make(Page* page, PendingLeaf fields, Bytes patch, const Digest& hash = {});
  static PendingLeaf& of(const Page& page) { return *reinterpret_cast<PendingLeaf*>(page.image() + kStart); }
  // Once it has its hash. Gives that to the built leaf, and forgets it.
  static void part_from_built(const Page& page);

  [[nodiscard]] Bytes patch() const { return {reinterpret_cast<const char*>(this + 1), patch_size}; }
  // The earlier leaf, if it holds one. The caller then does.
  [[nodiscard]] const Page* give_up_earlier() const {
    return std::exchange(holds_earlier, false) ? earlier : nullptr;
  }

 private:
  static constexpr size_t kStart = 16;
};

}  // namespace tidemark
