// Messages on a byte stream: each is its length as 32 bits, then its bytes.
#pragma once

#include <atomic>
#include <deque>

#include "fleet/network.h"

namespace tidemark {

// In a length: what follows is a Note.
constexpr uint32_t kIsNote = uint32_t{1} << 31;

class FrameWriter {
 public:
  [[nodiscard]] bool empty() const { return queue_.empty(); }
  // Whether its messages come to that many bytes.
  [[nodiscard]] bool holds(size_t bytes) const;
  void add(Message message) { queue_.push_back(std::move(message)); }
  // Takes out the messages of which no byte has been written.
  std::deque<Message> take_unbegun();
  // Appends the stream's next bytes to `out`, up to `limit` in all. Returns how many were of messages.
  size_t fill(std::string& out, size_t limit);

 private:
  std::deque<Message> queue_;
  size_t offset_ = 0;  // into the first message's frame
};

// The bytes of large messages that the readers of some links hold together.
using HeldBytes = std::shared_ptr<std::atomic<size_t>>;
constexpr size_t kMostHeldBytes = size_t{64} << 20;

class FrameReader {
 public:
  // Each large message then counts there, from its first byte until its last user drops it.
  void count_in(HeldBytes held) { held_ = std::move(held); }
  // Takes bytes from the front of `bytes` until they run out, or complete a message, which it returns.
  // Throws kCorrupt for a length past kMaxMessageBytes, or one that would pass kMostHeldBytes.
  Message take(Bytes& bytes);
  [[nodiscard]] bool took_note() const { return took_note_; }

 private:
  struct Incoming;

  HeldBytes held_;
  std::string length_;
  std::shared_ptr<Incoming> incoming_;
  bool took_note_ = false;
};

}  // namespace tidemark
