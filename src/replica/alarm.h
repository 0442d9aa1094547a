#pragma once

#include <mutex>
#include <optional>

#include "io/executor.h"

namespace tidemark {

// Runs one action at the earliest time asked for, however many ask. Thread-safe.
// Stop the executor before destroying the alarm.
class Alarm {
 public:
  Alarm(Clock& clock, Executor& executor, std::function<void()> action)
      : clock_(clock), executor_(executor), action_(std::move(action)) {}

  void ring_within(Duration delay) { ring_by(clock_.now() + delay); }
  void ring_by(Instant due) {
    const std::lock_guard lock(mutex_);
    if (due_ && *due_ <= due) return;
    due_ = due;
    executor_.post_after(std::max(due - clock_.now(), Duration::zero()), [this, setting = ++setting_] {
      if (take(setting)) action_();
    });
  }

 private:
  bool take(uint64_t setting) {
    const std::lock_guard lock(mutex_);
    if (setting != setting_) return false;
    due_.reset();
    return true;
  }

  Clock& clock_;
  Executor& executor_;
  std::function<void()> action_;
  std::mutex mutex_;
  std::optional<Instant> due_;
  uint64_t setting_ = 0;
};

// The time `span` from now, cut to a year so that no user's number overflows it.
inline Instant deadline_in(Clock& clock, Duration span) {
  return clock.now() + std::min<Duration>(span, std::chrono::years(1));
}

}  // namespace tidemark
