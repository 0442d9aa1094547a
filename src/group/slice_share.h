// Gives a member the slices' definitions. A new one comes in the log: see logged_slice.h. The primary also
// exchanges them all with each member, for those that a refill passes over or a follower brings.
#pragma once

#include "fleet/slice_exchange.h"
#include "fleet/source/slice_file.h"
#include "group/roster.h"

namespace tidemark::group {

class SliceShare {
 public:
  // `roster` gives null on a standby.
  SliceShare(Core& core, SliceFile& file, std::function<const Roster*()> roster);
  SliceShare(const SliceShare&) = delete;

  // At each tick, and when the role or the catalog has changed.
  void review();
  // Puts in force those of the entries that are committed.
  void take_committed();
  // No entry up to this one has a definition that is yet to be saved.
  [[nodiscard]] Index saved_up_to() const { return std::max(saved_up_to_, core_.log.base().index); }
  // From a member in the present term.
  void take(const Process& from, SliceNews news);
  // Ends once this primary and a quorum have the same definitions, on disk.
  void when_agreed(Done<void> done);

 private:
  struct Peer {
    std::string address;
    SliceExchange exchange;
  };

  void follow_term();
  Peer& peer_for(const Process& member);
  [[nodiscard]] bool quorum_agrees(const Roster& roster, bool saved) const;
  void end_waits(Instant due, const std::expected<void, Error>& result);

  Core& core_;
  SliceFile& file_;
  const std::function<const Roster*()> roster_;
  const FleetContext& fleet_ = core_.context.fleet;
  Index taken_up_to_ = 0;
  Index saved_up_to_ = 0;
  bool awaits_save_ = false;
  Term term_ = 0;
  std::map<RunId, Peer> peers_;  // in that term
  Instant next_repeat_;
  std::deque<std::pair<Instant, Done<void>>> waits_;  // each with its deadline
};

}  // namespace tidemark::group
