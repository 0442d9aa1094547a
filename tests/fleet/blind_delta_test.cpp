// A follower whose data outgrows its cache, and that is more than a few seconds late, gets a blind delta.
#include "fleet/fleet_rig.h"
#include "transfer/instruction.h"

namespace tidemark::fleet_test {
namespace {

class BlindDeltas : public Fleet {
 protected:
  static constexpr unsigned kAllKeys = 20'000;

  BlindDeltas() {
    restart_primary([](FleetTuning& tuning) { tuning.ring_bytes = 64 << 10; });
    load(kAllKeys);
  }

  void restart_primary(const std::function<void(FleetTuning&)>& change = [](FleetTuning&) {}) {
    stop(first);
    change(first.options.fleet);
    start_primary(first);
  }

  Host& add_ship(const Host& source) {
    Host& host = add(fmt::format("ship{}", hosts.size()));
    host.options.source = source.address();
    host.options.store.cache_bytes = 256 << 10;
    return host;
  }

  // Changes a thousand keys in 40 s, mostly in different leaves.
  void load_for(Duration time) {
    for (const Instant end = world.clock.now() + time; world.clock.now() < end; run_for(200ms))
      write(5, kAllKeys);
  }

  Host& leave(Host& ship, Duration time = 40s) {
    if (!ship.node) join(ship);
    load_for(2s);
    lose_power(ship);
    load_for(time);
    return ship;
  }

  void come_back(Host& ship) {
    start(ship);
    ASSERT_TRUE(in_step(ship, 60s));
  }

  // It is then well into its blind delta.
  void come_back_slowly(Host& ship) {
    network.set_conditions(ship.name, {.bytes_per_second = 300'000, .delay = 20ms});
    start(ship);
    ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.bytes_done > 50'000; }));
    ASSERT_EQ(ship.status().blind_deltas, 0);
  }

  static uint64_t reads(const Host& host) { return host.status().store.pages_read; }
};

TEST_F(BlindDeltas, BringAFollowerBackWithAFractionOfTheReads) {
  Host& ship = join(add_ship(first));
  Host& old = add_ship(first);
  network.set_release(old.name, PeerRelease::k0_5);
  join(old);
  load_for(2s);
  lose_power(old);
  leave(ship);
  for (Host* each : {&ship, &old}) come_back(*each);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  EXPECT_EQ(old.status().blind_deltas, 0);
  EXPECT_LT(2 * reads(ship), reads(old));
  expect_all_exact();
}

TEST_F(BlindDeltas, AreNotForAFollowerWithRoomInItsCacheOrOneThatSparesItsLink) {
  join(add_ship(first));
  Host& paced = add_ship(first);
  paced.options.pace = 100ms;
  for (Host* host : {&add("roomy"), &paced}) {
    come_back(leave(*host, 25s));
    EXPECT_EQ(host->status().blind_deltas, 0);
  }
  expect_all_exact();
}

TEST_F(BlindDeltas, FollowALongBody) {
  Host& ship = leave(add_ship(first), 2s);
  for (int round = 0; round < 2; ++round) load(kAllKeys);
  network.set_conditions(ship.name, {.bytes_per_second = 300'000, .delay = 20ms});
  first.options.fleet.costs.longest_blind_steps = 4s;
  restart_primary();
  start(ship);
  load_for(20s);
  EXPECT_GE(ship.status().blind_deltas, 1);
  EXPECT_LT(ship.status().deltas_applied, 80);
  expect_all_exact();
}

// Its own link is of 0.5.0, or its relay's is.
class NoBlindDelta : public BlindDeltas, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(BelowARelay, NoBlindDelta, testing::Bool());

TEST_P(NoBlindDelta, BlindStepsFollowABodyHoweverLongItTook) {
  restart_primary([](FleetTuning& tuning) {
    tuning.ring_keep = 5s;
    tuning.backlog_bytes = 8 << 20;
  });
  const Host* source = &first;
  if (GetParam()) {
    Host& relay = add_relay("relay");
    relay.options.fleet.ring_keep = 5s;
    network.set_release(relay.name, PeerRelease::k0_5);
    source = &join(relay);
  }
  Host& ship = add_ship(*source);
  if (!GetParam()) network.set_release(ship.name, PeerRelease::k0_5);
  leave(ship, 2s);
  load(2 * kAllKeys);
  load_for(25s);
  network.set_conditions(ship.name, {.bytes_per_second = 400'000, .delay = 20ms});
  unsigned bodies = 0;
  tamper<BodyStart>([&](const auto&, const auto&, BodyStart&) { ++bodies; });
  start(ship);
  load_for(8s);
  ASSERT_EQ(ship.status().deltas_applied, 0);
  load_for(30s);
  EXPECT_EQ(ship.state(), NodeState::kInStep);
  EXPECT_EQ(bodies, 1);
  EXPECT_GT(ship.status().blind_steps, 40);
  network.set_tamper({});
  expect_all_exact();
}

TEST_F(BlindDeltas, AreKeptForNoLongerThanSaidAndThenTakeNoRoom) {
  restart_primary([](FleetTuning& tuning) { tuning.patch_keep = 60s; });
  Host& ship = leave(add_ship(first), 50s);
  EXPECT_GT(first.status().spool_bytes, 100'000);
  load_for(80s);
  EXPECT_EQ(first.status().spool_bytes, 0);
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 0);
  expect_all_exact();
}

TEST_F(BlindDeltas, AreMadeFromMemoryIfThePrimaryHasNoRoomForFiles) {
  restart_primary([](FleetTuning& tuning) {
    tuning.spool_budget_bytes = 4096;
    tuning.backlog_bytes = 4 << 20;
  });
  Host& ship = leave(add_ship(first));
  EXPECT_EQ(first.status().spool_bytes, 0);
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  expect_all_exact();
}

TEST_F(BlindDeltas, DoWithoutKeptPatchesThatCannotBeRead) {
  Host& ship = leave(add_ship(first));
  unsigned failed = 0;
  first.disk.set_fault_hook([&](const DiskOperation& operation) {
    const bool fails =
        operation.kind == DiskOperation::Kind::kRead && operation.path.contains("spool") && failed == 0;
    failed += fails ? 1 : 0;
    return fails ? DiskFault::kError : DiskFault::kNone;
  });
  come_back(ship);
  first.disk.set_fault_hook({});
  EXPECT_EQ(failed, 1);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  expect_all_exact();
}

TEST_F(BlindDeltas, CrossAGapInTheStepsAndARestartOfThePrimary) {
  join(add_ship(first));
  Host& ship = leave(add_ship(first), 5s);
  restart_primary();
  load_for(20s);
  write(600, kAllKeys);
  load_for(20s);
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  expect_all_exact();
}

TEST_F(BlindDeltas, GiveWayToADeltaThatPatchesLargeValues) {
  std::string document = world.random.bytes(100'000);
  const auto edit = [&] {
    document[world.random.below(document.size())] ^= 1;
    Commit commit;
    commit.put("document", document);
    world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); });
  };
  edit();
  Host& ship = leave(add_ship(first), {});
  for (int second = 0; second < 30; ++second, run_for(1s)) edit();
  const uint64_t before = received(ship);
  come_back(ship);
  EXPECT_LT(received(ship) - before, document.size() / 2);
  expect_all_exact();
}

TEST_F(BlindDeltas, GoOnFromTheirLastByteAfterACutAndAfterAPowerLoss) {
  Host& ship = leave(add_ship(first), 120s);
  const uint64_t encoded = first.status().bodies_encoded;
  come_back_slowly(ship);
  network.cut(ship.name);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfer.bytes_done > 150'000; }));
  lose_power(ship);
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  EXPECT_EQ(first.status().bodies_encoded, encoded + 1);
  expect_all_exact();
}

TEST_F(BlindDeltas, AreBuiltOnByTheNextPrimaryWhichHasNoPatches) {
  Host& ship = leave(add_ship(first), 120s);
  come_back_slowly(ship);
  lose_power(first);
  start_primary(first);
  load_for(5s);
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(BlindDeltas, WaitForRoomOnAFullDisk) {
  Host& ship = leave(add_ship(first), 120s);
  come_back_slowly(ship);
  ship.disk.set_fault_hook([](const DiskOperation& operation) {
    return operation.kind == DiskOperation::Kind::kWrite && operation.path.ends_with("data")
               ? DiskFault::kFull
               : DiskFault::kNone;
  });
  ASSERT_TRUE(within(10s, [&] { return ship.state() == NodeState::kNoSpace; }));
  ship.disk.set_fault_hook({});
  expect_all_exact();
}

TEST_F(BlindDeltas, LeaveAFollowerThatIsPromotedWithEveryKey) {
  Host& ship = add_ship(first);
  ship.options.replica.step_bytes = 8 << 20;
  come_back(leave(ship, 12s));
  ASSERT_EQ(ship.status().blind_deltas, 1);
  ASSERT_GT(ship.status().store.log_bytes, 30'000);
  const Model data = contents(*first.node->replica().view());
  stop(first);
  lose_power(ship);
  replace_file(ship.disk, ship.options.directory / kKeyFile,
               read_file(first.disk, first.options.directory / kKeyFile));
  ASSERT_EQ(attempt(promote, ship).refusal, "");
  start_primary(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().ready; }));
  EXPECT_EQ(contents(*ship.node->replica().view()), data);
}

TEST_F(BlindDeltas, ComeThroughRelaysWhichEncodeNothing) {
  Host& upper = join(add_relay("upper"));
  Host& lower = add_relay("lower");
  lower.options.source = upper.address();
  Host& ship = leave(add_ship(join(lower)));
  const uint64_t encoded = upper.status().bodies_encoded + lower.status().bodies_encoded;
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 1);
  EXPECT_EQ(upper.status().bodies_encoded + lower.status().bodies_encoded, encoded);
  expect_all_exact();
}

TEST_F(BlindDeltas, DoNotPassARelayOfTheReleaseBefore) {
  Host& upper = add_relay("upper");
  network.set_release(upper.name, PeerRelease::k0_5);
  Host& lower = add_relay("lower");
  lower.options.source = join(upper).address();
  Host& ship = leave(add_ship(join(lower)));
  network.set_tamper([](const std::string& from, const std::string& to, const Message& message) {
    EXPECT_FALSE((from == "upper" || to == "upper") &&
                 (is_one_of<BlindCopyRequest, BlindCopyStart>(message)));
    return std::vector{message};
  });
  come_back(ship);
  EXPECT_EQ(ship.status().blind_deltas, 0);
  expect_all_exact();
}

TEST_F(BlindDeltas, AreFewHoweverManyFollowersReturnFromDifferentVersions) {
  constexpr unsigned kShips = 16;
  Host& relay = add_relay("relay");
  relay.options.fleet.max_children = kShips;
  join(relay);
  std::vector<Host*> ships;
  while (ships.size() < kShips) ships.push_back(&join(add_ship(relay)));
  for (Host* ship : ships) leave(*ship, {});
  load_for(100s);
  const uint64_t encoded = first.status().bodies_encoded;
  const uint64_t copied = relay.status().bodies_copied;
  for (Host* ship : ships) start(*ship);
  ASSERT_TRUE(all_in_step(60s));
  for (Host* ship : ships) EXPECT_EQ(ship->status().blind_deltas, 1);
  EXPECT_LE(first.status().bodies_encoded - encoded, 6);
  EXPECT_LE(relay.status().bodies_copied - copied, 6);
  expect_all_exact();
}

// The root still comes out right, since no hash has changed.
// A restart leaves out so many versions that a cell of them reaches back to the first.
TEST_F(BlindDeltas, ThatAreSharedDoNotReachBackIntoALoad) {
  Host& one = join(add_ship(first));
  Host& other = join(add_ship(first));
  load_for(1s);
  lose_power(one);
  load_for(1s);
  lose_power(other);
  Host& stays = join(add_ship(first));
  lose_power(first);
  start_primary(first);
  ASSERT_TRUE(in_step(stays));
  load_for(40s);
  // The later base first, so that its delta does not serve the other.
  for (Host* ship : {&other, &one}) come_back(*ship);
  EXPECT_EQ(one.status().blind_deltas, 1);
  EXPECT_LT(one.status().fleet_bytes_received, 1.5 * other.status().fleet_bytes_received);
  expect_all_exact();
}

TEST_F(BlindDeltas, AreRefusedIfARelayHasChangedAPatch) {
  expects_refusals = true;
  restart_primary([](FleetTuning& tuning) { tuning.chunk_bytes = tuning.piece_bytes = 1 << 20; });
  Host& relay = add_relay("relay");
  relay.options.fleet.piece_bytes = 1 << 20;
  Host& ship = leave(add_ship(join(relay)), 10s);
  unsigned changed = 0;
  std::string chunk;
  network.set_tamper([&](const std::string& from, const std::string& /*to*/, const Message& message) {
    if (from != relay.name || !is_one_of<Piece>(message)) return std::vector{message};
    Piece piece = std::get<Piece>(decode_frame(*message));
    chunk += piece.bytes;
    if (!piece.ends_chunk) return std::vector<Message>();
    std::string raw = unpack(std::exchange(chunk, {}));
    for (InstructionReader reader(ChunkParts::split(raw)); !reader.done();) {
      const Instruction instruction = reader.next();
      if (instruction.op != Op::kPatchLeaf || changed > 0) continue;
      const Bytes value = instruction.record.value;
      raw[value.data() + sizeof(Digest) + 60 - raw.data()] ^= 1;
      ++changed;
    }
    piece.bytes = pack(raw);
    return std::vector{encode_frame(piece)};
  });
  start(ship);
  ASSERT_TRUE(within(10s, [&] { return ship.status().transfers_refused > 0; }));
  EXPECT_EQ(changed, 1);
  network.set_tamper({});
  expect_all_exact();
  EXPECT_EQ(ship.status().store.bad_page_reads, 0);
}

TEST_F(BlindDeltas, GiveWayToOrdinaryOnesOnALinkThatCannotGainWithThem) {
  restart_primary([](FleetTuning& tuning) { tuning.costs.narrow_link = 0; });
  Host& ship = add_ship(first);
  join(ship);
  // Small changes of scattered keys, for which a hash is most of the cost.
  const auto load_small = [&](Duration time) {
    for (const Instant end = world.clock.now() + time; world.clock.now() < end; run_for(200ms)) {
      Commit commit;
      for (int i = 0; i < 100; ++i)
        commit.put(TestStore::key(static_cast<int>(world.random.below(kAllKeys))) + "+",
                   world.random.bytes(1));
      first.node->commit({commit}, [](const auto&) {});
    }
  };
  load_small(2s);
  lose_power(ship);
  load_small(30s);
  network.set_conditions(ship.name, {.bytes_per_second = 12'000});
  start(ship);
  load_small(100s);
  EXPECT_GE(ship.status().blind_deltas, 1);
  EXPECT_LE(ship.status().blind_deltas, 2);
  EXPECT_EQ(ship.state(), NodeState::kInStep);
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
