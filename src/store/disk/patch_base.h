// What a page's successor builds on, if its patch takes the place of the page's newest one, or of all a
// leaf's. Reading the successor then takes no more records than before.
#pragma once

#include "store/disk/page_file.h"
#include "store/disk/record.h"

namespace tidemark {

// Of its whole record, the most that the patches of a leaf should come to.
constexpr size_t kLeafPatchPercent = 60;

// With this patch on top of the one at `below`. It is 0 if a place cannot say so.
inline unsigned height_with(uint64_t below, Bytes byte_patch) {
  const unsigned height = std::max(FileLayout::stack_height(below), 1U) + 1;
  const bool fits = height <= FileLayout::kHighestStack &&
                    kPatchHeaderBytes + byte_patch.size() <= FileLayout::kLargestStacked;
  return Ref{.where = below}.patch() && fits ? height : 0;
}

struct PatchBase {
  // Of the page at `where`. Nothing if a record is damaged, or needs a wait that the access forbids.
  static std::optional<PatchBase> of(PageFile& file, uint64_t where, Access access) {
    PatchBase base{{.where = where}};
    for (size_t left = base.record.childless() ? RecordFile::kLongestChain : 1;
         left > 0 && base.record.patch(); --left) {
      StoredRecord patch{.where = base.record.where};
      if (file.is_rotten(patch.where) || !file.records().read(patch, {access})) return std::nullopt;
      base.record.where = earlier_record(patch.bytes);
      base.replaced =
          base.replaced.empty() ? std::move(patch.bytes) : joined_patch_record(patch.bytes, base.replaced);
    }
    return file.is_rotten(base.record.where) ? std::nullopt : std::optional(std::move(base));
  }

  // Turns a patch on the page into one on `record`. Nothing if that has more than `most_bytes`.
  [[nodiscard]] std::optional<std::string> adapt(std::string patch, size_t most_bytes) const {
    if (!replaced.empty()) patch = joined_patch_record(replaced, patch);
    return patch.size() <= most_bytes ? std::optional(std::move(patch)) : std::nullopt;
  }

  Ref record;
  std::string replaced;  // empty if the page has no patch
};

}  // namespace tidemark
