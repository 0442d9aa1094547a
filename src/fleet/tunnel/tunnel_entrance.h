// A follower's part in tunnels: it opens its own when a client needs it, and passes on those of the followers
// below it, whose bytes it can neither read nor change.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/tunnel/tunnel.h"

namespace tidemark {

// Through one link.
constexpr size_t kMostTunnels = 4096;

// Unless the link is full, which it is only if its peer reads nothing, or a tunnel's end heeds no window.
bool send_tunnelled(Link& link, Tunnelled frame);

class TunnelEntrance {
 public:
  explicit TunnelEntrance(const FleetContext& context) : context_(context) {}

  // The link to the source, which must outlive the next call, or why nothing can be sent up.
  // Any change ends every tunnel.
  void set_way_up(std::expected<Link*, std::string> way);
  void open(const std::shared_ptr<ChannelState>& channel, std::string greeting);
  void take_from_above(Tunnelled frame);
  // The link must be valid until forget().
  void take_from_below(Link& link, Tunnelled frame);
  void forget(Link& link);
  void tick();

 private:
  using Below = std::pair<Link*, uint64_t>;  // with the tunnel's number on that link

  bool send_up(Tunnelled frame) const { return way_up_ && send_tunnelled(**way_up_, std::move(frame)); }
  void end_own(const std::string& why);
  // Tells both sides.
  void end_route(uint64_t number, const std::string& why);

  const FleetContext& context_;
  std::expected<Link*, std::string> way_up_ = std::unexpected("it has not found a source yet");
  uint64_t last_number_ = 0;
  uint64_t process_ = 0;
  uint64_t own_number_ = 0;
  std::optional<Tunnel> own_;
  std::map<uint64_t, Below> routes_;  // by their numbers on the way up
  std::map<Below, uint64_t> numbers_;
};

}  // namespace tidemark
