// Messages on a byte stream: each is its length as 32 bits, then its bytes.
#pragma once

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

class FrameReader {
 public:
  // Takes bytes from the front of `bytes` until they run out, or complete a message, which it returns.
  // Throws kCorrupt for a length past kMaxMessageBytes.
  Message take(Bytes& bytes);
  [[nodiscard]] bool took_note() const { return took_note_; }

 private:
  std::string length_;
  std::string message_;
  bool took_note_ = false;
};

}  // namespace tidemark
