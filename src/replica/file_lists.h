// What a backup or an archive's delta carries beside its tree. It is the rest of the file's header.
#pragma once

#include "base/bytes.h"

namespace tidemark {

struct FileLists {
  // In place of the revocations' format, so that a release that would lose the slices refuses the file.
  static constexpr char kWithSlices = 2;

  std::string revocations;  // as Revocations::encode() gave them
  uint64_t slices = 0;      // so many records before the first chunk are each a SignedSlice
  uint64_t slices_digest = 0;

  [[nodiscard]] std::string encode() const {
    if (slices == 0) return revocations;
    std::string out(1, kWithSlices);
    put_varint(out, slices);
    put_fixed(out, slices_digest);
    return out + revocations;
  }
  // Throws Error(kCorrupt).
  static FileLists decode(Bytes bytes) {
    if (!bytes.starts_with(kWithSlices)) return {std::string(bytes)};
    ByteReader reader(bytes.substr(1));
    FileLists lists{.slices = reader.varint(), .slices_digest = reader.fixed<uint64_t>()};
    lists.revocations = reader.rest();
    return lists;
  }
};

}  // namespace tidemark
