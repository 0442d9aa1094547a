#include "io/prefetcher.h"

#include <fcntl.h>

#include <utility>

namespace tidemark {
namespace {

constexpr size_t kMostWaiting = 16384;
// The kernel may cut a longer request short.
constexpr uint64_t kLongestJoin = 128 << 10;
// Looking again after a pause spares a busy caller from waking this thread for every page.
constexpr Duration kPause = std::chrono::microseconds(100);

}  // namespace

void Prefetcher::add(uint64_t offset, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (!waiting_.empty() && waiting_.back().offset + waiting_.back().size == offset &&
      waiting_.back().size + size <= kLongestJoin) {
    waiting_.back().size += size;
  } else if (waiting_.size() < kMostWaiting) {
    waiting_.push_back({offset, size});
  }
  if (!std::exchange(draining_, true)) executor_->post([this] { drain(); });
}

void Prefetcher::drain() {
  std::vector<Range> ranges;
  {
    const std::scoped_lock lock(mutex_);
    ranges.swap(waiting_);
    draining_ = !ranges.empty();
  }
  if (ranges.empty()) return;
  for (const auto& [offset, size] : ranges) {
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_WILLNEED);
  }
  executor_->post_after(kPause, [this] { drain(); });
}

}  // namespace tidemark
