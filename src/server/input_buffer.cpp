#include "server/input_buffer.h"

#include <algorithm>
#include <tuple>

namespace tidemark::server {

std::span<char> InputBuffer::space(size_t expected) {
  const size_t needed = std::max(expected, size() + 1);
  // Sliding no more bytes than were consumed keeps the copying linear.
  if (begin_ > 0 && (begin_ >= size() || expected > capacity_ - begin_) && needed <= capacity_) slide();
  if (needed > capacity_ - begin_) {
    const size_t ample =
        std::max({needed + kAllowanceBytes, std::min(2 * size(), kMaxRequestBytes), size() + size() / 8});
    const size_t least = std::max({needed, size() + size() / 8, kAllowanceBytes});
    if (claim_.try_set(ample)) {
      grow_to(ample);
    } else if (claim_.try_set(least)) {
      grow_to(least);
    } else {
      return {};
    }
  }
  return {data_.get() + end_, capacity_ - end_};
}

void InputBuffer::assign(Bytes bytes) {
  if (bytes.size() > capacity_) {
    claim_.set(bytes.size());
    grow_to(bytes.size());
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

void InputBuffer::slide() {
  if (begin_ == 0) return;
  std::memmove(data_.get(), data_.get() + begin_, size());
  end_ -= std::exchange(begin_, 0);
}

// realloc moves a large block's pages, so the bytes are never held twice.
void InputBuffer::grow_to(size_t capacity) {
  slide();
  char* grown = static_cast<char*>(std::realloc(data_.get(), capacity));
  if (grown == nullptr) throw std::bad_alloc();
  std::ignore = data_.release();
  data_.reset(grown);
  capacity_ = capacity;
}

}  // namespace tidemark::server
