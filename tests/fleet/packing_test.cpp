// Bodies are packed in columns for all who can unpack them, and no such chunk reaches a node of 0.5.0.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Packings : public Fleet {
 protected:
  Packings() {
    stop(first);
    first.options.fleet.chunk_bytes = 256 << 10;
    start_primary(first);
    network.set_tamper([this](const std::string& /*from*/, const std::string& to, const Message& message) {
      const Frame frame = decode_frame(*message);
      if (std::holds_alternative<BodyStart>(frame)) within_chunk_[{to, 0}] = false;
      if (const auto* piece = std::get_if<Piece>(&frame)) note(to, 0, *piece);
      if (const auto* copy = std::get_if<CopyPiece>(&frame)) note(to, copy->serial, copy->piece);
      if (const auto* step = std::get_if<Step>(&frame)) {
        for (const std::string& chunk : step->chunks) count(to, chunk);
      }
      return std::vector{message};
    });
  }
  ~Packings() override { network.set_tamper({}); }

  Host& add_below(const Host& source, const std::string& name, PeerRelease release = PeerRelease::kCurrent) {
    Host& host = add_relay(name);
    host.options.source = source.address();
    host.options.fleet.chunk_bytes = first.options.fleet.chunk_bytes;
    network.set_release(name, release);
    return host;
  }

  std::map<std::string, unsigned> in_columns;  // chunks, by their receivers

 private:
  void note(const std::string& to, uint64_t serial, const Piece& piece) {
    if (!std::exchange(within_chunk_[{to, serial}], !piece.ends_chunk)) count(to, piece.bytes);
  }
  void count(const std::string& to, Bytes chunk) { in_columns[to] += is_in_columns(chunk) ? 1 : 0; }

  std::map<std::pair<std::string, uint64_t>, bool> within_chunk_;
};

constexpr unsigned kPackedKeys = 10'000;

// Relays that are loading pass on what they receive, and the others ask for copies.
TEST_F(Packings, SnapshotsSuitEveryNodeOfAMixedTree) {
  load(kPackedKeys);
  Host& relay = add_below(first, "relay");
  Host& ship = add_below(relay, "ship");
  network.set_conditions(relay.name, kSlowLink);
  Host& old_relay = add_below(first, "old_relay", PeerRelease::k0_5);
  add_below(relay, "old_ship", PeerRelease::k0_5);
  add_below(old_relay, "below_old");
  // Those that ask first choose the packing, and all can share tables.
  for (Host& host : hosts) {
    start(host);
    run_for(1s);
  }
  ASSERT_TRUE(all_in_step(60s));
  join(add_below(relay, "later_old_ship", PeerRelease::k0_5));
  join(add_below(old_relay, "later_below_old"));
  expect_all_exact();
  for (const std::string& name : {relay.name, ship.name}) EXPECT_GT(in_columns[name], 0U) << name;
  for (const char* name : {"old_relay", "old_ship", "below_old", "later_old_ship", "later_below_old"})
    EXPECT_EQ(in_columns[name], 0U) << name;
}

TEST_F(Packings, AStoredDeltaIsNotSharedWithTheReleaseBefore) {
  Host& ship = join(add_below(first, "ship"));
  Host& old_ship = join(add_below(first, "old_ship", PeerRelease::k0_5));
  stop(ship);
  stop(old_ship);
  load(kPackedKeys);
  run_for(20min);
  join(ship);
  join(old_ship);
  expect_all_exact();
  EXPECT_GT(in_columns[ship.name], 0U);
  EXPECT_EQ(in_columns[old_ship.name], 0U);
}

// A relay makes a step of a short delta that it receives, and steps go to everyone.
TEST_F(Packings, ARelaysOwnDeltaDoesNotGoOnAsAStepInColumns) {
  Host& relay = add_below(first, "relay");
  relay.options.fleet.step_bytes = 4 << 20;
  Host& old_ship = join(add_below(join(relay), "old_ship", PeerRelease::k0_5));
  stop(old_ship);
  network.isolate(relay.name);
  load(3000);
  run_for(20min);
  network.rejoin(relay.name);
  ASSERT_TRUE(in_step(relay, 2min));
  join(old_ship);
  expect_all_exact();
  EXPECT_GT(in_columns[relay.name], 0U);
  EXPECT_EQ(in_columns[old_ship.name], 0U);
}

TEST_F(Packings, AFollowerThatGoesBackAReleaseDoesNotResumeInColumns) {
  load(kPackedKeys);
  Host& ship = add_below(first, "ship");
  network.set_conditions(ship.name, kSlowLink);
  start(ship);
  ASSERT_TRUE(within(60s, [&] { return in_columns[ship.name] > 0; }));
  stop(ship);
  network.set_release(ship.name, PeerRelease::k0_5);
  in_columns.clear();
  start(ship);
  expect_all_exact();
  EXPECT_EQ(in_columns[ship.name], 0U);
}

}  // namespace
}  // namespace tidemark::fleet_test
