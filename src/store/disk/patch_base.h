// What a page's successor builds on, if its patch takes the place of the page's newest one. Reading the
// successor then takes no more records than before.
#pragma once

#include "store/disk/page_file.h"
#include "store/disk/record.h"

namespace tidemark {

struct PatchBase {
  // Of the page at `where`. Nothing if a record is damaged, or needs a wait that the access forbids.
  static std::optional<PatchBase> of(PageFile& file, uint64_t where, Access access) {
    StoredRecord newest{.where = where};
    const bool patched = Ref{.where = where}.patch();
    if (patched && !file.records().read(newest, {access})) return std::nullopt;
    const Ref earlier{.where = patched ? earlier_record(newest.bytes) : where};
    if (file.is_rotten(where) || file.is_rotten(earlier.where)) return std::nullopt;
    return PatchBase{earlier, std::move(newest.bytes)};
  }

  // Turns a patch on the page into one on `record`. Nothing if that has more than `most_bytes`.
  [[nodiscard]] std::optional<std::string> adapt(std::string patch, size_t most_bytes) const {
    if (!replaced.empty()) return joined_patch_record(replaced, patch, most_bytes);
    return patch.size() <= most_bytes ? std::optional(std::move(patch)) : std::nullopt;
  }

  Ref record;
  std::string replaced;  // empty if the page has no patch
};

}  // namespace tidemark
