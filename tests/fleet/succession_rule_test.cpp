// The rule behind every refusal, under random mishaps: a promotion or a restore that passes without --force
// loses no commit that followers confirmed and that a surviving node holds. And once all is well, one passes.
#include <random>
#include <set>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

constexpr size_t kMostFollowers = 6;

class SuccessionRule : public Fleet, public testing::WithParamInterface<unsigned> {
 protected:
  SuccessionRule() {
    for (int count = 0; count < 2; ++count) join(add_follower(true));
    if (chance(50)) join(add_follower(false));
    restart_primary(1);
    run_for(3s);
  }
  // No reply may outlive what it is noted in.
  void TearDown() override {
    for (Host& host : hosts) stop(host);
    stop(first);
  }

  size_t below(size_t count) { return random_() % count; }
  bool chance(unsigned percent) { return below(100) < percent; }
  void note(const std::string& event) { story_ += event + "\n"; }

  Host& add_follower(bool relays) {
    const std::string name = fmt::format("f{}", hosts.size());
    Host& host = relays ? add_relay(name) : add(name);
    if (!relays && chance(50)) host.options.name = "ship";
    host.options.primaries = {"primary:7", "f0:7", "f1:7"};
    if (chance(25)) host.options.primaries = {primary->address()};
    followers_.push_back(&host);
    return host;
  }

  void take_down(Host& host) {
    if (!host.node) return;
    if (&host != primary) held_[&host] = host.version();
    const size_t how = below(3);
    note(fmt::format("{} {}", host.name, std::array{"stops", "is killed", "loses power"}[how]));
    how == 0 ? stop_gracefully(host) : how == 1 ? stop(host) : lose_power(host);
  }

  void bring_up(Host& host) {
    if (host.node) return;
    note(host.name + " starts");
    start(host);
  }

  void restart_primary(unsigned sync_followers) {
    take_down(*primary);
    note(fmt::format("{} starts, and waits for {}", primary->name, sync_followers));
    start_primary(*primary, sync_followers_ = sync_followers);
  }

  void commit_some(Host& on) {
    if (!on.node) return;
    note(on.name + " is sent commits");
    for (int left = 3; left > 0; --left) {
      on.node->commit({scatter(1, 50)}, [this, confirmed = sync_followers_ > 0](const auto& results) {
        if (confirmed && !results.front().error) confirmed_.insert(results.front().version);
      });
      run_for(100ms);
    }
  }

  void harm_disk(Host& host) {
    take_down(host);
    const size_t how = below(5);
    note(fmt::format(
        "{} {}", host.name,
        std::array{"is wiped", "loses its data", "loses its witness", "loses its list", "is put back"}[how]));
    if (how == 0 || how == 1) held_[&host] = 0;
    if (how < 4) return host.disk.remove_tree(std::array{"/", "/db", "/state", "/db/fleet"}[how]);
    if (!copies_.contains(&host)) return;
    host.disk.copy_tree(copies_[&host].disk, "/db", "/db");
    held_[&host] = copies_[&host].held;
  }

  void copy_disk(Host& host) {
    take_down(host);
    note(host.name + " is copied");
    copies_[&host].disk.copy_tree(host.disk, "/db", "/db");
    copies_[&host].held = held_[&host];
    bring_up(host);
  }

  void mishap() {
    Host& host = *followers_[below(followers_.size())];
    const size_t kind = below(20);
    if (kind < 4) {
      commit_some(*primary);
    } else if (kind < 7) {
      take_down(host);
    } else if (kind < 10) {
      bring_up(host);
    } else if (kind < 12) {
      note(host.name + " is cut off from the primary");
      network.block(host.name, primary->name);
      network.block(primary->name, host.name);
    } else if (kind == 12) {
      note(host.name + " is isolated");
      network.isolate(host.name);
    } else if (kind == 13) {
      note("the network heals");
      network.heal();
    } else if (kind == 14) {
      restart_primary(below(3));
    } else if (kind == 15 && followers_.size() < kMostFollowers) {
      bring_up(add_follower(chance(60)));
    } else if (kind == 16) {
      harm_disk(host);
      bring_up(host);
    } else if (kind == 17) {
      copy_disk(host);
    } else if (kind == 18) {
      take_down(host);
      host.options.name = chance(50) ? "ship" : fmt::format("renamed {}", below(100));
      const unsigned protocol = chance(30) ? kOldestFleetProtocol : kFleetProtocol;
      network.set_protocol(host.name, protocol);
      note(fmt::format("{} is now {}, with protocol {}", host.name, host.options.name, protocol));
      bring_up(host);
    } else if (kind == 19 && primary->node) {
      take_down(*primary);
      note("the primary's list is damaged");
      replace_file(primary->disk, "/db/fleet", "a bad sector");
      restart_primary(sync_followers_);
    }
    const Duration pause = std::array<Duration, 4>{0s, 300ms, 3s, 13s}[below(4)];
    note(fmt::format("{} ms pass", pause / 1ms));
    run_for(pause);
  }

  void bring_all_up() {
    note("the network heals");
    network.heal();
    for (Host* host : followers_) bring_up(*host);
    run_for(5s);
  }

  // As an operator would, who then has only followers that answer.
  void put_all_right() {
    for (Host* host : followers_) {
      take_down(*host);
      network.set_protocol(host->name, kFleetProtocol);
      host->options.primaries = {primary->address(), "f0:7", "f1:7"};
      host->options.fleet_listen = host->address();
    }
    restart_primary(1);
    bring_all_up();
    run_for(30s);
    std::set<uint64_t> gone;
    for (Host* host : followers_) {
      for (const auto& [id, follower] : read_known_fleet(host->disk, "/db").list.followers) {
        if (follower.away || follower.carried_over()) gone.insert(id);
      }
    }
    for (const uint64_t id : gone) {
      // The primary refuses one that it has heard from since.
      std::ignore = world.await<std::expected<void, Error>>(
          [&](auto done) { primary->node->forget_follower(fmt::format("{:016x}", id), done); });
    }
    const size_t before = confirmed_.size();
    commit_some(*primary);
    run_for(3s);
    EXPECT_GT(confirmed_.size(), before) << story_;
    take_down(*primary);
    run_for(3s);
  }

  // Returns the version that it went on from, or nothing if it was refused or given up.
  std::optional<Version> try_promoting(Host& heir, bool gives_up = false) {
    take_down(heir);
    network.set_protocol(heir.name, kFleetProtocol);
    std::optional<Version> from;
    try {
      const FleetAccess fleet = access_from(heir);
      const Prepared prepared = prepare_promotion(fleet, heir.options, {});
      held_[&heir] = prepared.reached;
      if (!gives_up) from = complete_promotion(fleet, {"/db", "/state"}, *key, prepared).from;
      note(fmt::format("promoting {} passes at version {}", heir.name, prepared.reached));
    } catch (const Error& error) {
      note(fmt::format("promoting {} is refused: {}", heir.name, error.what()));
    }
    stop(heir);
    return from;
  }

  bool restores(Host& host) {
    bool passed = true;
    try {
      const FleetAccess fleet = access_from(host);
      restore_directory(host.environment, {"/db", "/state"}, std::nullopt, {},
                        {.approve = [&](const JumpPlan& plan) { check_restore(fleet, plan); }});
    } catch (const Error&) {
      passed = false;
    }
    stop(host);
    return passed;
  }

  void expect_nothing_lost_after(Version from) {
    for (Host* host : followers_) {
      const Version held = host->node ? host->version() : held_[host];
      const auto lost = confirmed_.upper_bound(from);
      ASSERT_FALSE(lost != confirmed_.end() && *lost <= held)
          << host->name << " holds version " << *lost << ", which was confirmed and is now abandoned\n"
          << story_;
    }
  }

  // What a promotion must cope with: the heir misses changes, and whoever confirms then may go too.
  void leave_behind(Host& heir) {
    bring_all_up();
    Host& other = *followers_[below(followers_.size())];
    if (chance(50)) {
      take_down(other);
      run_for(13s);
    }
    if (chance(40)) {
      take_down(*primary);
      run_for(3s);
    }
    note(heir.name + " is left behind");
    chance(50) ? network.isolate(heir.name) : take_down(heir);
    if (!primary->node || chance(50)) restart_primary(1);
    if (&other != &heir) bring_up(other);
    for (size_t left = below(3); left > 0; --left) mishap();
    run_for(3s);
    commit_some(*primary);
    if (chance(50)) take_down(other);
  }

  // Returns the version that the heir went on from.
  std::optional<Version> lose_primary_and_promote(Host& heir) {
    for (int tries = 0; tries < 4; ++tries) {
      for (size_t left = 3 + below(10); left > 0; --left) mishap();
      if (chance(60)) leave_behind(heir);
      commit_some(*primary);
      for (size_t left = below(3); left > 0; --left) mishap();
      if (chance(85)) take_down(*primary);
      if (chance(70)) run_for(3s);
      if (!primary->node && chance(50)) bring_all_up();
      if (!primary->node && chance(50)) network.heal();
      if (const auto from = try_promoting(heir, chance(10))) return from;
      restart_primary(chance(70) ? 1 : below(3));
    }
    put_all_right();
    return try_promoting(heir);
  }

  struct Copy {
    SimDisk disk;
    Version held = 0;
  };

  std::mt19937_64 random_{GetParam()};
  std::string story_;
  std::vector<Host*> followers_;
  std::map<Host*, Version> held_;  // by those that are down
  std::map<Host*, Copy> copies_;
  unsigned sync_followers_ = 0;
  std::set<Version> confirmed_;
};

TEST_P(SuccessionRule, NothingConfirmedIsLostWithoutForce) {
  for (size_t turn = 0; turn < 2; ++turn) {
    Host& old = *primary;
    Host& heir = hosts[turn];
    const auto from = lose_primary_and_promote(heir);
    ASSERT_TRUE(from) << story_;
    std::erase(followers_, &heir);
    ASSERT_NO_FATAL_FAILURE(expect_nothing_lost_after(*from));

    // The old primary's unit starts it before the new one runs.
    if (chance(50)) {
      restart_primary(1);
      bring_all_up();
      commit_some(old);
      run_for(5s);
      ASSERT_NO_FATAL_FAILURE(expect_nothing_lost_after(*from));
    }
    take_down(old);
    if (chance(30)) try_promoting(heir);

    primary = &heir;
    confirmed_.clear();
    for (Host* host : followers_) {
      take_down(*host);
      host->options.primaries = {old.address(), "f0:7", "f1:7"};
    }
    restart_primary(1);
    bring_all_up();
    commit_some(heir);
    if (chance(50)) take_down(heir);
    ASSERT_FALSE(restores(old)) << story_;
    restart_primary(1);
    if (followers_.size() < 2) bring_up(add_follower(true));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SuccessionRule, testing::Range(0U, 200U));

}  // namespace
}  // namespace tidemark::fleet_test
