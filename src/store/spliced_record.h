// A record for the log, in which large parts are only pointed to, so that they are not in memory twice.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark {

class SplicedRecord {
 public:
  // A smaller part costs less to copy than to list.
  static constexpr size_t kLeastSplicedBytes = 64 << 10;

  // The rest of the record is appended to `own`.
  explicit SplicedRecord(std::string& own) : own_(own) {}

  // It goes where `own` now ends, and must outlive the use of parts().
  void splice(Bytes part) {
    splices_.emplace_back(own_.size(), part);
    spliced_bytes_ += part.size();
  }
  [[nodiscard]] size_t size() const { return own_.size() + spliced_bytes_; }
  [[nodiscard]] std::vector<Bytes> parts() const {
    std::vector<Bytes> parts;
    size_t done = 0;
    for (const auto& [place, part] : splices_) {
      parts.push_back(Bytes(own_).substr(done, place - done));
      parts.push_back(part);
      done = place;
    }
    parts.push_back(Bytes(own_).substr(done));
    return parts;
  }

 private:
  std::string& own_;
  std::vector<std::pair<size_t, Bytes>> splices_;
  size_t spliced_bytes_ = 0;
};

}  // namespace tidemark
