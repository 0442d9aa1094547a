#include "io/prefetcher.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

constexpr size_t kMostWaiting = 16384;
// The kernel may cut a longer request short.
constexpr uint64_t kLongestJoin = 128 << 10;
// A cheap disk moves more than this in the time of one operation.
constexpr uint64_t kLongestGap = 32 << 10;
// Looking again after a pause spares a busy caller from waking this thread for every page, and lets
// neighbours gather.
constexpr Duration kPause = std::chrono::microseconds(200);

}  // namespace

void Prefetcher::add(uint64_t offset, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.size() < kMostWaiting) waiting_.push_back({offset, size});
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
  std::ranges::sort(ranges, {}, &Range::offset);
  for (auto next = ranges.begin(); next != ranges.end();) {
    const uint64_t start = next->offset;
    uint64_t end = start + next->size;
    while (++next != ranges.end() && next->offset <= end + kLongestGap &&
           next->offset + next->size <= start + kLongestJoin)
      end = std::max(end, next->offset + next->size);
    ::posix_fadvise(descriptor_, static_cast<off_t>(start), static_cast<off_t>(end - start),
                    POSIX_FADV_WILLNEED);
  }
  executor_->post_after(kPause, [this] { drain(); });
}

}  // namespace tidemark
