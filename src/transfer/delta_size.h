// How large a delta would be, without encoding it.
#pragma once

#include <map>
#include <optional>

#include "transfer/changed_values.h"

namespace tidemark {

// About how many of the tree's pages were born after `floor`, those of large values aside. It looks at a few
// hundred interior pages, and only at those in memory, so it never waits. Nothing if too few are.
std::optional<uint64_t> estimate_delta_pages(const Snapshot& target, Version floor);

struct DeltaSize {
  uint64_t pages = 0;        // as above
  uint64_t value_pages = 0;  // of large values
  uint64_t bytes = 0;        // packed
  uint64_t value_bytes = 0;  // the part of those that large values take
  // That a receiver's disk needs for it, on the low side: a leaf that may be stored as a patch counts as
  // none.
  uint64_t stored_bytes = 0;
};

// Estimates the large values as ValueFinder does. Then it reads about a thousand of the other pages, and
// packs what has changed in them.
class DeltaSurvey {
 public:
  explicit DeltaSurvey(const Floors& floors)
      : floor_(floors.lowest()), values_(floors, ValueFinder::Aim::kEstimate) {}

  // Does a part, as in ValueFinder, and returns whether it is done. Throws Error.
  bool advance(const TargetTree& target);
  [[nodiscard]] const ValueFinder& values() const { return values_; }
  [[nodiscard]] const DeltaSize& size() const { return size_; }

 private:
  const Version floor_;
  ValueFinder values_;
  DeltaSize size_;
  size_t next_sample_ = 0;
};

// All of that at once.
DeltaSize estimate_delta(const TargetTree& target, Version floor);

// Which versions the bytes of a delta come from, and so how much of it a later base has no use for.
class DeltaProfile {
 public:
  // Reads about two thousand pages. Throws Error.
  DeltaProfile(const TargetTree& target, Version floor);

  // About the packed size of the delta from there, for any base from the floor on.
  [[nodiscard]] double bytes_after(Version base) const;

 private:
  std::map<Version, double> bytes_from_;
};

}  // namespace tidemark
