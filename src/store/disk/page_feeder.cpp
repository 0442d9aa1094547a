#include "store/disk/page_feeder.h"

namespace tidemark {
namespace {

constexpr size_t kMostAnnounced = 16384;
constexpr size_t kMostRead = 512;
// The walk would reach these before they were ready, and read them a second time.
constexpr size_t kHeadStart = 4;

}  // namespace

void PageFeeder::forget_first() {
  numbers_.erase(slots_.front().ref.place());
  slots_.pop_front();
  ++first_;
}

void PageFeeder::announce(const Ref& ref) {
  const std::lock_guard lock(mutex_);
  if (slots_.size() == kMostAnnounced) forget_first();
  if (numbers_.try_emplace(ref.place(), first_ + slots_.size()).second) slots_.emplace_back(ref);
}

PageHandle PageFeeder::take(const Ref& ref) {
  std::unique_lock lock(mutex_);
  const auto found = numbers_.find(ref.place());
  if (found == numbers_.end()) return {};
  const uint64_t number = found->second;
  PageHandle page = std::move(slots_[number - first_].page);
  while (first_ <= number) forget_first();
  const bool running_low =
      next_to_read_ < first_ + std::min(kMostRead / 2, slots_.size()) && slots_.size() > 4 * kHeadStart;
  lock.unlock();
  if (running_low) reader_.request();
  return page && page->hash() == ref.hash ? page : PageHandle();
}

void PageFeeder::read() {
  std::unique_lock lock(mutex_);
  for (next_to_read_ = std::max(next_to_read_, first_ + kHeadStart);
       next_to_read_ < first_ + std::min(kMostRead, slots_.size());
       next_to_read_ = std::max(next_to_read_, first_ + kHeadStart)) {
    const uint64_t number = next_to_read_++;
    const Ref ref = slots_[number - first_].ref;
    lock.unlock();
    PageHandle page = file_.load(ref, Access::kOnce);
    lock.lock();
    if (number >= first_) slots_[number - first_].page = std::move(page);
  }
}

}  // namespace tidemark
