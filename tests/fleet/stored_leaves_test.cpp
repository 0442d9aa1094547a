// A snapshot turns to stored leaves on a fast link, and nobody else is sent those.
#include "fleet/fleet_rig.h"
#include "replica/node_files.h"

namespace tidemark::fleet_test {
namespace {

class FastLinks : public Fleet {
 protected:
  static constexpr LinkConditions kFast{.bytes_per_second = 1'000'000, .delay = 1ms};

  // A snapshot then takes about 4 s.
  FastLinks() {
    stop(first);
    first.options.fleet.costs.fast_link = 500'000;
    first.options.fleet.costs.least_tried_link = 300'000;
    first.options.fleet.costs.link_sample = 300ms;
    // So that chunks are made only as the link takes them, as with a source that is no faster.
    first.options.fleet.spool_budget_bytes = 1;
    start_primary(first);
    load(30'000);
    network.set_tamper([this](const auto& /*from*/, const std::string& to, const Message& message) {
      const Frame frame = decode_frame(*message);
      if (const auto* start = std::get_if<BodyStart>(&frame)) within_a_chunk_[to] = start->first_byte != 0;
      const auto* copied = std::get_if<CopyPiece>(&frame);
      if (const Piece* piece = copied != nullptr ? &copied->piece : std::get_if<Piece>(&frame)) {
        if (!std::exchange(within_a_chunk_[to], !piece->ends_chunk) && has_stored_leaves(piece->bytes))
          ++stored_chunks[to];
      }
      return std::vector{message};
    });
  }
  ~FastLinks() override { network.set_tamper({}); }

  Host& begin(Host& host, LinkConditions link = kFast) {
    network.set_conditions(host.name, link);
    start(host);
    return host;
  }

  Host& well_begun(Host& host) {
    begin(host);
    EXPECT_TRUE(within(5s, [&] { return stored_chunks[host.name] > 50; }));
    return host;
  }

  std::map<std::string, unsigned> stored_chunks;  // by receiver

 private:
  std::map<std::string, bool> within_a_chunk_;
};

TEST_F(FastLinks, CarryASnapshotAsStoredLeaves) {
  churn(2);
  well_begun(add("depot"));
  expect_all_exact();
  EXPECT_GT(stored_chunks["depot"], 300);
}

TEST_F(FastLinks, ASlowOrCappedLinkAndTheReleaseBeforeGetNone) {
  begin(add("slow"), {.bytes_per_second = 200'000, .delay = 1ms});
  expect_all_exact();
  network.set_release("old", PeerRelease::k0_5);
  begin(add("old"));
  expect_all_exact();
  Host& capped = add("capped");
  capped.options.max_bytes_per_second = 900'000;
  begin(capped);
  expect_all_exact();
  EXPECT_TRUE(stored_chunks.empty());
}

TEST_F(FastLinks, ADeltaHasNone) {
  Host& depot = begin(add("depot"));
  expect_all_exact();
  stop(depot);
  load(30'000);
  stored_chunks.clear();
  begin(depot);
  expect_all_exact();
  EXPECT_TRUE(stored_chunks.empty());
}

TEST_F(FastLinks, TheReleaseBeforeNeitherJoinsNorResumesSuchABody) {
  Host& depot = well_begun(add("depot"));
  network.set_release("old", PeerRelease::k0_5);
  begin(add("old"));
  lose_power(depot);
  run_for(100ms);
  stored_chunks.clear();
  network.set_release("depot", PeerRelease::k0_5);
  begin(depot);
  expect_all_exact();
  EXPECT_TRUE(stored_chunks.empty());
}

TEST_F(FastLinks, ARelayDoesNotPassThemOnToTheReleaseBefore) {
  Host& relay = well_begun(add_relay("relay"));
  Host& ship = add("ship");
  ship.options.source = relay.address();
  network.set_release("ship", PeerRelease::k0_5);
  begin(ship);
  expect_all_exact();
  EXPECT_FALSE(stored_chunks.contains("ship"));
}

TEST_F(FastLinks, FollowersThatComeSoonAfterTheTurnShareTheSnapshot) {
  stop(first);
  first.options.fleet.spool_budget_bytes = 0;
  first.options.fleet.costs.link_sample = {};
  first.options.fleet.costs.least_tried_link = 0;
  start_primary(first);
  Host& relay = begin(add_relay("relay"));
  ASSERT_TRUE(within(5s, [&] { return stored_chunks["relay"] > 0; }));
  Host& ship = add("ship");
  ship.options.source = relay.address();
  begin(ship);
  begin(add("depot"));
  expect_all_exact();
  EXPECT_EQ(first.status().bodies_encoded, 1);
  EXPECT_GT(stored_chunks["ship"], 0);
}

TEST_F(FastLinks, ALoneReadersStoredLeavesAreNotSpooledYetResume) {
  stop(first);
  first.options.fleet.spool_budget_bytes = 0;
  first.options.fleet.costs.link_sample = {};
  first.options.fleet.costs.least_tried_link = first.options.fleet.costs.fast_link = 0;
  start_primary(first);
  uint64_t most_spooled = 0;
  Host& depot = well_begun(add("depot"));
  for (unsigned kills = 0; kills < 6; ++kills) {
    run_for(270ms);
    stop(depot);
    begin(depot);
  }
  ASSERT_TRUE(within(20s, [&] {
    most_spooled = std::max(most_spooled, first.disk.bytes_in_use(first.options.directory / kSpoolDirectory));
    return depot.state() == NodeState::kInStep;
  }));
  expect_all_exact();
  EXPECT_GT(stored_chunks["depot"], 300);
  EXPECT_LT(most_spooled, received(depot) / 4);
  EXPECT_EQ(first.status().bodies_encoded, 1);
}

TEST_F(FastLinks, ManyLoneReadersStayWithinTheMemoryForTransfers) {
  constexpr uint64_t kMemory = 512 << 10;
  stop(first);
  first.options.fleet.spool_budget_bytes = 0;
  first.options.fleet.memory_bytes = kMemory;
  first.options.fleet.costs.link_sample = {};
  first.options.fleet.costs.least_tried_link = first.options.fleet.costs.fast_link = 0;
  start_primary(first);
  int64_t most_in_memory = 0;
  uint64_t most_spooled = 0;
  const auto measure = [&] {
    const uint64_t spooled = first.disk.bytes_in_use(first.options.directory / kSpoolDirectory);
    most_spooled = std::max(most_spooled, spooled);
    most_in_memory = std::max(most_in_memory, static_cast<int64_t>(first.status().spool_bytes - spooled));
    return false;
  };
  for (int i = 0; i < 8; ++i) {
    Host& depot = add(fmt::format("depot{}", i));
    depot.options.source = first.address();
    begin(depot, {.bytes_per_second = 400'000, .delay = 1ms});
    std::ignore = within(1100ms, measure);
  }
  expect_all_exact();
  EXPECT_EQ(first.status().bodies_encoded, 8);
  EXPECT_LT(most_in_memory, kMemory);
  EXPECT_LT(most_spooled, received(hosts.front()));
}

TEST_F(FastLinks, ASlowLinkThatComesLateGetsNone) {
  Host& relay = begin(add_relay("relay"));
  ASSERT_TRUE(within(5s, [&] { return stored_chunks["relay"] > 200; }));
  Host& ship = add("ship");
  ship.options.source = relay.address();
  begin(ship, {.bytes_per_second = 200'000, .delay = 1ms});
  expect_all_exact();
  EXPECT_FALSE(stored_chunks.contains("ship"));
}

TEST_F(FastLinks, KillsCostLittleThoughTheInboxStopsGrowing) {
  Host& whole = begin(add("whole"));
  expect_all_exact();
  const uint64_t window = whole.options.fleet.window_bytes;
  Host& depot = well_begun(add("depot"));
  const auto inbox_bytes = [&] {
    return depot.disk.open(depot.options.directory / kInboxFile, Open::kExisting)->size();
  };
  for (const uint64_t tenths : {5, 6, 7, 8}) {
    ASSERT_TRUE(within(5s, [&] { return received(depot) > received(whole) / 10 * tenths; }));
    EXPECT_LT(inbox_bytes(), received(whole) / 10 + 12 * window);
    stop(depot);
    begin(depot);
  }
  expect_all_exact();
  EXPECT_LT(received(depot), received(whole) + 4 * 2 * window);
}

TEST_F(FastLinks, AFollowerThatLosesPowerGoesOnFromWhatItHadSaved) {
  Host& whole = begin(add("whole"));
  expect_all_exact();
  Host& depot = well_begun(add("depot"));
  ASSERT_TRUE(within(5s, [&] { return received(depot) > received(whole) / 2; }));
  lose_power(depot);
  begin(depot);
  expect_all_exact();
  EXPECT_LT(received(depot), received(whole) / 4 * 5);
}

}  // namespace
}  // namespace tidemark::fleet_test
