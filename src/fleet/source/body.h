// One catch-up delta, repair or snapshot at its source. It is encoded at the speed of the processor and
// spooled to a file, so that its target is let go long before a slow link has carried it.
//
// When spool space is short the body is "cramped": it drops the chunks that every seat has passed, and stays
// only a window ahead of the slowest. Its target is then held for as long as the link takes.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>

#include "fleet/context.h"
#include "transfer/encoder.h"

namespace tidemark {

// What all of a node's bodies share.
struct SpoolSpace {
  uint64_t budget = 0;
  uint64_t bytes = 0;
  uint64_t memory_bytes = 0;  // the part of `bytes` that is in no file
  bool yielding = false;      // a relay needs its processor for live steps: one chunk a tick

  [[nodiscard]] bool spent() const { return bytes >= budget; }
};

class Body : public std::enable_shared_from_this<Body> {
 public:
  struct Part {
    uint64_t size = 0;
    uint64_t bytes_before = 0;  // in the body
    uint32_t permille = 0;
    bool last = false;
    Message memory;  // if null, it is in the file at...
    uint64_t offset = 0;
  };

  // One follower's claim on the chunks from `needed` on. It outlives the link, so that the follower can
  // resume.
  struct Seat {
    uint64_t follower = 0;
    uint64_t needed = 0;
    uint64_t bytes_applied = 0;
    Instant taken;
    std::optional<Instant> left;
    bool evicted = false;
  };
  using SeatPtr = std::shared_ptr<Seat>;

  // `changed` is called when there is another chunk, or the body has failed.
  Body(const FleetContext& context, SpoolSpace& space, const Path& spool_directory, const SealedPtr& target,
       Floors floors, std::function<void()> changed);
  Body(const Body&) = delete;
  ~Body();
  // Throws kNoSpace if the target cannot be held. `brief` is as in Replica::hold.
  void start(Effort effort, bool brief);

  [[nodiscard]] uint64_t id() const { return id_; }
  [[nodiscard]] const Position& target() const { return target_; }
  [[nodiscard]] const Floors& floors() const { return floors_; }
  [[nodiscard]] Instant started() const { return started_; }
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] bool encoding() const { return !failed_ && !complete_; }
  [[nodiscard]] uint64_t total_bytes() const { return complete_ ? ready_bytes_ : 0; }
  [[nodiscard]] bool can_start_at(uint64_t chunk) const;
  // Since when it has had no seat, if it has none.
  [[nodiscard]] std::optional<Instant> unused_since() const;

  // Null until that chunk is ready.
  [[nodiscard]] const Part* part(uint64_t chunk) const;
  // Throws Error if the spool cannot be read.
  std::string read(const Part& part, uint64_t from, size_t size);
  // Says that a link is idle for want of chunks, so that packing should take less time.
  void hurry() { hurried_ = true; }

  SeatPtr take_seat(uint64_t follower, uint64_t first_chunk);
  // The seat's follower has applied the chunks up to and including this one.
  void pass(const SeatPtr& seat, uint64_t chunk);
  void forget_absent(uint64_t follower);
  // Ends the seats that have been away too long, and those that are too slow if others are `waiting`.
  void evict_seats(bool waiting);

  void advance(bool tick = false);
  void abandon(std::string_view why);

 private:
  class SpoolFile;

  [[nodiscard]] bool cramped() const { return space_.spent() || disk_full_; }
  [[nodiscard]] bool stalled() const;
  void drop_passed_parts();
  void drop_first_part();
  void drop_spool();
  void pack_chunk(Chunk chunk, uint32_t permille);
  void store_part(uint64_t chunk, Part part);

  const FleetContext& context_;
  SpoolSpace& space_;
  const uint64_t id_;
  const Position target_;
  const Floors floors_;
  const Instant started_;
  const std::function<void()> changed_;
  std::shared_ptr<Encoder> encoder_;
  std::shared_ptr<void> hold_;
  std::shared_ptr<SpoolFile> file_;

  std::deque<Part> parts_;              // in order, from chunk first_
  std::map<uint64_t, Part> unordered_;  // packed before an earlier one
  uint64_t first_ = 0;
  uint64_t encoded_ = 0;  // chunks
  uint64_t ready_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  Effort effort_ = Effort::kNormal;
  bool walking_ = false;
  bool hurried_ = false;
  bool disk_full_ = false;
  bool complete_ = false;
  bool failed_ = false;
  std::list<SeatPtr> seats_;
  Instant last_seated_;
};

}  // namespace tidemark
