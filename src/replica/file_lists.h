// What a backup or an archive's delta carries beside its tree. It is the rest of the file's header.
#pragma once

#include "history/key_list.h"

namespace tidemark {

struct FileLists {
  // In place of the revocations' format, so that a release that would lose the slices refuses the file.
  static constexpr char kWithSlices = 2;
  static constexpr char kInDoubt = 3;   // before the slices
  static constexpr char kWithKeys = 4;  // before all the rest

  std::string revocations;  // as Revocations::encode() gave them
  uint64_t slices = 0;      // so many records before the first chunk are each a SignedSlice
  uint64_t slices_digest = 0;
  bool in_doubt = false;  // the node that wrote it fed nobody
  KeyListPtr keys;

  [[nodiscard]] std::string encode() const {
    std::string out(keys ? 1 : 0, kWithKeys);
    if (keys) put_sized(out, keys->encode());
    if (in_doubt) out += kInDoubt;
    if (slices == 0) return out + revocations;
    out += kWithSlices;
    put_varint(out, slices);
    put_fixed(out, slices_digest);
    return out + revocations;
  }
  // Throws Error(kCorrupt).
  static FileLists decode(Bytes bytes) {
    if (!bytes.starts_with(kWithKeys)) return decode_after_keys(bytes);
    ByteReader reader(bytes.substr(1));
    KeyListPtr keys = KeyList::decode(reader.sized());
    FileLists lists = decode_after_keys(reader.rest());
    lists.keys = std::move(keys);
    return lists;
  }

 private:
  static FileLists decode_after_keys(Bytes bytes) {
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
