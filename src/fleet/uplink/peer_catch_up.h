// Before a promotion: follows the most advanced of the peers that a survey found until level with it. If that
// one fails, the next is tried.
#pragma once

#include "fleet/uplink/call.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

class PeerCatchUp final : private Call::Owner {
 public:
  // On the loop. A peer gets `patience` to answer, and again between pieces. `done` runs once no peer is left
  // that is ahead and has not failed.
  PeerCatchUp(const FleetContext& context, Follower& follower, const Findings& findings, Duration patience,
              Task done);

 private:
  struct Peer {
    std::string address;
    Position position;
  };

  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void give_up(std::string_view why);
  void next_peer();
  void tick();
  void ask();

  const FleetContext& context_;
  Follower& follower_;
  const Duration patience_;
  Task done_;
  FeedReceiver receiver_;
  std::vector<Peer> peers_;  // the most advanced last
  CallPtr call_;             // to the last
  bool welcomed_ = false;
  Instant deadline_;
};

}  // namespace tidemark
