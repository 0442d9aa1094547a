// When the follower of a slice gained each of its ranges, or a version after that.
#pragma once

#include "history/slice.h"
#include "page/ref.h"

namespace tidemark {

class AddedRanges {
 public:
  void note_change(const Slice& before, const Slice& after, Version version);
  void note_all(Version version) { added_ = {{version, KeyRange()}}; }
  // The latest version that brought any part of it, or 0.
  [[nodiscard]] Version latest_in(const KeyRange& range) const;

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static AddedRanges decode(ByteReader& reader);

 private:
  std::vector<std::pair<Version, KeyRange>> added_;  // oldest first
};

}  // namespace tidemark
