// A crowd that returns, and a fleet that starts empty: the primary's work must not grow with their size.
#include <set>

#include "fleet/frames.h"
#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

class Convoy : public Scenario {
 protected:
  Convoy() {
    settings.keys = 2000;
    settings.readers_keep_versions = false;
    settings.fleet.chunk_bytes = settings.replica.step_bytes = settings.replica.save_bytes = 8000;
    settings.fleet.piece_bytes = 2000;
    settings.fleet.window_bytes = 32'000;
    settings.fleet.max_children = 3;
  }

  static uint64_t encoded_by_followers(Cluster& cluster) {
    uint64_t bodies = 0;
    for (Machine& machine : cluster.machines)
      bodies += machine.is_primary || machine.node() == nullptr ? 0 : machine.status().bodies_encoded;
    return bodies;
  }

  struct Encoded {
    uint64_t by_primary = 0;
    uint64_t by_relays = 0;
    uint64_t most_by_a_relay = 0;
  };

  // Thirty ships leave forty relays one by one, and return together.
  Encoded bodies_for_a_return() {
    settings.relays = 40;
    settings.followers = 70;
    Cluster& cluster = begin();
    const auto commit = [&](int count) {
      for (; count > 0; --count) {
        cluster.writer.load(0.005);
        cluster.run_for(1100ms);
      }
    };
    for (size_t i = settings.relays; i < settings.followers; ++i) {
      cluster.stop(cluster.follower(i), Stop::kPowerLoss);
      cluster.network.set_conditions(cluster.follower(i).name, {.bytes_per_second = 50'000, .delay = 50ms});
      commit(i % 2 == 0 ? 1 : 0);
    }
    commit(54);
    const uint64_t by_primary = cluster.primary().status().bodies_encoded;
    std::vector<uint64_t> by_relay;
    for (size_t i = 0; i < settings.relays; ++i)
      by_relay.push_back(cluster.follower(i).status().bodies_encoded);
    for (size_t i = settings.relays; i < settings.followers; ++i) cluster.start(cluster.follower(i));
    converge(10s);
    Encoded encoded{cluster.primary().status().bodies_encoded - by_primary};
    for (size_t i = 0; i < settings.relays; ++i) {
      const uint64_t bodies = cluster.follower(i).status().bodies_encoded - by_relay[i];
      encoded.by_relays += bodies;
      encoded.most_by_a_relay = std::max(encoded.most_by_a_relay, bodies);
    }
    return encoded;
  }
};

TEST_F(Convoy, ShipsThatLeftOneByOneCostThePrimaryAFewBodiesAndRelaysOneEachAtMost) {
  const Encoded encoded = bodies_for_a_return();
  EXPECT_LE(encoded.by_primary, 3);
  EXPECT_LE(encoded.by_relays, settings.followers - settings.relays);
  EXPECT_LE(encoded.most_by_a_relay, 1);
}

TEST_F(Convoy, TheyShareAFewBodiesAndNoRelayEncodesWhereRelaysReadTheirDisks) {
  settings.store.cache_bytes = 64 << 10;
  settings.store.checkpoint_interval = 1s;
  const Encoded encoded = bodies_for_a_return();
  EXPECT_LE(encoded.by_primary, 5);
  EXPECT_EQ(encoded.by_relays, 0);
}

// Only large deltas wait for each other. Small ones begin in the order of the calls, so more are made.
TEST_F(Convoy, TheyShareFewerIfTheirDeltasAreLarge) {
  settings.store.cache_bytes = 64 << 10;
  settings.store.checkpoint_interval = 1s;
  settings.fleet.costs.least_gathered_pages = 1;
  const Encoded encoded = bodies_for_a_return();
  EXPECT_LE(encoded.by_primary, 3);
  EXPECT_EQ(encoded.by_relays, 0);
}

// As at 200 GB. Ships come back over a minute, and one relay loses power meanwhile.
TEST_F(Convoy, ABodyThatTakesMinutesToEncodeIsSharedAndNoShipStartsOver) {
  settings.relays = 6;
  settings.followers = 14;
  settings.store.cache_bytes = 64 << 10;
  settings.store.checkpoint_interval = 1s;
  settings.fleet.chunk_bytes = 1000;
  settings.fleet.step_bytes = 8000;  // or relays could feed the ships with steps
  Cluster& cluster = begin();
  std::vector<Machine*> ships;
  for (size_t i = settings.relays; i < settings.followers; ++i) {
    ships.push_back(&cluster.follower(i));
    cluster.stop(*ships.back(), Stop::kClean);
  }
  // Relays take the places that ships had at the primary. A ship there would first wait for a survey of its
  // large values, which reads as much of so small a tree as the body does.
  for (size_t i = 0; i < settings.relays; ++i) {
    cluster.run_for(5s);
    if (cluster.follower(i).status().depth > 1) restart_cleanly(cluster.follower(i));
  }
  const Version left_at = cluster.version(cluster.primary());
  cluster.writer.load(0.5);
  cluster.run_for(10min);
  cluster.writer.load(0.001);
  Machine& primary = cluster.primary();
  const uint64_t by_primary = primary.status().bodies_encoded;
  const uint64_t pages = primary.status().store.used_bytes / settings.geometry.page_size;
  primary.audited = false;
  primary.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kRead && operation.path.ends_with("/data"))
      cluster.scheduler.sleep(Duration(10min) / pages);
    return DiskFault::kNone;
  });
  std::set<std::string> begun;
  cluster.network.set_tamper([&](const auto& /*from*/, const std::string& to, const Message& message) {
    const Frame frame = decode_frame(*message);
    if (const auto* piece = std::get_if<Piece>(&frame); piece != nullptr && piece->ends_chunk)
      begun.insert(to);
    const auto* start = std::get_if<BodyStart>(&frame);
    EXPECT_FALSE(start != nullptr && begun.contains(to) && start->offer.base.version <= left_at &&
                 start->first_chunk == 0 && !start->offer.builds_on_partial)
        << to << " started over";
    return std::vector{message};
  });
  for (Machine* ship : ships) {
    cluster.start(*ship);
    cluster.run_for(8s);
  }
  const auto receiving = [](const Machine* ship) { return ship->status().transfer.bytes_done > 0; };
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(ships, receiving); }, 5min));
  ASSERT_EQ(ships.back()->status().transfer.bytes_total, 0) << "the body is complete already";
  const auto relay = std::ranges::find(cluster.machines, ships.back()->status().source, &Machine::address);
  ASSERT_NE(&*relay, &primary);
  cluster.stop(*relay, Stop::kPowerLoss);
  const auto current = [&](Machine* ship) { return cluster.version(*ship) == cluster.version(primary); };
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::all_of(ships, current); }, 20min));
  primary.disk.set_fault_hook({});
  cluster.network.set_tamper({});
  EXPECT_GE(begun.size(), ships.size());
  EXPECT_EQ(primary.status().bodies_encoded - by_primary, 1);
  for (size_t i = 0; i < settings.relays; ++i) {
    if (cluster.follower(i).node() != nullptr) {
      EXPECT_EQ(cluster.follower(i).status().bodies_encoded, 0) << i;
    }
  }
}

TEST_F(Convoy, AShortDeltaPassesALongOneInTheQueue) {
  settings.relays = 0;
  settings.followers = 3;
  settings.store.cache_bytes = 64 << 10;
  settings.store.checkpoint_interval = 1s;
  settings.fleet.step_bytes = 8000;
  settings.fleet.chunk_bytes = 1000;
  settings.fleet.max_encoders = 1;
  Cluster& cluster = begin();
  for (size_t i = 0; i < 3; ++i) {
    cluster.stop(cluster.follower(i), Stop::kClean);
    for (int commit = 0; commit < 4; ++commit) {
      cluster.writer.load(0.2);
      cluster.run_for(5min);
    }
  }
  cluster.writer.load(0.001);
  std::vector<std::string> order;
  cluster.network.set_tamper([&](const auto& /*from*/, const std::string& to, const Message& message) {
    if (is_one_of<BodyStart>(message)) order.push_back(to);
    // The large values would be surveyed first, in the order of arrival.
    Frame frame = decode_frame(*message);
    if (auto* hello = std::get_if<Hello>(&frame)) hello->ask.fresh = true;
    return std::vector{encode_frame(frame)};
  });
  cluster.primary().audited = false;
  cluster.primary().disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kRead) cluster.scheduler.sleep(10ms);
    return DiskFault::kNone;
  });
  for (size_t i = 0; i < 3; ++i) {
    cluster.start(cluster.follower(i));
    cluster.run_for(200ms);
  }
  converge(5min);
  cluster.primary().disk.set_fault_hook({});
  cluster.network.set_tamper({});
  EXPECT_EQ(order,
            (std::vector{cluster.follower(0).name, cluster.follower(2).name, cluster.follower(1).name}));
}

TEST_F(Convoy, AWholeTreeIsSeededInLittleMoreThanTheTimeOfOneFollower) {
  settings.relays = settings.followers = 40;
  Cluster& cluster = begin();
  const uint64_t bytes = take_backup(cluster, cluster.primary())->size();
  const auto time_to_seed = [&](size_t followers) {
    for (size_t i = 0; i < settings.followers; ++i) cluster.stop(cluster.follower(i), Stop::kKill);
    cluster.run_for(5min);
    const Instant began = cluster.clock.now();
    for (size_t i = 0; i < followers; ++i) {
      wipe_data(cluster, cluster.follower(i));
      cluster.network.set_conditions(cluster.follower(i).name, {.bytes_per_second = bytes / 20});
      cluster.start(cluster.follower(i));
    }
    converge(5min);
    return cluster.clock.now() - began;
  };
  const Duration alone = time_to_seed(1);
  const Duration all = time_to_seed(settings.followers);
  RecordProperty("ratio", std::to_string(1.0 * all / alone));
  EXPECT_LT(all, alone * 3 / 2);
  EXPECT_LE(cluster.primary().status().direct_followers, 2 * settings.fleet.max_children);
  EXPECT_EQ(encoded_by_followers(cluster), 0);
}

}  // namespace
}  // namespace tidemark::sim
