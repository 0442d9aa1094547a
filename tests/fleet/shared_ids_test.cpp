// Commit ids without a SINCE reach the followers, so that a promoted one gives the first answers again.
#include "fleet/fleet_rig.h"
#include "node/replica_node.h"
#include "replica/offline/offline.h"

namespace tidemark::fleet_test {
namespace {

class SharedIdsInAFleet : public Fleet {
 protected:
  // Every tenth meets a conflict.
  static std::vector<Commit> numbered(unsigned from, unsigned count, std::optional<Version> since = {}) {
    std::vector<Commit> commits(count);
    for (unsigned index = 0; index < count; ++index) {
      if (index % 10 == 9) commits[index].require("gate", "open");
      commits[index].put("counter", fmt::to_string(from + index));
      commits[index].set_id(fmt::to_string(from + index));
      if (since) commits[index].set_since(*since);
    }
    return commits;
  }

  // 0 for a refusal.
  std::vector<Version> send(std::vector<Commit> commits) {
    std::vector<Version> versions;
    for (const CommitResult& result : world.await<std::vector<CommitResult>>(
             [&](auto done) { primary->node->commit(std::move(commits), done); }))
      versions.push_back(result.version);
    return versions;
  }

  void promote(Host& heir, std::vector<std::string> peers = {}) {
    if (!peers.empty()) {
      const auto reached = prepare(heir, std::move(peers));
      ASSERT_TRUE(reached) << reached.error().what();
    }
    if (heir.node) stop(heir);
    promote_directory(heir.environment, replica_options(heir.options), key.value());
    start_primary(heir);
    ASSERT_TRUE(within(5s, [&] { return heir.status().ready; }));
    std::vector<Commit> open(1);
    open[0].put("gate", "open");
    send(std::move(open));
  }

  void add_chain() {
    join(add_relay("depot"));
    add("ship").options.source = hosts[0].address();
    join(hosts[1]);
  }
};

TEST_F(SharedIdsInAFleet, WhoeverShowsAVersionKeepsItsIdsThroughAPowerLoss) {
  add_chain();
  Host& ship = hosts[1];
  send(numbered(5000, 1));
  run_for(1s);
  const auto answers = send(numbered(0, 1000));
  while (ship.version() < first.version()) run_for(1ms);
  for (Host* host : {&first, &hosts[0], &ship}) lose_power(*host);
  promote(ship);
  EXPECT_EQ(send(numbered(0, 1000)), answers);
}

TEST_F(SharedIdsInAFleet, FollowersThatWereAwayFetchThemThroughARelay) {
  add_chain();
  for (Host& host : hosts) stop(host);
  const auto answers = send(numbered(0, 20'000));
  run_for(1min);
  for (Host& host : hosts) start(host);
  run_for(30s);
  for (Host* host : {&first, &hosts[0]}) lose_power(*host);
  promote(hosts[1]);
  EXPECT_EQ(send(numbered(0, 20'000)), answers);
}

TEST_F(SharedIdsInAFleet, AnHeirThatIsBehindGetsThemWithItsCatchUp) {
  Host& depot = join(add_relay("depot"));
  Host& heir = join(add("heir"));
  stop(heir);
  const auto answers = send(numbered(0, 3000));
  run_for(2s);
  lose_power(first);
  promote(heir, {depot.address()});
  EXPECT_EQ(send(numbered(0, 3000)), answers);
}

TEST_F(SharedIdsInAFleet, ACommitWhoseIdArrivedWithoutItsVersionRunsAgain) {
  Host& heir = join(add("heir"));
  network.set_tamper([](const auto&, const auto&, const Message& message) {
    const Frame frame = decode_frame(*message);
    const bool data = std::holds_alternative<Step>(frame) || std::holds_alternative<Piece>(frame);
    return data ? std::vector<Message>() : std::vector{message};
  });
  const Version abandoned = send(numbered(0, 1)).at(0);
  run_for(3s);
  ASSERT_TRUE(heir.disk.exists(replica_options(heir.options).directory / "shared-ids"));
  lose_power(first);
  promote(heir);
  const Version before = heir.version();
  ASSERT_NE(before, abandoned);
  EXPECT_EQ(send(numbered(0, 1)).at(0), before + 1);
}

TEST_F(SharedIdsInAFleet, ThoseThatACrashKeptFromTheSealAreSharedAtTheNextStart) {
  Host& heir = join(add("heir"));
  write();
  const auto answers = send(numbered(0, 50));
  lose_power(first);
  start_primary(first);
  ASSERT_TRUE(in_step(heir));
  run_for(2s);
  lose_power(first);
  promote(heir);
  EXPECT_EQ(send(numbered(0, 50)), answers);
}

TEST_F(SharedIdsInAFleet, AGenerousCapLetsThemThrough) {
  Host& heir = add("heir");
  heir.options.max_bytes_per_second = 10'000'000;
  join(heir);
  const auto answers = send(numbered(0, 5000));
  run_for(3s);
  lose_power(first);
  promote(heir);
  EXPECT_EQ(send(numbered(0, 5000)), answers);
}

TEST_F(SharedIdsInAFleet, ARelayCannotMakeOneUp) {
  add_chain();
  Host& ship = hosts[1];
  tamper<IdBatches>([](const std::string& from, const std::string&, IdBatches& sent) {
    if (from != "depot") return;
    for (std::string& batch : sent.batches) batch.at(batch.size() - sizeof(Signature) - 8) ^= 1;
  });
  send(numbered(0, 1));
  run_for(5s);
  EXPECT_TRUE(hosts[0].disk.exists(replica_options(hosts[0].options).directory / "shared-ids"));
  EXPECT_FALSE(ship.disk.exists(replica_options(ship.options).directory / "shared-ids"));
}

TEST_F(SharedIdsInAFleet, ThoseWithASinceAreNotSentAndANarrowLinkGetsATrickle) {
  Host& ship = add("ship");
  ship.options.max_bytes_per_second = 100'000;
  join(ship);
  size_t bytes = 0;
  tamper<IdBatches>([&](const std::string&, const std::string&, IdBatches& sent) {
    for (const std::string& batch : sent.batches) bytes += batch.size();
  });
  send(numbered(0, 1000, first.version()));
  run_for(2s);
  EXPECT_EQ(bytes, 0);
  send(numbered(1000, 20'000));
  run_for(20s);
  EXPECT_GT(bytes, 0);
  EXPECT_LT(bytes, 20 * 512 + IdBatch::kMostBytes);
  network.set_tamper({});
}

}  // namespace
}  // namespace tidemark::fleet_test
