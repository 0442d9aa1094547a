// Knows which member of a group is its primary, as a client that subscribes to all of them would.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "bench/endpoint.h"

namespace tidemark::bench {

class PrimaryFinder {
 public:
  struct Sighting {
    size_t member = 0;
    uint64_t term = 0;  // 0 until one has been seen
  };

  explicit PrimaryFinder(std::vector<Endpoint> members);

  // The primary of the highest term so far.
  [[nodiscard]] Sighting latest() const;
  [[nodiscard]] const Endpoint& endpoint() const { return members_[latest().member]; }

 private:
  void ask(size_t member, const std::stop_token& stop);

  std::vector<Endpoint> members_;
  mutable std::mutex mutex_;
  Sighting latest_;
  std::vector<std::jthread> threads_;  // one for each member, since a frozen one does not answer
};

}  // namespace tidemark::bench
