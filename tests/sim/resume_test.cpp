// Followers whose contacts are short or whose disks are small get there, and pay for little twice.
#include "fleet/frames.h"
#include "sim/fresh_copy.h"
#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

class Resuming : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  Resuming() {
    settings.keys = 6000;
    settings.readers_keep_versions = false;
    settings.store.checkpoint_interval = 500ms;
    settings.store.log_segment_bytes = 4096;
    settings.fleet.chunk_bytes = settings.fleet.step_bytes = 2000;
    settings.replica.step_bytes = settings.replica.save_bytes = 4000;
    settings.fleet.piece_bytes = 1000;
    settings.fleet.window_bytes = 8000;
    settings.fleet.spool_keep = settings.fleet.spool_linger = settings.fleet.ring_reach = 1s;
  }

  static uint64_t received(Cluster& cluster, const Machine& machine) {
    return cluster.network.wire_bytes(machine.name).received;
  }
  static bool current(Cluster& cluster, Machine& machine) {
    return cluster.version(machine) == cluster.version(cluster.primary());
  }

  // Leaves the last follower stopped, with nothing or with a version of which nothing is left. Returns the
  // bytes that it takes to catch up in one go, as measured on the first.
  uint64_t fall_behind(Cluster& cluster) {
    Machine& ship = cluster.machines.back();
    for (Machine* machine : {&cluster.follower(), &ship}) {
      cluster.stop(*machine, Stop::kClean);
      if (GetParam() % 2 == 0) wipe_data(cluster, *machine);
    }
    cluster.writer.load(1);
    cluster.run_for(5s);
    const uint64_t before = received(cluster, cluster.follower());
    cluster.start(cluster.follower());
    converge();
    return received(cluster, cluster.follower()) - before;
  }
};

TEST_P(Resuming, ShortContactsAddUpWhateverTheTargetAndTheSource) {
  settings.followers = 2;
  settings.relays = 1;
  Cluster& cluster = begin(GetParam());
  Machine& relay = cluster.follower();
  Machine& ship = cluster.follower(1);
  const uint64_t transfer = fall_behind(cluster);
  const uint64_t base = directory_bytes(ship);
  const uint64_t ship_before = received(cluster, ship);
  const uint64_t relay_before = received(cluster, relay);
  cluster.network.set_conditions(ship.name, {.bytes_per_second = transfer / 5});
  for (int contact = 0; !current(cluster, ship); ++contact) {
    ASSERT_LT(contact, 12) << cluster.describe();
    cluster.stop(ship, cluster.random.pick(std::array{Stop::kClean, Stop::kKill, Stop::kPowerLoss}));
    EXPECT_LE(directory_bytes(ship), base + 1.2 * fresh_copy_bytes(cluster.view(cluster.primary())));
    // About a third of the leaves change, and every spool goes.
    cluster.writer.load(0.04);
    cluster.run_for(settings.fleet.drop_limit + 3s);
    ASSERT_EQ(cluster.primary().status().spool_bytes + relay.status().spool_bytes, 0);
    ship.options.primaries = {cluster.machines[contact % 2].address()};
    cluster.start(ship);
    const uint64_t until = received(cluster, ship) + transfer / 5;
    ASSERT_TRUE(cluster.run_until([&] { return received(cluster, ship) > until || current(cluster, ship); }));
  }
  const uint64_t changed = received(cluster, relay) - relay_before;
  EXPECT_LE(received(cluster, ship) - ship_before, 1.3 * transfer + changed);
  converge();
  expect_sound(ship);
}

TEST_P(Resuming, BadChunksCostNoneOfThoseBeforeThem) {
  settings.followers = 2;
  Cluster& cluster = begin(GetParam());
  Machine& ship = cluster.follower(1);
  const uint64_t transfer = fall_behind(cluster);
  const uint64_t before = received(cluster, ship);
  unsigned spoilt = 0;
  bool at_start = true;
  cluster.excuses_refusals = true;
  cluster.network.set_tamper([&](const std::string&, const std::string& to, Message message) {
    Frame frame = decode_frame(*message);
    auto* piece = std::get_if<Piece>(&frame);
    if (to != ship.name || piece == nullptr) return std::vector{message};
    const bool due = spoilt < 3 && received(cluster, ship) - before > (spoilt + 1) * transfer / 4;
    if (!std::exchange(at_start, piece->ends_chunk) || piece->ends_body || !due) return std::vector{message};
    // The chunk's index, so that it unpacks and does not fit.
    piece->bytes[1] ^= 4;
    ++spoilt;
    return std::vector{encode_frame(frame)};
  });
  cluster.network.set_conditions(ship.name, {.bytes_per_second = transfer / 5});
  cluster.start(ship);
  converge();
  cluster.network.set_tamper({});
  EXPECT_EQ(ship.status().transfers_refused, 3);
  EXPECT_LE(received(cluster, ship) - before, 1.3 * transfer);
  EXPECT_EQ(ship.extra_snapshots(), 0);
  expect_sound(ship);
}

class SmallDisk : public Resuming {
 protected:
  // The follower has a tenth of the keys, and room for half.
  Cluster& begin_with_little() {
    Cluster& cluster = begin(GetParam());
    Machine& follower = cluster.follower();
    cluster.run_for(5s);
    whole_ = directory_bytes(follower);
    cluster.stop(follower, Stop::kClean);
    wipe_data(cluster, follower);
    cluster.writer.purge(0.9);
    cluster.start(follower);
    converge();
    follower.full = true;
    follower.disk.set_capacity(follower.disk.bytes_in_use() + whole_ / 2);
    return cluster;
  }

  static void fill_up(Cluster& cluster) {
    cluster.writer.load(1);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.follower().status().state == NodeState::kNoSpace; }));
  }

  static void expect_to_stay_full(Cluster& cluster) {
    const uint64_t bodies = cluster.primary().status().bodies_encoded;
    for (int second = 0; second < 130; ++second) {
      cluster.writer.load(1e-4);
      ASSERT_FALSE(
          cluster.run_until([&] { return cluster.follower().status().state != NodeState::kNoSpace; }, 1s));
    }
    EXPECT_LE(cluster.primary().status().bodies_encoded - bodies, 8);
  }

  uint64_t whole_ = 0;
};

TEST_P(SmallDisk, AFullFollowerMovesToATargetThatFits) {
  Cluster& cluster = begin_with_little();
  Machine& follower = cluster.follower();
  fill_up(cluster);
  cluster.run_for(cluster.random.between(0s, 10s));
  if (GetParam() % 2 == 0) cluster.restart(follower, Stop::kPowerLoss, 10ms);
  cluster.writer.purge(0.9);
  converge(30s);
  EXPECT_EQ(follower.extra_snapshots(), 0);
  expect_sound(follower);
}

TEST_P(SmallDisk, OneThatFilledUpByStepsDoesToo) {
  settings.store.checkpoint_interval = 20s;
  settings.fleet.step_bytes = settings.replica.step_bytes = 1 << 20;
  Cluster& cluster = begin_with_little();
  for (int steps = 0; cluster.follower().status().state != NodeState::kNoSpace; ++steps) {
    ASSERT_LT(steps, 500);
    cluster.writer.load(0.01);
    cluster.run_for(200ms);
  }
  cluster.writer.purge(0.99);
  converge(30s);
  expect_sound(cluster.follower());
}

TEST_P(SmallDisk, OneThatCouldStillGetStepsIsNotGivenTheSameAgain) {
  settings.fleet.ring_reach = 10min;
  settings.replica.save_bytes = 1 << 20;
  settings.fleet.step_bytes = settings.replica.step_bytes = 1 << 20;
  Cluster& cluster = begin_with_little();
  for (int steps = 0; cluster.follower().status().state != NodeState::kNoSpace; ++steps) {
    ASSERT_LT(steps, 500);
    cluster.writer.load(0.01);
    cluster.run_for(200ms);
  }
  cluster.writer.purge(0.99);
  converge(30s);
  expect_sound(cluster.follower());
}

TEST_P(SmallDisk, OneThatNothingFitsSaysSoKeepsItsWorkAndSparesItsLink) {
  settings.replica.size_trusted = {};  // so that it has work to keep
  Cluster& cluster = begin_with_little();
  Machine& follower = cluster.follower();
  const uint64_t before = received(cluster, follower);
  fill_up(cluster);
  const uint64_t first_try = received(cluster, follower) - before;
  expect_to_stay_full(cluster);

  const uint64_t stuck = received(cluster, follower);
  follower.disk.set_capacity(UINT64_MAX);
  converge(10s);
  // About half was staged.
  EXPECT_LE(received(cluster, follower) - stuck, 1.5 * first_try);
  expect_sound(follower);
}

TEST_P(SmallDisk, OneThatAnEstimateMayHaveStoppedSaysSoJustAsSteadily) {
  const auto bytes_until_in_step = [&] {
    Cluster& cluster = begin_with_little();
    Machine& follower = cluster.follower();
    const uint64_t before = received(cluster, follower);
    fill_up(cluster);
    expect_to_stay_full(cluster);
    follower.disk.set_capacity(UINT64_MAX);
    converge(10s);
    expect_sound(follower);
    return received(cluster, follower) - before;
  };
  const uint64_t with_estimates = bytes_until_in_step();
  // An early stop leaves less work to keep, and must make up for that with fewer tries.
  settings.replica.size_trusted = {};
  EXPECT_LE(with_estimates, 1.2 * bytes_until_in_step());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Resuming, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, SmallDisk, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tidemark::sim
