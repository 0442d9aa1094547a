// Which segments of the data file are free. One is taken by a writer, settled when a header has all of its
// pages, retired when no header needs it, and released when no snapshot does. Thread-safe.
#pragma once

#include <functional>
#include <map>

#include "io/disk.h"
#include "store/disk/health.h"
#include "store/disk/segment_set.h"
#include "store/generation.h"

namespace tidemark {

struct RetiredSegment {
  Segment segment;
  Generation made;  // no earlier snapshot can reach it
};

class FreeSpace {
 public:
  // `forget` is told of each segment as it is released.
  FreeSpace(File& file, Health& health, FileLayout layout, const SegmentSet& used,
            std::function<void(Segment)> forget);

  // The lowest free segment, for pages that no generation before `made` has.
  Segment take(Generation made);
  void set_made(Segment segment, Generation made);
  void take_all(const SegmentSet& segments);
  void settle(const SegmentSet& segments);
  // Retires every segment that is settled and not needed.
  std::vector<RetiredSegment> retire_all_but(const SegmentSet& needed);
  void release(Segment segment);
  // Gives some free space back to the file system if there is much more than `spare` segments of it.
  // Nothing may be taken meanwhile. Returns whether another call would give more.
  bool shrink(uint64_t spare);
  // Gives the other blocks of a segment back to the file system. Nothing more may be written to it.
  void keep_only(Segment segment, const SegmentSet& blocks);
  // Within one segment.
  void note_written(Extent written);

  [[nodiscard]] bool may_hold(Segment segment) const;
  // Those that are taken, and not yet retired.
  [[nodiscard]] SegmentSet taken() const;
  [[nodiscard]] SegmentSet settled() const;
  [[nodiscard]] SegmentSet retired() const;
  // What free segments are known to occupy of the disk. One may be partly written, or a hole.
  [[nodiscard]] uint64_t spare_bytes() const;
  // What each retired segment occupies of the disk. It asks the file about those that an earlier run wrote.
  [[nodiscard]] std::map<Segment, uint64_t> measure_retired();
  [[nodiscard]] uint64_t file_bytes() const { return file_bytes_; }

 private:
  // With the lock. Returns what was known before.
  uint64_t set_occupied(Segment segment, uint64_t bytes);
  [[nodiscard]] uint64_t occupied(Segment segment) const;

  File& file_;
  Health& health_;
  FileLayout layout_;
  std::function<void(Segment)> forget_;
  std::atomic<uint64_t> file_bytes_;

  std::mutex shrink_mutex_;  // first; no segment may be taken while it is being given back
  mutable std::mutex mutex_;
  SegmentSet busy_;  // all that are not free
  SegmentSet unsettled_;
  SegmentSet retired_;
  SegmentSet spare_;
  SegmentSet unreturnable_;  // spare ones that the file system would not take
  std::vector<uint32_t> occupied_;
  uint64_t spare_bytes_ = 0;
  std::vector<Generation> made_;
};

}  // namespace tidemark
