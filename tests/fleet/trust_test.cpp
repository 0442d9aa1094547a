// What crosses the fleet besides data: acknowledgements, vouchers, evidence, revocations and repairs.
#include "fleet/fleet_rig.h"
#include "replica/offline/offline.h"

namespace tidemark::fleet_test {
namespace {

// The primary feeds `relay`, which feeds `ship`.
class Chain : public Fleet {
 protected:
  Chain() {
    load(2000);
    ship.options.source = relay.address();
    join(relay);
    join(ship);
  }
  static ReplicaOptions offline(const Host& host) {
    return {host.options.directory, host.options.state_directory};
  }
  void roll_back_primary_after(const std::function<void()>& meanwhile) {
    stop(first);
    SimDisk old;
    for (const char* path : {"/db", "/state"}) old.copy_tree(first.disk, path, path);
    start_primary(first);
    meanwhile();
    stop(first);
    for (const char* path : {"/db", "/state"}) first.disk.copy_tree(old, path, path);
  }
  // Damages the stored copies of the leaf that holds this key.
  void rot_leaf(Host& host, int number) {
    const std::string value = *host.node->replica().view()->get(TestStore::key(number));
    stop(host);
    const std::string data = read_file(host.disk, "/db/data");
    for (size_t at = data.find(value); at != std::string::npos; at = data.find(value, at + 1)) {
      host.disk.rot("/db/data", at);
    }
    host.disk.evict_cache();
  }
  static bool readable(const Host& host, int number) {
    return !code_thrown_by([&] { (void)host.node->replica().view()->get(TestStore::key(number)); });
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
};

TEST_F(Chain, AFollowerAsksForARepairAsSoonAsItKnowsOfDamage) {
  ship.options.replica.scrub_bytes_per_second = 0;
  for (int round = 0; round < 4; ++round) {
    rot_leaf(ship, 400 * round);
    join(ship);
    run_for(5s + round * 250ms);
    ASSERT_FALSE(readable(ship, 400 * round));
    ASSERT_TRUE(within(1s, [&] { return ship.status().damaged_ranges > 0; }));
    EXPECT_TRUE(within(250ms, [&] { return readable(ship, 400 * round); })) << round;
  }
}

TEST_F(Chain, ANewFollowerIsNotVouchedForByARelayAlone) {
  stop(first);
  add("new").options.source = relay.address();
  Host& newcomer = hosts.back();
  start(newcomer);
  run_for(10s);
  EXPECT_EQ(newcomer.version(), relay.version());
  EXPECT_EQ(newcomer.state(), NodeState::kLoading);
  start_primary(first);
  EXPECT_TRUE(in_step(newcomer, 3s));
}

TEST_F(Chain, EvidenceFromBehindARelayFencesAPrimaryThatLostCommits) {
  expects_refusals = true;
  stop(relay);
  stop(ship);
  Version lost = 0;
  roll_back_primary_after([&] {
    ship.options.source.clear();
    lost = write();
    join(ship);
    stop(ship);
  });
  start_primary(first);
  for (int i = 0; i < 5; ++i) write();
  join(relay);
  ship.options.source = relay.address();
  start(ship);
  EXPECT_TRUE(within(3s, [&] { return first.state() == NodeState::kFenced; }));
  run_for(3s);
  EXPECT_EQ(ship.state(), NodeState::kDiverged);
  EXPECT_EQ(ship.version(), lost);
  EXPECT_THAT(relay.status().state_reason, testing::HasSubstr("fenced"));
}

TEST_F(Chain, AFollowerIsNoLongerDivergedOnceThePrimaryHasItsDataBackThoughNoAnswerSaysSo) {
  expects_refusals = true;
  SimDisk right;
  roll_back_primary_after([&] {
    write(50);
    ASSERT_TRUE(all_in_step());
    stop(first);
    for (const char* path : {"/db", "/state"}) right.copy_tree(first.disk, path, path);
    start_primary(first);
  });
  network.isolate("relay");
  start_primary(first);
  run_for(2s);
  network.heal();
  ASSERT_TRUE(within(5s, [&] { return relay.state() == NodeState::kDiverged; }));
  stop(first);
  for (const char* path : {"/db", "/state"}) first.disk.copy_tree(right, path, path);
  // As from a primary that is still calling its roll.
  tamper<Answer>([](const auto&, const auto&, Answer& answer) { answer.position.reset(); });
  start_primary(first);
  write();
  EXPECT_TRUE(in_step(relay));
}

TEST_F(Chain, AfterARestoreAbandonedFollowersTakeASnapshotAndSaySo) {
  expects_refusals = true;
  roll_back_primary_after([&] {
    write(50);
    ASSERT_TRUE(all_in_step());
  });
  restore_directory(first.environment, offline(first), std::nullopt);
  start_primary(first);
  write();
  expect_all_exact();
  for (const Host& host : hosts) {
    EXPECT_EQ(host.status().snapshots_applied, 2) << host.name;
    EXPECT_NE(host.status().label.restore_id, host.first_restore_id) << host.name;
    EXPECT_EQ(host.status().transfers_refused, 1) << host.name;
  }
}

// `twin` has the disk of a primary that was killed after commits that no other node saw, so it has no signed
// header for them. The primary was then rolled back, and went further.
class Forked : public Chain {
 protected:
  Forked() {
    stop(relay);
    stop(ship);
    roll_back_primary_after([&] {
      write();
      write();  // only the first of a run is signed at once
      for (const char* path : {"/db", "/state"}) twin.disk.copy_tree(first.disk, path, path);
    });
    twin.disk.remove(twin.options.directory / kKeyFile);
    twin.options.source = relay.address();
    start_primary(first);
    for (int i = 0; i < 5; ++i) write();
    join(relay);
  }
  void restore_primary() {
    stop(first);
    restore_directory(first.environment, offline(first), std::nullopt);
    start_primary(first);
    write();
    ASSERT_TRUE(in_step(relay));
  }

  Host& twin = add("twin");
};

TEST_F(Forked, AFormerPrimaryTakesNoMoreSnapshotsUntilARestoreAbandonsItsVersion) {
  expects_refusals = true;
  start(twin);
  ASSERT_TRUE(within(5s, [&] { return twin.state() == NodeState::kDiverged; }));
  run_for(5s);
  const uint64_t before = received(twin);
  run_for(30s);
  EXPECT_LT(received(twin) - before, 100'000) << "one snapshot is twice that";
  EXPECT_EQ(twin.state(), NodeState::kDiverged);
  EXPECT_EQ(twin.status().transfers_refused, 2);

  restore_primary();
  EXPECT_TRUE(in_step(twin, 5s));
  expect_all_exact();
}

TEST_F(Forked, ASnapshotFromBeforeARestoreIsNotSharedAfterIt) {
  add("new").options.source = relay.address();
  join(hosts.back());
  restore_primary();
  start(twin);
  EXPECT_TRUE(in_step(twin, 3s));
  EXPECT_EQ(twin.status().transfers_refused, 0);
}

class Restored : public Chain {
 protected:
  // The ship is stopped on the common part, and the relay holds recent steps of the branch that is dropped.
  Restored() {
    stop(ship);
    roll_back_primary_after([&] {
      EXPECT_TRUE(within(1s, [&] { return primary->status().direct_followers == 1; }));
      for (int i = 0; i < 5; ++i) {
        write();
        EXPECT_TRUE(in_step(relay));
      }
    });
    restore_directory(first.environment, offline(first), std::nullopt);
  }
  void expect_ship_goes_on_by_delta() {
    start(ship);
    expect_all_exact();
    EXPECT_EQ(ship.status().snapshots_applied, 0);
    EXPECT_NE(ship.status().label.restore_id, ship.first_restore_id);
  }
};

TEST_F(Restored, ARelayOnTheNewBranchFeedsNoStepOfTheOld) {
  expects_refusals = true;
  start_primary(first);
  ASSERT_TRUE(in_step(relay));
  expect_ship_goes_on_by_delta();
}

TEST_F(Restored, ARelayThatIsLeavingTheOldBranchFeedsNoneOfIt) {
  expects_refusals = true;
  network.set_conditions("relay", kSlowLink);
  start_primary(first);
  ASSERT_TRUE(within(3s, [&] { return relay.status().transfer.kind == TransferKind::kSnapshot; }));
  expect_ship_goes_on_by_delta();
}

TEST_F(Chain, APromotionFirstCatchesUpFromTheMostAdvancedPeer) {
  Host& behind = join(add_relay("behind"));
  Host& heir = join(add("heir"));
  stop(heir);
  write(100);
  ASSERT_TRUE(all_in_step());
  network.block("primary", "behind");
  const Version last = write(500);
  ASSERT_TRUE(in_step(relay));
  lose_power(first);

  const auto catch_up = [&] {
    return attempt(promote, heir, {{behind.address(), "primary:7", relay.address()}}, 2s);
  };
  tamper<Piece>([](const std::string& from, const auto&, Piece& piece) {
    if (from == "relay") piece.bytes = "junk";
  });
  EXPECT_NE(catch_up().refusal, "") << "it must not settle for the peer that is behind";
  network.set_tamper(nullptr);
  const auto reached = catch_up();
  ASSERT_EQ(reached.from, last) << reached.refusal;
  start_primary(heir);
  for (Host* host : {&relay, &behind}) {
    stop(*host);
    host->options.primaries = {"primary:7", "heir:7"};
    start(*host);
  }
  write();
  expect_all_exact();
  EXPECT_EQ(relay.status().snapshots_applied + behind.status().snapshots_applied, 0);
  EXPECT_EQ(ship.status().label.restore_id, ship.first_restore_id);
}

// Only `ship` has the dead primary's last version, and it is no peer.
class LeafAhead : public Chain {
 protected:
  LeafAhead() {
    stop(join(heir));
    network.block("primary", "relay");
    stop(ship);
    ship.options.source.clear();
    start(ship);
    write();
    EXPECT_TRUE(in_step(ship));
    lose_power(first);
    stop(ship);
  }
  void expect_promotion_refused() {
    const auto reached = attempt(promote, heir, {{relay.address()}}, 2s);
    EXPECT_THAT(reached.refusal, testing::HasSubstr("follower \"ship\" has version"));
  }

  Host& heir = add("heir");
};

TEST_F(LeafAhead, APromotionIsRefusedWhileAPeerFeedsIt) {
  ship.options.source = relay.address();
  start(ship);
  run_for(1s);
  expect_promotion_refused();
}

TEST_F(LeafAhead, APromotionIsRefusedWhileAPeerTurnsItAway) {
  run_for(5s);
  ship.options.primaries.push_back(relay.address());
  start(ship);
  run_for(30s);
  ASSERT_EQ(relay.status().direct_followers, 0);
  expect_promotion_refused();
}

// The heir has part of a version that no node but the dead primary had, and `relay` is between the two.
class HalfFed : public Chain {
 protected:
  HalfFed() {
    stop(join(heir));
    write(100);
    EXPECT_TRUE(all_in_step());
    network.block("primary", "relay");
    load(5000);
    network.set_conditions("heir", kSlowLink);
    start(heir);
    EXPECT_TRUE(within(5s, [&] { return heir.status().transfer.bytes_done > 200'000; }));
    lose_power(first);
    stop(heir);
  }

  Host& heir = add("heir");
};

TEST_F(HalfFed, AFollowerTakesWhatARelayHas) {
  heir.options.source = relay.address();
  start(heir);
  EXPECT_TRUE(within(10s, [&] { return heir.version() == relay.version(); }));
}

TEST_F(HalfFed, APromotionTakesWhatAPeerHas) {
  const auto reached = attempt(promote, heir, {{relay.address()}}, 2s);
  EXPECT_EQ(reached.from, relay.version());
}

TEST_F(Chain, ARevocationCutsALinkAtARelayAndHoldsThereWithoutThePrimary) {
  ASSERT_TRUE((world.await<std::expected<void, Error>>(
      [&](auto done) { primary->node->revoke_token("ship", done); })));
  run_for(100ms);
  const Version cut_at = ship.version();
  write();
  ASSERT_TRUE(in_step(relay));
  EXPECT_FALSE((world.await<std::expected<std::string, Error>>(
      [&](auto done) { primary->node->issue_token({"ship"}, done); })));
  stop(first);
  stop(relay);
  start(relay);
  run_for(5s);
  EXPECT_EQ(ship.version(), cut_at);
  EXPECT_THAT(ship.status().state_reason, testing::HasSubstr("revoked"));
}

TEST_F(Chain, ABackupBringsRevocationsToANewDisk) {
  ASSERT_TRUE((world.await<std::expected<void, Error>>(
      [&](auto done) { primary->node->revoke_token("ship", done); })));
  auto download = world.await<std::expected<std::unique_ptr<Download>, Error>>(
      [&](auto done) { primary->node->backup(done); });
  std::string backup;
  for (bool last = false; !last;) {
    const auto piece =
        world.await<std::expected<Download::Piece, Error>>([&](auto done) { download.value()->next(done); });
    backup += piece.value().bytes;
    last = piece->last;
  }
  download->reset();
  for (Host* host : {&ship, &relay, &first}) stop(*host);

  Host& heir = add("heir");
  heir.disk.make_directory(heir.options.directory);
  replace_file(heir.disk, heir.options.directory / kKeyFile, key->text());
  replace_file(heir.disk, "/backup", backup);
  restore_directory(heir.environment, offline(heir), "/backup");
  start_primary(heir);
  Host& thief = add("thief");
  thief.options.token = ship.options.token;
  thief.options.primaries = {heir.address()};
  start(thief);
  run_for(5s);
  EXPECT_EQ(thief.version(), 0);
  EXPECT_THAT(thief.status().state_reason, testing::HasSubstr("revoked"));
}

TEST_F(Chain, AFollowerMendsADamagedPageWithoutASnapshot) {
  rot_leaf(ship, 700);
  join(ship);
  const uint64_t bytes = received(ship);
  EXPECT_FALSE(readable(ship, 700));
  EXPECT_TRUE(within(3s, [&] { return readable(ship, 700); }));
  EXPECT_LT(received(ship) - bytes, 20'000);
  expect_all_exact();
}

TEST_F(Chain, APrimaryIsMendedFromAFollower) {
  rot_leaf(first, 700);
  start_primary(first);
  EXPECT_FALSE(readable(first, 700));
  EXPECT_TRUE(within(5s, [&] { return readable(first, 700); }));
  join(add("new"));
  expect_all_exact();
}

TEST_F(Chain, OneBadBodyCostsADeltaAndTwoCostASnapshot) {
  expects_refusals = true;
  int to_spoil = 1;
  const std::string other_root = [&] {
    std::string chunk;
    tamper<Step>([&](const auto&, const auto&, Step& step) { chunk = step.chunks[0]; });
    write();
    EXPECT_TRUE(all_in_step());
    return chunk;
  }();
  network.set_tamper([&](const std::string&, const std::string& to, const Message& message) {
    Frame frame = decode_frame(*message);
    if (auto* step = std::get_if<Step>(&frame); step && to == "ship" && to_spoil-- > 0)
      step->chunks = {other_root};
    if (auto* piece = std::get_if<Piece>(&frame); piece && to == "ship" && to_spoil-- > 0) {
      piece->bytes = other_root;
    }
    return std::vector{encode_frame(frame)};
  });
  write();
  expect_all_exact();
  EXPECT_EQ(ship.status().transfers_refused, 1);
  EXPECT_EQ(ship.status().snapshots_applied, 1);

  to_spoil = 2;
  write();
  expect_all_exact();
  EXPECT_EQ(ship.status().transfers_refused, 3);
  EXPECT_EQ(ship.status().snapshots_applied, 2);
}

TEST_F(Chain, GarbledAndRepeatedFramesCostTimeOnly) {
  expects_refusals = true;
  for (const char* name : {"primary", "relay", "ship"}) {
    network.set_conditions(name, {.duplicate_chance = 0.02, .corrupt_chance = 0.02});
  }
  churn(3);
  run_for(30s);
  for (const char* name : {"primary", "relay", "ship"}) network.set_conditions(name, {});
  expect_all_exact();
  EXPECT_EQ(first.state(), NodeState::kServing);
}

TEST_F(Chain, ALinkWhoseEndsDisagreeAboutWhatWasSentIsDialledAgain) {
  tamper<Ack>([](const auto&, const auto&, Ack& ack) { ack.serial += 100; });
  churn(3);
  run_for(4s);
  ASSERT_NE(ship.state(), NodeState::kInStep);
  network.set_tamper(nullptr);
  EXPECT_TRUE(all_in_step(15s));
}

TEST_F(Chain, HugeAddressesFromARelayDoNotStopItsFollower) {
  Host& roamer = add("roamer");
  roamer.options.primaries = {relay.address(), first.address()};
  join(roamer);
  char letter = 'a';
  network.set_tamper([&](const std::string& from, const std::string& to, const Message& message) {
    if (from != "relay" || to != "roamer" || letter > 'c') return std::vector{message};
    return std::vector{encode_frame(Redirect{{std::string(kMaxMessageBytes / 2, letter++)}})};
  });
  run_for(2s);
  network.set_tamper(nullptr);
  stop(ship);
  stop(relay);
  write();
  EXPECT_TRUE(in_step(roamer));
}

TEST_F(Chain, ARelayOnEveryInterfaceIsListedAtTheAddressThatItCalledFrom) {
  Host& other = add_relay("other");
  other.options.advertise = "0.0.0.0:7";
  join(other);
  EXPECT_EQ(row_of(other).relay, "other:7");

  Host& mistyped = add_relay("mistyped");
  mistyped.options.advertise = "no-port";
  EXPECT_THROW(start(mistyped), Error);
}

TEST_F(Fleet, AFollowerSeldomDialsASourceOfAnOutdatedRelease) {
  network.set_outdated("primary", true);
  Host& ship = add("ship");
  start(ship);
  run_for(1s);
  EXPECT_THAT(ship.status().state_reason, testing::HasSubstr("older than 0.5.0, so upgrade it"));
  network.set_outdated("primary", false);
  EXPECT_FALSE(within(8s, [&] { return ship.version() != 0; }));
  EXPECT_TRUE(all_in_step(3s));
}

TEST_F(Chain, AnotherProtocolVersionIsRefusedInWords) {
  network.set_tamper([](const std::string& from, const std::string&, const Message& message) {
    std::string bytes = *message;
    if (from == "future" && std::holds_alternative<Hello>(decode_frame(bytes))) bytes[1] = 2;
    return std::vector{std::make_shared<const std::string>(bytes)};
  });
  start(add("future"));
  run_for(1s);
  EXPECT_THAT(hosts.back().status().state_reason, testing::HasSubstr("fleet protocols 2 and 1"));
  write();
  EXPECT_TRUE(in_step(ship));
}

}  // namespace
}  // namespace tidemark::fleet_test
