// Keeps the shared commit ids that a follower is sent, and asks for those that it lacks, newest first. It has
// one small request out at a time and rests after each, so it takes little of any link.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

class IdFetcher {
 public:
  explicit IdFetcher(const FleetContext& context) : context_(context) {}

  // Null when the link has gone.
  void attach(Link* link);
  // Throws kCorrupt for a batch that the primary has not signed.
  void take(const IdBatches& arrived);
  void tick();
  // Whether it has yet to hear of some gap, in this round.
  [[nodiscard]] bool busy() const;

 private:
  void ask(const IdRange& range);

  const FleetContext& context_;
  Link* link_ = nullptr;
  std::optional<Instant> asked_;
  IdMark before_;  // the gaps from here on have been tried in this round
  bool round_ended_ = false;
  Instant next_ask_;
  Duration pause_{};  // between rounds that bring nothing
};

}  // namespace tidemark
