#include "io/prefetcher.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>
#include <utility>

namespace tidemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr size_t kMostWaiting = 16384;
// The kernel may cut a longer request short.
constexpr uint64_t kLongestJoin = 128 << 10;
// Looking again after a pause spares a busy caller from waking this thread for every page, and lets
// neighbours gather.
constexpr Duration kPause = std::chrono::microseconds(200);
constexpr Duration kPauseForTurns = std::chrono::milliseconds(1);

// With fewer, a walk overtakes its own hints and then waits for each record: journal/a-depots-return.md.
constexpr size_t kMostUnderWay = 64;
// Once others have had to wait. It is 5 ms of a cheap disk's time.
constexpr size_t kMostUnderWayAtAPace = 16;
// A read that is not in memory by then has failed, or has been evicted again.
constexpr Duration kLongestRead = std::chrono::milliseconds(120);

// What this thread has asked of devices, which leaves out what the system had in memory.
uint64_t bytes_from_devices() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return static_cast<uint64_t>(usage.ru_inblock) * 512;  // NOLINT(*-union-access): glibc's layout
}

}  // namespace

void Prefetcher::add(uint64_t offset, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  std::vector<Range>& hints = PatientReads::active() ? patient_ : prompt_;
  if (hints.size() < kMostWaiting) hints.push_back({offset, size});
  if (!std::exchange(draining_, true)) executor_->post([this] { drain(); });
}

std::vector<Prefetcher::Range> Prefetcher::joined(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::offset);
  std::vector<Range> joins;
  for (const Range& next : ranges) {
    if (joins.empty() || next.offset > joins.back().end() + kBytesPerOperation ||
        next.end() > joins.back().offset + kLongestJoin) {
      joins.push_back(next);
    } else {
      joins.back().size = std::max(joins.back().size, next.end() - joins.back().offset);
    }
  }
  return joins;
}

void Prefetcher::drain() {
  std::unique_lock lock(mutex_);
  std::vector<Range> prompt = std::exchange(prompt_, {});
  std::vector<Range> patient = std::exchange(patient_, {});
  draining_ = !prompt.empty() || !patient.empty() || !awaiting_turn_.empty();
  if (!draining_) return;
  lock.unlock();
  for (const Range& range : joined(std::move(prompt))) start(range);
  patient = joined(std::move(patient));
  lock.lock();
  if (awaiting_turn_.size() < kMostWaiting)
    awaiting_turn_.insert(awaiting_turn_.end(), patient.begin(), patient.end());
  lock.unlock();
  while (const std::optional<Range> range = next_in_turn()) start_patiently(*range);
  lock.lock();
  executor_->post_after(pace_.limits() ? kPauseForTurns : kPause, [this] { drain(); });
}

std::optional<Prefetcher::Range> Prefetcher::next_in_turn() {
  const std::scoped_lock lock(mutex_);
  const Instant now = SteadyClock::now();
  if (awaiting_turn_.empty() || pace_.next_turn() > now || !has_room(now)) return std::nullopt;
  const Range next = awaiting_turn_.front();
  awaiting_turn_.pop_front();
  return next;
}

bool Prefetcher::has_room(Instant now) {
  const size_t most = pace_.limits() ? kMostUnderWayAtAPace : kMostUnderWay;
  for (; under_way_.size() >= most; under_way_.pop_front()) {
    const auto& [range, when] = under_way_.front();
    if (now - when < kLongestRead && !residency_.in_memory(range.offset, range.size)) return false;
  }
  return true;
}

uint64_t Prefetcher::take_turn(uint64_t offset, uint64_t size) {
  Range wanted{offset, size};
  std::unique_lock lock(mutex_);
  const auto hinted = std::ranges::find_if(
      awaiting_turn_, [&](const Range& each) { return each.offset <= offset && wanted.end() <= each.end(); });
  // No needless hint, since a file system that reads past its cache would then read twice.
  if (hinted == awaiting_turn_.end() && !pace_.limits()) return bytes_from_devices();
  if (hinted != awaiting_turn_.end()) {
    wanted = *hinted;
    awaiting_turn_.erase(hinted);
  }
  const Instant turn = pace_.next_turn();
  lock.unlock();
  std::this_thread::sleep_until(turn);
  start_patiently(wanted);
  return bytes_from_devices();
}

void Prefetcher::end_turn(uint64_t turn) {
  const uint64_t bytes = bytes_from_devices() - turn;
  if (bytes == 0) return;
  const std::scoped_lock lock(mutex_);
  pace_.note_read(bytes, SteadyClock::now());
}

void Prefetcher::note_wait(Duration wait) {
  if (wait < ReadPace::kLongWait) {
    quick_reads_.fetch_add(1, std::memory_order_relaxed);
    return;
  }
  const std::scoped_lock lock(mutex_);
  pace_.note_wait(wait, SteadyClock::now(), quick_reads_.exchange(0));
}

void Prefetcher::start(Range range) const {
  ::posix_fadvise(descriptor_, static_cast<off_t>(range.offset), static_cast<off_t>(range.size),
                  POSIX_FADV_WILLNEED);
}

void Prefetcher::start_patiently(Range range) {
  const uint64_t before = bytes_from_devices();
  start(range);
  const uint64_t bytes = bytes_from_devices() - before;
  if (bytes == 0) return;
  const std::scoped_lock lock(mutex_);
  const Instant now = SteadyClock::now();
  under_way_.push_back({range, now});
  if (under_way_.size() > kMostUnderWay) under_way_.pop_front();
  pace_.note_read(bytes, now);
}

}  // namespace tidemark
