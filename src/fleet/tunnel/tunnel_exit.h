// The primary's end of its followers' tunnels. It hands each channel to the server, with what that follower's
// token allows, and ends a tunnel as soon as that has changed.
#pragma once

#include "fleet/tunnel/tunnel_entrance.h"

namespace tidemark {

class TunnelExit {
 public:
  // Why that token gets no answer now, if it does not.
  using Gate = std::function<std::optional<Refusal>(const Identity&)>;

  TunnelExit(const FleetContext& context, Gate gate) : context_(context), gate_(std::move(gate)) {}

  void serve(std::function<void(ChannelCall)> server) { server_ = std::move(server); }
  // The link must be valid until forget().
  void take(Link& link, const Tunnelled& frame);
  void forget(Link& link);
  void tick();

 private:
  using Place = std::pair<Link*, uint64_t>;
  struct End {
    std::optional<Tunnel> tunnel;
    std::optional<Identity> follower;
    Tunnel::Name name;
    SlicePtr slice;
  };

  void begin(Place place);
  void admit(End& end, const Identity& follower, Tunnel::Name name);
  void require_allowed(const End& end) const;
  void close(Place place, const std::string& why);

  const FleetContext& context_;
  const Gate gate_;
  std::function<void(ChannelCall)> server_;
  std::map<Place, End> ends_;
  std::map<Link*, size_t> counts_;
  std::map<Link*, size_t> handshakes_;                            // since the last tick
  std::map<std::pair<std::string, uint64_t>, Place> by_process_;  // and token
};

}  // namespace tidemark
