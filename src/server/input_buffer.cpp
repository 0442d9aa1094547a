#include "server/input_buffer.h"

#include <algorithm>

namespace tidemark::server {

std::span<char> InputBuffer::space(size_t expected) {
  const size_t needed = std::max(expected, size() + 1);
  // Sliding no more bytes than were consumed keeps the copying linear.
  if (begin_ > 0 && (begin_ >= size() || expected > capacity_ - begin_) && needed <= capacity_) {
    std::memmove(data_.get(), data_.get() + begin_, size());
    end_ -= std::exchange(begin_, 0);
  }
  if (needed > capacity_ - begin_) {
    const size_t ample = std::max({needed + kAllowanceBytes, std::min(2 * size(), kMaxRequestBytes)});
    const size_t least = std::max({needed, size() + size() / 8, kAllowanceBytes});
    if (claim_.try_set(ample)) {
      move_to(ample);
    } else if (claim_.try_set(least)) {
      move_to(least);
    } else {
      return {};
    }
  }
  return {data_.get() + end_, capacity_ - end_};
}

void InputBuffer::assign(Bytes bytes) {
  if (bytes.size() > capacity_) {
    claim_.set(bytes.size());
    move_to(bytes.size());
  }
  bytes.copy(data_.get(), bytes.size());
  end_ = bytes.size();
}

void InputBuffer::consume(size_t bytes) {
  begin_ += bytes;
  if (empty()) begin_ = end_ = 0;
}

void InputBuffer::release() {
  data_.reset();
  capacity_ = begin_ = end_ = 0;
  claim_.set(0);
}

void InputBuffer::move_to(size_t capacity) {
  auto moved = std::make_unique_for_overwrite<char[]>(capacity);
  bytes().copy(moved.get(), size());
  data_ = std::move(moved);
  capacity_ = capacity;
  end_ -= std::exchange(begin_, 0);
}

}  // namespace tidemark::server
