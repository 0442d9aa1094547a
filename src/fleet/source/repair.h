// A primary's damaged pages are mended from its followers, which need no trust: a page must have the hash
// that its parent names, and older records the root that the primary signed. A follower mends its own by
// asking its source for a body with floor 0 on those ranges.
#pragma once

#include <map>

#include "fleet/source/source.h"
#include "replica/primary/primary.h"

namespace tidemark {

// Both throw Error(kCorrupt) for a repair that is too large to be held in memory.
void check_repair_size(size_t bytes);
std::vector<std::string> unpack_repair(std::vector<std::string> chunks);

// On a follower. Calls `reply` on the loop for each frame of the answer.
void answer_repair(const FleetContext& context, RepairRequest request,
                   std::function<void(RepairReply)> reply);

// On the primary or a standby. Asks its own cache, and one other node at a time, for one damaged page, until
// there is none.
class Mender {
 public:
  Mender(const FleetContext& context, Primary& primary, Source& source)
      : context_(context), primary_(primary), source_(source) {}

  // The other members of a group that answer. Their replies go to take().
  struct Members {
    std::function<size_t()> count = [] { return size_t{0}; };
    std::function<void(const RepairRequest&, size_t which)> ask;
  };
  void ask_first(Members members) { members_ = std::move(members); }

  void tick();
  void take(RepairReply reply);

 private:
  [[nodiscard]] size_t others() const { return members_.count() + source_.load(); }
  void ask();
  bool may_take_parts(const Damage& page);
  void graft();
  void rebuild();
  void write_again(const Damage& page, Commit commit);
  void give_up();

  const FleetContext& context_;
  Primary& primary_;
  Source& source_;
  Members members_;
  uint64_t serial_ = 0;
  size_t failures_ = 0;
  std::optional<Damage> asked_;
  std::vector<std::string> chunks_;
  size_t bytes_ = 0;
  bool grafting_ = false;
  Instant due_;
  std::pair<size_t, size_t> last_round_;  // how many pages and other nodes there were
  size_t round_began_ = 0;                // at that many failures
  std::string last_failure_;
  std::map<uint64_t, Instant> unread_since_;  // by Damage::where
};

}  // namespace tidemark
