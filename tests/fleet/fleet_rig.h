// Whole nodes on simulated machines and links, with sizes shrunk so that a small database takes every path.
#pragma once

#include <deque>

#include "fleet/frames.h"
#include "node/succession.h"
#include "simnet/sim_network.h"
#include "status/node_status.h"
#include "store/store_fixture.h"
#include "support/faulty_clock.h"

namespace tidemark::fleet_test {

using namespace std::chrono_literals;

constexpr LinkConditions kSlowLink{.bytes_per_second = 100'000, .delay = 50ms};

struct Host {
  Host(SimEnvironment& world, std::string name);

  [[nodiscard]] std::string address() const { return name + ":7"; }
  [[nodiscard]] NodeStatus status() const { return node->status(true); }
  [[nodiscard]] NodeState state() const { return node->status(false).state; }
  [[nodiscard]] Version version() const { return node->status(false).label.version; }

  std::string name;
  SimDisk disk;
  FaultyClock clock;
  Environment environment;
  FollowerNodeOptions options;
  uint64_t first_restore_id = 0;  // that it had when it first started as a follower
  bool was_restored = false;      // or promoted
  std::unique_ptr<SimProcess> process;
  std::unique_ptr<Network> network;
  std::unique_ptr<Node> node;
};

class Fleet : public testing::Test {
 protected:
  Fleet();
  ~Fleet() override;

  // The first also confirms the tokens, as an operator does after a promotion or a restore.
  void start_primary(Host& host);
  void start_unconfirmed(Host& host);
  void start(Host& host);
  // Not started yet, so that its options can be changed.
  Host& add(const std::string& name);
  Host& add_relay(const std::string& name);
  Host& join(Host& host);
  void stop(Host& host);
  void lose_power(Host& host);

  // For a command on a stopped host.
  FleetAccess access_from(Host& host, Duration patience = 10s);
  struct Tried : Succeeded {
    std::string refusal;
  };
  // Stops it, and runs promote() or restore_primary().
  Tried attempt(decltype(promote)& command, Host& host, const SuccessionOptions& options = {},
                Duration patience = 10s);
  // As on SIGTERM.
  void stop_gracefully(Host& host);

  // Gives `keys` of the first `among` keys 100 random bytes each, in one commit.
  Commit scatter(unsigned keys, unsigned among);
  Version write(unsigned keys = 1, unsigned among = 2000);
  // Fills that many keys, in commits of a hundred.
  void load(unsigned keys);
  // Commits that many keys every 20 ms from now on. 0 ends it.
  void churn(unsigned keys) { churn_ = keys; }

  void run_for(Duration duration) { world.scheduler.run_for(duration); }
  // Looks every 10 ms.
  [[nodiscard]] bool within(Duration limit, const std::function<bool()>& holds);
  [[nodiscard]] bool in_step(const Host& host, Duration limit = 10s);
  [[nodiscard]] bool all_in_step(Duration limit = 10s);
  // Ends the churn, and checks that every running follower gets to the primary's very contents.
  void expect_all_exact(Duration limit = 60s);
  // Checks that the primary's tokens are on hold, and ends that.
  void confirm_tokens();

  // Shows each frame of that kind to `change`, which may alter it.
  template <class T>
  void tamper(std::function<void(const std::string& from, const std::string& to, T&)> change) {
    network.set_tamper(
        [change = std::move(change)](const auto& from, const auto& to, const Message& message) {
          Frame frame = decode_frame(*message);
          if (T* record = std::get_if<T>(&frame)) change(from, to, *record);
          return std::vector{encode_frame(frame)};
        });
  }
  uint64_t received(const Host& host) { return network.wire_bytes(host.name).received; }
  FollowerRow row_of(const Host& host);

  SimEnvironment world;
  SimNetwork network{world.scheduler, 1};
  Host first{world, "primary"};
  Host* primary = &first;
  std::deque<Host> hosts;
  std::optional<PrimaryKey> key;
  bool expects_refusals = false;  // if not, a follower that refuses a transfer fails the test

 private:
  void keep_churning();

  unsigned churn_ = 0;
};

}  // namespace tidemark::fleet_test
