// A primary that lacks commit ids, after damage or a start on a short disk, fetches what the others have.
// Meanwhile a resend that it cannot answer is told to come again, and not that its outcome is unknown.
#pragma once

#include "group/id_exchange.h"
#include "group/roster.h"

namespace tidemark::group {

class LostIds {
 public:
  LostIds(Core& core, const Roster& roster, IdExchange& ids) : core_(core), roster_(roster), ids_(ids) {}

  void review(bool takes_commits);

 private:
  void give_up_if_no_heir();

  Core& core_;
  const Roster& roster_;
  IdExchange& ids_;
  Instant hoped_for_ = roster_.began();
  std::shared_ptr<bool> giving_up_;
  Instant next_empty_commit_;
};

}  // namespace tidemark::group
