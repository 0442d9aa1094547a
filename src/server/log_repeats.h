// Lets a line that would fill the log through once an hour. Thread-safe.
#pragma once

#include <mutex>
#include <set>
#include <string>

#include "io/executor.h"

namespace tidemark::server {

class LogRepeats {
 public:
  bool is_first_this_hour(std::string line, Instant now) {
    const std::lock_guard lock(mutex_);
    if (now >= hour_ends_) {
      seen_.clear();
      hour_ends_ = now + std::chrono::hours(1);
    }
    return seen_.insert(std::move(line)).second;
  }

 private:
  std::mutex mutex_;
  std::set<std::string> seen_;
  Instant hour_ends_;
};

}  // namespace tidemark::server
