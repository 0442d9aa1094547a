// Before a promotion: asks each peer where it stands, then follows the most advanced until level with it.
// If that one fails, the next is tried.
#pragma once

#include <map>

#include "fleet/connection.h"
#include "fleet/receiver.h"

namespace tidemark {

class PeerCatchUp final : private Connection::Owner {
 public:
  // A peer gets `patience` to answer, and again between pieces. `done` has the version reached.
  PeerCatchUp(const FleetContext& context, Follower& follower, std::vector<std::string> peers,
              Duration patience, Done<Version> done);

 private:
  struct Peer {
    ConnectionPtr connection;
    std::optional<Position> position;
  };

  void opened(Connection& connection) override;
  void received(Connection& connection, Frame& frame, const Message& message) override;
  void closed(Connection& connection, const Error& error) override;
  void drop(const std::string& address, std::string_view why);
  void tick();
  void ask();
  void choose();

  const FleetContext& context_;
  Follower& follower_;
  const Duration patience_;
  Done<Version> done_;
  Receiver receiver_;
  std::map<std::string, Peer> peers_;
  Instant deadline_;
  ConnectionPtr chosen_;
  size_t answers_ = 0;
};

}  // namespace tidemark
