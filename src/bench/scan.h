// Pages through a node's keys with RANGE, as an application would.
#pragma once

#include <optional>
#include <set>

#include "client/client.h"

namespace tidemark::bench {

class Scan {
 public:
  static constexpr unsigned kLargeLimit = 10'000;

  Scan(unsigned limit, bool reverse) : limit_(std::to_string(limit)), reverse_(reverse) {}

  // Forward only. An empty bound is open.
  Scan(unsigned limit, Bytes start, Bytes end)
      : limit_(std::to_string(limit)), reverse_(false), bound_(start), end_(end) {}

  Scan& with_fingerprint() {
    fingerprint_ = 0;
    return *this;
  }

  // Makes one request. After the last, returns false and starts again.
  bool step(Client& client);
  Scan& finish(Client& client) {
    while (step(client)) {
    }
    return *this;
  }

  [[nodiscard]] double keys() const { return static_cast<double>(keys_); }
  [[nodiscard]] double bytes() const { return static_cast<double>(bytes_); }
  [[nodiscard]] std::optional<uint64_t> fingerprint() const { return fingerprint_; }
  // Those at which its requests were answered.
  [[nodiscard]] const std::set<int64_t>& versions() const { return versions_; }

 private:
  std::string limit_;
  bool reverse_;
  std::string bound_;
  std::string end_;
  size_t keys_ = 0;
  size_t bytes_ = 0;
  std::optional<uint64_t> fingerprint_;
  std::set<int64_t> versions_;  // kept only with a fingerprint
};

}  // namespace tidemark::bench
