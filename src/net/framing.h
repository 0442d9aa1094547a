// Messages on a byte stream: each is its length as 32 bits, then its bytes.
#pragma once

#include <deque>

#include "fleet/network.h"

namespace tidemark {

class FrameWriter {
 public:
  void add(Message message) { queue_.push_back(std::move(message)); }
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

 private:
  std::string length_;
  std::string message_;
};

}  // namespace tidemark
