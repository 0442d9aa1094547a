// What a rising index was some time ago.
#pragma once

#include <deque>

#include "group/entry.h"
#include "io/environment.h"

namespace tidemark::group {

class Lookback {
 public:
  explicit Lookback(Duration span) : span_(span) {}

  // At each tick.
  void note(Instant now, Index index) {
    since_.emplace_back(now, index);
    for (; now - since_.front().first > span_; since_.pop_front()) then_ = since_.front().second;
  }
  // 0 until so much time has passed.
  [[nodiscard]] Index then() const { return then_; }

 private:
  Duration span_;
  std::deque<std::pair<Instant, Index>> since_;
  Index then_ = 0;
};

}  // namespace tidemark::group
