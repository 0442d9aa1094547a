// One count of the bytes that the server holds for clients, and claims on it.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "server/protocol_limits.h"

namespace tidemark::server {

class Budget {
 public:
  explicit Budget(size_t limit) : limit_(limit) {}
  [[nodiscard]] size_t used() const { return used_.load(std::memory_order_relaxed); }
  [[nodiscard]] size_t limit() const { return limit_; }
  [[nodiscard]] bool spent() const { return used() >= limit_; }
  // By Claim::require.
  [[nodiscard]] uint64_t refusals() const { return refusals_; }

 private:
  friend class Claim;
  const size_t limit_;
  std::atomic<size_t> used_ = 0;
  std::atomic<uint64_t> refusals_ = 0;
};

// What one buffer holds of a budget. Its first kAllowanceBytes are free.
class Claim {
 public:
  explicit Claim(Budget& budget) : budget_(&budget) {}
  Claim(Claim&& other) noexcept : budget_(other.budget_), held_(std::exchange(other.held_, 0)) {}
  ~Claim() { set(0); }

  // For memory that is already in use. It may overdraw the budget.
  void set(size_t bytes) {
    const size_t wanted = charged(bytes);
    if (wanted != held_) budget_->used_.fetch_add(wanted - held_, std::memory_order_relaxed);
    held_ = wanted;
  }

  [[nodiscard]] bool try_set(size_t bytes) {
    const size_t wanted = charged(bytes);
    if (wanted <= held_) {
      set(bytes);
      return true;
    }
    size_t used = budget_->used();
    do {
      if (used + wanted - held_ > budget_->limit_) return false;
    } while (!budget_->used_.compare_exchange_weak(used, used + wanted - held_, std::memory_order_relaxed));
    held_ = wanted;
    return true;
  }

  void require(size_t bytes) {
    if (try_set(bytes)) return;
    ++budget_->refusals_;
    throw refusal();
  }

  [[nodiscard]] Error refusal() const {
    return {Code::kNoSpace, fmt::format("the server's {} MiB of client buffers are full; try again, ask for "
                                        "less at once, or raise --max-buffer-mb",
                                        budget_->limit_ / kMiB)};
  }

 private:
  static size_t charged(size_t bytes) { return bytes - std::min(bytes, kAllowanceBytes); }

  Budget* budget_;
  size_t held_ = 0;
};

}  // namespace tidemark::server
