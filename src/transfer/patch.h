// A value encoded against its old bytes. Applying a bad patch throws Error(kCorrupt).
#pragma once

#include "transfer/fields.h"

namespace tidemark {

// For texts with the same punctuation: the new text, with a tilde for each field that is unchanged.
// Such a patch is still text of that shape, so it packs into columns as whole values do.
class FieldPatcher {
 public:
  // False if the texts differ in shape, or share too little.
  bool make(Bytes old_value, Bytes new_value, std::string& patch);
  std::string apply(Bytes old_value, Bytes patch);

 private:
  bool split_alike(Bytes first, Bytes second);

  Fields old_;
  Fields other_;
};

// For any bytes: see base/byte_patch.h. An empty patch, which 0.5.0 refuses, leaves the value as it is.
std::string patched_value(Bytes old_value, Bytes byte_patch);

}  // namespace tidemark
