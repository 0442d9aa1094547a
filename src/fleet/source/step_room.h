// Where all of a source's chains keep their steps: memory, and then a few files that are filled in turn and
// dropped oldest first. Nothing is synced, and nothing outlives the process. A follower has one too, for
// the steps that wait behind a long body.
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
  void read(const Extent& extent, std::move_only_function<void(std::vector<Message>)> done) const;
  // Whether write() may be given that much more. If not, the next fit_into() tries to make room for it.
  bool admits(uint64_t bytes);
  // Whether fit_into() has anything to do.
  [[nodiscard]] bool in_use() const { return !segments_.empty() || wanted_ > 0; }
  void fit_into(uint64_t budget);
  [[nodiscard]] uint64_t disk_bytes() const;

  // For the steps of all chains.
  static uint64_t memory_budget(const FleetTuning& tuning);
  // For each chain, as it comes and goes and as its steps do.
  void count(int chains, int64_t memory_bytes);
  // A chain that has more than this in memory should file its older steps, or drop them.
  [[nodiscard]] uint64_t memory_share() const;
  // If so, it must drop them now.
  [[nodiscard]] bool memory_spent() const { return memory_bytes_ > 2 * memory_budget(context_.tuning); }

 private:
  void drop(Segment& segment) const;

  const FleetContext& context_;
  std::deque<std::shared_ptr<Segment>> segments_;  // oldest first
  uint64_t budget_ = 0;
  uint64_t wanted_ = 0;
  Instant next_write_;  // after a failure
  uint64_t chains_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace tidemark
