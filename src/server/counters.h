// What the server counts of its own work. Each event loop has a set, so that they share no cache line.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace tidemark::server {

enum class Count : uint8_t {
  kConnections,
  kRequests,
  kReads,
  kPooledReads,
  kCommits,
  kFailedCommits,
  kForwarded,
  kForwardedUnanswered,
  kGuestRequests,
  kCommitMicros,
  kBytesReceived,
  kBytesSent,
  kWrongPasswords,
  kRefusedAtConnectionLimit,
  kRefusedForMemory,
  kTimedOut,
  kProtocolErrors,
  kCommitLatency,  // the first of one count for each bucket below
};

constexpr std::array<uint64_t, 12> kCommitLatencyMicros = {
    250, 500, 1'000, 2'000, 5'000, 10'000, 25'000, 50'000, 100'000, 250'000, 1'000'000, 5'000'000};

constexpr Count latency_bucket(size_t index) {
  return static_cast<Count>(static_cast<size_t>(Count::kCommitLatency) + index);
}

// One thread adds; any may read.
class alignas(64) Counters {
 public:
  void add(Count count, uint64_t amount = 1) {
    values_[static_cast<size_t>(count)].store(get(count) + amount, std::memory_order_relaxed);
  }
  [[nodiscard]] uint64_t get(Count count) const {
    return values_[static_cast<size_t>(count)].load(std::memory_order_relaxed);
  }

 private:
  // The last bucket has no upper bound.
  std::array<std::atomic<uint64_t>, static_cast<size_t>(latency_bucket(kCommitLatencyMicros.size())) + 1>
      values_{};
};

}  // namespace tidemark::server
