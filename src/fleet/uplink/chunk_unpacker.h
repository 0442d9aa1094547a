// Packed chunks on their way from a link to the follower's engine: unpacked ahead, and handed over
// in order, with a bounded number of unpacked bytes waiting. Steps that queue behind a long body count as
// such, and those beyond the bound wait in a file, so that the link does not.
#pragma once

#include <deque>
#include <functional>

#include "fleet/source/step_room.h"
#include "fleet/uplink/inbox.h"

namespace tidemark {

class ChunkUnpacker {
 public:
  struct Arrival {
    OfferPtr offer;
    uint64_t index = 0;
    Inbox::ChunkPtr chunk;
    uint64_t mark = 0;                       // the caller's, given back with the outcome
    std::vector<std::string> step;           // in place of `chunk`: a live step, which the engine unpacks
    bool shows_base = false;                 // as in PackedStep
    std::optional<SignedPatches> patches{};  // likewise
    std::vector<Message> frames{};  // in place of `step` and `patches`: the same, if they may wait in a file
  };

  // `set_aside` is told, in order, the marks of the frames that are in the file or within the bound.
  ChunkUnpacker(const FleetContext& context, Follower& follower,
                std::function<void(Outcome, uint64_t mark)> finished,
                std::function<void(uint64_t)> set_aside = {});

  void add(Arrival arrival);
  void limit_file(uint64_t bytes) { most_file_bytes_ = bytes; }
  [[nodiscard]] bool frames_wait() const { return !queue_.empty() && queue_.back()->frame_bytes > 0; }
  // Drops what has not been handed over, and the outcomes of what has.
  void clear();
  [[nodiscard]] bool idle() const { return queue_.empty() && handed_over_ == 0; }
  void when_idle(Task task);
  // How many chunks could not be unpacked, and so never reached the engine.
  [[nodiscard]] uint64_t garbled() const { return garbled_; }

 private:
  struct Item {
    Arrival arrival;
    bool unpacked = false;
    ArrivedChunk chunk;
    std::optional<Error> error;
    size_t frame_bytes = 0;
    size_t raw_bytes = 0;  // its part of raw_bytes_
    std::optional<StepRoom::Extent> filed;
  };

  void advance();
  void unpack_item(const std::shared_ptr<Item>& item);
  void fetch_frames(const std::shared_ptr<Item>& item);
  void set_frames_aside();
  void file_frames(const std::shared_ptr<Item>& item);
  void hand_over(Item& item);

  const FleetContext& context_;
  Follower& follower_;
  const std::function<void(Outcome, uint64_t)> finished_;
  const std::function<void(uint64_t)> set_aside_;
  StepRoom file_{context_};
  uint64_t most_file_bytes_ = 0;
  bool filing_ = false;
  std::deque<std::shared_ptr<Item>> queue_;
  size_t started_ = 0;  // of the queue's first items
  size_t aside_ = 0;    // likewise
  size_t unpacking_ = 0;
  size_t handed_over_ = 0;
  size_t raw_bytes_ = 0;
  uint64_t generation_ = 0;
  uint64_t garbled_ = 0;
  std::vector<Task> waiting_;
};

}  // namespace tidemark
