// What a receiver holds: for each key, a version at which it has that part of the tree. Floor 0 is nothing.
// A snapshot has floor 0, a delta has its base, and a repair has the base with 0 on the damaged ranges.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "page/cell.h"

namespace tidemark {

// Whether what dates from `version` is held where the floor is `floor`.
inline bool is_held(Version version, Version floor) { return floor != 0 && version <= floor; }

class UnchangedRanges;

class Floors {
 public:
  // Two for each damaged page and for each range of a slice, and one for each body that was broken off.
  static constexpr size_t kMostSpans = 16'384;

  explicit Floors(Version everywhere = 0) : spans_{{"", everywhere}} {}

  // The bounds must be those of pages that the receiver holds, such as a Damage's.
  void set(const KeyRange& range, Version floor);
  // The same in one pass, for ranges that ascend and do not overlap.
  void set_all(std::span<const KeyRange> ranges, Version floor);
  // If they end with floor 0, raises that wherever the receiver has an abandoned base unchanged. They can
  // then no longer be set, listed or encoded.
  void raise_over(std::shared_ptr<const UnchangedRanges> unchanged);

  [[nodiscard]] Version at(Bytes key) const;
  [[nodiscard]] Version lowest(Bytes low = {}, Bytes high = {}) const;
  // A page of that level and range is held if it was born by this version.
  [[nodiscard]] Version of_page(unsigned level, const KeyRange& range) const;
  [[nodiscard]] bool uniform() const { return spans_.size() == 1 && !unchanged_; }
  [[nodiscard]] std::vector<KeyRange> ranges_at(Version floor) const;
  // Whether they are nowhere above those, so that a body made with them serves that receiver too.
  [[nodiscard]] bool serve(const Floors& held) const;

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static Floors decode(ByteReader& reader);

  bool operator==(const Floors&) const = default;

 private:
  struct Span {
    std::string from;
    Version floor = 0;
    bool operator==(const Span&) const = default;
  };
  [[nodiscard]] size_t span_at(Bytes key) const;
  [[nodiscard]] Version lowest_span(Bytes low, Bytes high) const;
  [[nodiscard]] bool may_be_raised(Bytes key) const;

  std::vector<Span> spans_;  // ascending from the empty key; neighbours differ in floor
  std::shared_ptr<const UnchangedRanges> unchanged_;
};

}  // namespace tidemark
