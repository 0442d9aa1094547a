// What a backup or an archive's delta carries beside its tree. It is the rest of the file's header.
#pragma once

#include "base/bytes.h"

namespace tidemark {

struct FileLists {
  // In place of the revocations' format, so that a release that would lose the slices refuses the file.
  static constexpr char kWithSlices = 2;
  static constexpr char kInDoubt = 3;  // before all the rest

  std::string revocations;  // as Revocations::encode() gave them
  uint64_t slices = 0;      // so many records before the first chunk are each a SignedSlice
  uint64_t slices_digest = 0;
  bool in_doubt = false;  // the node that wrote it fed nobody

  [[nodiscard]] std::string encode() const {
    std::string out(in_doubt ? 1 : 0, kInDoubt);
    if (slices == 0) return out + revocations;
    out += kWithSlices;
    put_varint(out, slices);
    put_fixed(out, slices_digest);
    return out + revocations;
  }
  // Throws Error(kCorrupt).
  static FileLists decode(Bytes bytes) {
    const bool in_doubt = bytes.starts_with(kInDoubt);
    if (in_doubt) bytes.remove_prefix(1);
    if (!bytes.starts_with(kWithSlices)) return {.revocations = std::string(bytes), .in_doubt = in_doubt};
    ByteReader reader(bytes.substr(1));
    FileLists lists{
        .slices = reader.varint(), .slices_digest = reader.fixed<uint64_t>(), .in_doubt = in_doubt};
    lists.revocations = reader.rest();
    return lists;
  }
};

}  // namespace tidemark
