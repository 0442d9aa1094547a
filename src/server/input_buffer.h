// The bytes that a connection has received and not yet handled. Its memory is claimed before it is taken.
#pragma once

#include <cstdlib>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "server/budget.h"

namespace tidemark::server {

class InputBuffer {
 public:
  explicit InputBuffer(Budget& budget) : claim_(budget) {}

  [[nodiscard]] Bytes bytes() const { return {data_.get() + begin_, size()}; }
  [[nodiscard]] size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool empty() const { return begin_ == end_; }
  [[nodiscard]] size_t capacity() const { return capacity_; }

  // Space for at least one more byte, and for `expected` bytes in all. Empty if the budget has no room.
  std::span<char> space(size_t expected);
  void filled(size_t bytes) { end_ += bytes; }
  // Fills an empty buffer with bytes that have been read already, even if that overdraws the budget.
  void assign(Bytes bytes);
  void consume(size_t bytes);
  // Drops the bytes and the memory.
  void release();
  [[nodiscard]] Error refusal() const { return claim_.refusal(); }

 private:
  struct Free {
    void operator()(char* data) const { std::free(data); }
  };

  void slide();
  void grow_to(size_t capacity);

  Claim claim_;
  std::unique_ptr<char, Free> data_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace tidemark::server
