// A primary's damaged pages are mended from its followers, which need no trust: a page must have the hash
// that its parent names. A follower mends its own by asking its source for a body with floor 0 on those
// ranges.
#pragma once

#include "fleet/source/source.h"

namespace tidemark {

// Both throw Error(kCorrupt) for a repair that is too large to be held in memory.
void check_repair_size(size_t bytes);
std::vector<std::string> unpack_repair(std::vector<std::string> chunks);

// On a follower. Calls `reply` on the loop for each frame of the answer.
void answer_repair(const FleetContext& context, RepairRequest request,
                   std::function<void(RepairReply)> reply);

// On the primary. Asks one follower at a time for one damaged page, until there is none.
class Mender {
 public:
  Mender(const FleetContext& context, Source& source) : context_(context), source_(source) {}

  void tick();
  void take(RepairReply reply);

 private:
  void ask();
  void graft();
  void give_up();

  const FleetContext& context_;
  Source& source_;
  uint64_t serial_ = 0;
  size_t failures_ = 0;
  std::optional<Damage> asked_;
  std::vector<std::string> chunks_;
  size_t bytes_ = 0;
  bool grafting_ = false;
  Instant due_;
};

}  // namespace tidemark
