// Packed chunks on their way from a link to the follower's engine: unpacked ahead, and handed over
// in order, with a bounded number of unpacked bytes waiting.
#pragma once

#include <deque>
#include <functional>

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
  };

  ChunkUnpacker(const FleetContext& context, Follower& follower,
                std::function<void(Outcome, uint64_t mark)> finished);

  void add(Arrival arrival);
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
    size_t raw_bytes = 0;  // its part of raw_bytes_
  };

  void advance();
  void unpack_item(const std::shared_ptr<Item>& item);
  void hand_over(Item& item);

  const FleetContext& context_;
  Follower& follower_;
  const std::function<void(Outcome, uint64_t)> finished_;
  std::deque<std::shared_ptr<Item>> queue_;
  size_t started_ = 0;  // of the queue's first items
  size_t unpacking_ = 0;
  size_t handed_over_ = 0;
  size_t raw_bytes_ = 0;
  uint64_t generation_ = 0;
  uint64_t garbled_ = 0;
  std::vector<Task> waiting_;
};

}  // namespace tidemark
