// A number for each segment that is new whenever the segment is filled again. The checksums of its records
// cover it, so after a lost write the record that lay there before cannot pass for the new one. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "store/disk/segment_use.h"

namespace tidemark {

class SegmentSalts {
 public:
  // `first` should be random, since a crash forgets the salts that were given out last.
  explicit SegmentSalts(Salt first) : next_(first) {}

  [[nodiscard]] Salt of(Segment segment) const;
  void renew(Segment segment);
  // A use carries the salts of its segments to the disk and back.
  void add_to(SegmentUse& use) const;
  void learn(const SegmentUse& use);

 private:
  using Table = std::vector<std::atomic<Salt>>;

  void set(Segment segment, Salt salt);

  // Every read of the file needs a salt, and takes no lock for it. So a table that is outgrown stays.
  std::deque<Table> tables_ = std::deque<Table>(1);
  std::atomic<const Table*> newest_ = &tables_.back();
  std::mutex mutex_;
  Salt next_;
};

}  // namespace tidemark
