// Why a follower cannot write, if it cannot. The applier changes it, and any thread may ask for the report.
#pragma once

#include <mutex>

#include "replica/offer.h"

namespace tidemark {

class Stall {
 public:
  struct Report {
    std::optional<Outcome> trouble;
    bool takes_data = true;
    uint64_t needed_bytes = 0;
  };

  // What every chunk gets, until lift().
  [[nodiscard]] const std::optional<Outcome>& outcome() const { return outcome_; }
  Outcome begin(const Error& error, uint64_t needed_bytes);
  // For another try. The trouble is reported until that has been reviewed.
  void lift() { outcome_.reset(); }
  // While another target is tried, the disk counts as full until that fits or has found more room.
  void set_full_at(std::optional<uint64_t> staged_pages) { full_at_ = staged_pages; }
  // After a try. `has_room` says that the rest of the body would fit now.
  void review(uint64_t staged_pages, bool has_room);
  // During such a try: the pages that were staged when the disk was full.
  [[nodiscard]] std::optional<uint64_t> trial() const { return outcome_ ? std::nullopt : full_at_; }

  [[nodiscard]] Report report() const;

 private:
  std::optional<Outcome> outcome_;
  std::optional<uint64_t> full_at_;
  mutable std::mutex mutex_;
  Report report_;
};

}  // namespace tidemark
