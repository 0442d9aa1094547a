// The large values that a delta would send, and where in the receiver's base their forerunners can be.
#pragma once

#include "transfer/floors.h"
#include "transfer/held_tree.h"
#include "transfer/target_tree.h"

namespace tidemark {

struct ChangedValues {
  // Reads the changed pages above the leaves, and those leaves that have large values. Throws LocalDamage.
  static ChangedValues find(const TargetTree& target, const Floors& floors);
  // Calls `each` with the key and the value of the samples from `next` on that the target has, for some
  // megabytes. Returns whether those were the last. Throws LocalDamage.
  bool read_samples(const TargetTree& target, size_t& next,
                    const std::function<void(Bytes, Bytes)>& each) const;

  // Of values in the base, in search of their forerunners. The gaps may hold a mass of others.
  [[nodiscard]] uint64_t worth_reading() const { return 4 * bytes + (uint64_t{4} << 20); }

  uint64_t count = 0;
  uint64_t bytes = 0;
  uint64_t leaves = 0;               // that have changed, with or without them
  std::vector<std::string> samples;  // a few of their keys, evenly spaced by bytes
  // Key ranges as ValuePrinter takes them, of up to 8 MiB each. None has a large value that is unchanged.
  std::string own_keys;
  std::string gaps;  // in which a key may have been deleted
};

// Finds them a part at a time, in key order. Each part may read a newer version, so none need be kept.
class ValueFinder {
 public:
  // An estimate has no ranges, and reads fewer and fewer of the leaves as it goes on.
  enum class Aim : uint8_t { kRanges, kEstimate };
  // Gets each value that is found, and the bytes that it stands for.
  using Observer = std::function<void(const Cell&, uint64_t)>;

  ValueFinder(Floors floors, Aim aim, Observer observer = {});
  ~ValueFinder();

  // Reads about that many pages, and returns whether it is done. Throws LocalDamage.
  bool advance(const TargetTree& target, uint64_t pages = 1024);
  [[nodiscard]] bool done() const;
  [[nodiscard]] bool has_passed(Bytes key) const;
  [[nodiscard]] ChangedValues& found() const;

 private:
  class Walk;
  const std::unique_ptr<Walk> walk_;
};

// Makes the prints of a tree's large values in some key ranges.
class ValuePrinter {
 public:
  // It stops after `most_bytes` of values.
  ValuePrinter(TargetTree tree, std::string ranges, uint64_t most_bytes, unsigned least_grain);
  ValuePrinter(const ValuePrinter&) = delete;

  // Whole prints of about that many bytes, or fewer after some megabytes of reading. Throws LocalDamage, or
  // Error(kCorrupt) for malformed ranges.
  std::string next(size_t bytes);
  [[nodiscard]] bool done() const { return bytes_left_ == 0 || (!within_ && reader_.done()); }

 private:
  // Goes on by one value or one leaf, and returns the bytes that this read.
  uint64_t advance(std::string& out);

  const TargetTree tree_;
  const std::string ranges_;
  ByteReader reader_{ranges_};
  uint64_t bytes_left_;
  const unsigned least_grain_;
  std::optional<HeldTree> held_;
  KeyRange rest_;  // of the present range
  bool within_ = false;
};

}  // namespace tidemark
