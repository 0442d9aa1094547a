// A few files for steps, which are filled in turn and dropped oldest first. Nothing is synced, and nothing
// outlives the process. A source's chains share one, and its kept patches have another.
#pragma once

#include <deque>

#include "fleet/context.h"
#include "fleet/source/spool_file.h"

namespace tidemark {

class StepRoom {
  struct Segment {
    std::shared_ptr<SpoolFile> file;  // null once it is dropped
    uint64_t bytes = 0;
  };

 public:
  // Bytes in a file, which goes when nothing points into it.
  struct Extent {
    std::shared_ptr<const Segment> segment;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint32_t checksum = 0;

    [[nodiscard]] bool dropped() const { return !segment->file; }
  };

  explicit StepRoom(const FleetContext& context) : context_(context) {}

  // Each calls `done` later, on the loop: with nothing if the disk fails.
  void write(std::vector<Message> frames, std::move_only_function<void(std::optional<Extent>)> done);
  void write_bytes(std::string joined, std::move_only_function<void(std::optional<Extent>)> done);
  void read(const Extent& extent, std::move_only_function<void(std::vector<Message>)> done) const;
  // Whether write() may be given that much more. If not, the next fit_into() tries to make room for it.
  bool admits(uint64_t bytes);
  // Whether fit_into() has anything to do.
  [[nodiscard]] bool in_use() const { return !segments_.empty() || wanted_ > 0; }
  void fit_into(uint64_t budget);
  [[nodiscard]] uint64_t disk_bytes() const;

 private:
  void drop(Segment& segment) const;

  const FleetContext& context_;
  std::deque<std::shared_ptr<Segment>> segments_;  // oldest first
  uint64_t budget_ = 0;
  uint64_t wanted_ = 0;
  Instant next_write_;  // after a failure
};

}  // namespace tidemark
