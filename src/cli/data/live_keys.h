// A running node's keys, for a caller that goes through a range in order. Each key stands alone, so they are
// read as they are, with no pin.
#pragma once

#include <deque>

#include "cli/remote/lasting_client.h"
#include "page/cell.h"

namespace tidemark::cli {

class LiveRecords {
 public:
  LiveRecords(LastingClient& client, const KeyRange& range) : client_(client), rest_(range) {}

  // Null after the last.
  const std::pair<std::string, std::string>* front() {
    if (next_ == fetched_.size() && more_) fetch();
    return next_ < fetched_.size() ? &fetched_[next_] : nullptr;
  }
  void pop() { ++next_; }
  // At which the last front() was read.
  [[nodiscard]] Version version() const { return version_; }

 private:
  void fetch();

  LastingClient& client_;
  KeyRange rest_;
  std::vector<std::pair<std::string, std::string>> fetched_;
  size_t next_ = 0;
  Version version_ = 0;
  bool more_ = true;
};

// Which keys have been written after a version, even with the value that they had.
class LaterWrites {
 public:
  LaterWrites(LastingClient& client, Version since, std::string end)
      : client_(client), since_(fmt::to_string(since)), end_(std::move(end)) {}

  // For ascending keys. One that was absent at that version and is absent now counts as not written.
  bool touch(const std::string& key, bool was_there);

 private:
  void fetch(const std::string& from);

  LastingClient& client_;
  const std::string since_;
  const std::string end_;
  std::deque<std::string> put_;
  std::deque<KeyRange> erased_;
  std::optional<std::string> unknown_from_ = "";
};

}  // namespace tidemark::cli
