// Before a promotion or a restore: fetches from the best of the nodes that a survey found, and from the next
// if that fails. One with an address is followed as any source. One without sends a delta when it next calls,
// as it would to a primary that mends its log.
#pragma once

#include "fleet/uplink/doorway.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

struct CatchUpOrder {
  std::vector<SurveyedNode> sources;  // each with a position, the best last
  std::string listen;                 // where those without an address call
  Duration patience{};                // for each to answer, and again between pieces
};

class PeerCatchUp final : private Call::Owner {
 public:
  // On the loop. `done` runs once no source is left that is ahead and has not failed.
  PeerCatchUp(const FleetContext& context, Follower& follower, CatchUpOrder order, Task done);

 private:
  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void ask();
  void greet(const CallPtr& call, const Hello& hello);
  void take(MendReply& reply);
  void applied(const Outcome& outcome);
  void give_up(std::string_view why);
  void hang_up();
  void tick();
  [[nodiscard]] const SurveyedNode& source() const { return order_.sources.back(); }

  const FleetContext& context_;
  Follower& follower_;
  CatchUpOrder order_;
  Task done_;
  CallPtr call_;  // with source()
  bool welcomed_ = false;
  Instant progressed_ = context_.now();
  uint64_t bytes_received_ = 0;  // at that time
  unsigned broken_calls_ = 0;
  FeedReceiver receiver_;

  // For a source that calls.
  ChunkUnpacker unpacker_;
  Point base_;
  OfferPtr offer_;
  uint64_t chunks_ = 0;
  std::optional<Doorway> doorway_;
};

}  // namespace tidemark
