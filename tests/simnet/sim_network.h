// Hosts and the links between them, on a SimScheduler's thread. It must outlive the Networks that it gives.
// Links behave as TCP does: in order, with a window, and held up but not lost while the route is blocked.
#pragma once

#include <map>
#include <set>

#include "fleet/network.h"
#include "support/sim_scheduler.h"

namespace tidemark {

// A host's connection. Each link runs at the lower rate of its two hosts, with both delays.
struct LinkConditions {
  uint64_t bytes_per_second = 1'000'000'000;
  Duration delay = std::chrono::microseconds(50);  // each way
  Duration jitter{};
  // Of each message that the host sends. TLS rules these out, but a faulty relay does not.
  double duplicate_chance = 0;
  double corrupt_chance = 0;
  uint32_t loss_permille = 0;                   // only reported, as by a TCP that has made up for it
  uint64_t bytes_sent_per_second = UINT64_MAX;  // on each link, in that direction only
};

class SimNetwork {
 public:
  // Gives the messages that arrive in place of the one sent.
  using Tamper = std::function<std::vector<Message>(const std::string& from, const std::string& to, Message)>;

  SimNetwork(SimScheduler& scheduler, uint64_t seed) : scheduler_(scheduler), random_(seed) {}
  ~SimNetwork();

  // Powers the host on. Others reach its listeners at host:port, whatever host they were given.
  std::unique_ptr<Network> attach(const std::string& host, const Token& token);

  void set_conditions(const std::string& host, const LinkConditions& conditions) {
    hosts_[host].conditions = conditions;
  }
  // As in Link, for the host's later links.
  void set_release(const std::string& host, PeerRelease release) { hosts_[host].release = release; }
  void set_outdated(const std::string& host, bool outdated) {
    set_release(host, outdated ? PeerRelease::kOutdated : PeerRelease::kCurrent);
  }
  void set_tamper(Tamper tamper) { tamper_ = std::move(tamper); }
  // Resets the host's links: both ends get `closed`, and what is in flight is lost.
  void cut(const std::string& host);
  // Silently holds back what `from` sends to `to`. The name "*" stands for every host.
  void block(const std::string& from, const std::string& to) { blocked_.emplace(from, to); }
  void unblock(const std::string& from, const std::string& to);
  void isolate(const std::string& host);
  void rejoin(const std::string& host);
  void heal();
  // When `from` dials `to` it gets `reached`, as where two machines have one address.
  void route(const std::string& from, const std::string& to, const std::string& reached) {
    routes_[{from, to}] = reached;
  }
  // Its links fall silent, with no goodbye even when they are destroyed, and are reset once it is back.
  void power_off(const std::string& host);

  // Over all its processes so far.
  [[nodiscard]] WireBytes wire_bytes(const std::string& host) { return hosts_[host].wire_bytes; }

 private:
  class Attachment;
  class Port;
  class Socket;
  struct Host {
    LinkConditions conditions;
    WireBytes wire_bytes;
    PeerRelease release = PeerRelease::kCurrent;
    bool powered = true;
  };

  [[nodiscard]] bool passes(const std::string& from, const std::string& to);
  std::vector<std::shared_ptr<Socket>> sockets();
  void retry_held_up();

  SimScheduler& scheduler_;
  SeededRandom random_;
  Tamper tamper_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, Port*> ports_;
  std::set<std::pair<std::string, std::string>> blocked_;
  std::map<std::pair<std::string, std::string>, std::string> routes_;
  std::vector<std::weak_ptr<Socket>> sockets_;
};

}  // namespace tidemark
