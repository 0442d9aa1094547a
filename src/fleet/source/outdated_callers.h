// Refuses callers of releases before 0.5.0. After a refusal such a follower dials again each second, and the
// handshakes would cost a metered link more than following did. So every other call is welcomed, and kept
// idle for minutes before it is refused: journal/what-a-follower-may-say.md.
#pragma once

#include <map>
#include <set>

#include "fleet/context.h"

namespace tidemark {

class OutdatedCallers {
 public:
  explicit OutdatedCallers(const FleetContext& context) : context_(context) {}

  void accept(std::unique_ptr<Link> link, bool may_stay);
  void tick();

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    Instant until;
    Message pulse{};  // once it is welcomed
  };

  void answer(uint64_t serial, Bytes hello);
  void refuse(uint64_t serial);

  const FleetContext& context_;
  std::map<uint64_t, Caller> callers_;
  uint64_t next_serial_ = 0;
  std::set<uint64_t> told_;  // the runs whose last call was refused at once
  Instant next_pulse_;
  Instant next_warning_;
};

}  // namespace tidemark
