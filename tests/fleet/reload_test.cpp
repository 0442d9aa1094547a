// Every row is put again, and few differ.
#include "fleet/slices_rig.h"
#include "transfer/row_prints.h"

namespace tidemark::fleet_test {
namespace {

class Reload : public Slices {
 protected:
  static constexpr int kRows = 6000;
  static constexpr uint64_t kValueBytes = 100;

  Reload() {
    for (std::string& value : values_) value = world.random.bytes(kValueBytes);
    put_again(0, kRows, 0);
  }

  // In commits of that many rows.
  void put_again(int from, int to, unsigned percent_changed, int at_once = 100, Duration gap = 10ms) {
    Commit commit;
    for (int i = from; i < to; ++i) {
      if (world.random.bits() % 100 < percent_changed) values_[i] = world.random.bytes(kValueBytes);
      commit.put(TestStore::key(i), values_[i]);
      if ((i + 1) % at_once != 0) continue;
      apply(std::exchange(commit, {}));
      run_for(gap);
    }
  }

  void apply(const Commit& commit) {
    EXPECT_FALSE(
        world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit({commit}, done); })[0]
            .error);
  }

  // The primary keeps no step from before this.
  void restart_primary() {
    stop(first);
    start_primary(first);
  }

  // It is stopped.
  Host& miss_a_reload(unsigned percent_changed) {
    Host& ship = join(add("ship"));
    stop(ship);
    put_again(0, kRows, percent_changed);
    restart_primary();
    return ship;
  }

  uint64_t traffic(const Host& host) { return received(host) + network.wire_bytes(host.name).sent; }

 private:
  std::vector<std::string> values_{kRows};
};

TEST_F(Reload, CostsAConnectedFollowerLittleEvenInOneCommitThatIsOverTheLimitOfAStep) {
  const Host& ship = join(add("ship"));
  run_for(2s);
  const uint64_t snapshot = traffic(ship);
  const uint64_t bodies = first.status().bodies_encoded;
  put_again(0, kRows, 2, kRows);
  expect_all_exact();
  EXPECT_LT(traffic(ship) - snapshot, snapshot / 10);
  EXPECT_EQ(first.status().bodies_encoded, bodies);
}

TEST_F(Reload, CostsARelayAndItsFollowerThatWereAwayLittle) {
  Host& relay = join(add_relay("relay"));
  Host& ship = join(tie(add("ship"), relay));
  const uint64_t snapshot = traffic(ship);
  stop(ship);
  stop(relay);
  put_again(0, kRows, 2);
  restart_primary();
  const uint64_t before = traffic(relay);
  start(relay);
  ASSERT_TRUE(in_step(relay));
  EXPECT_LT(traffic(relay) - before, snapshot / 10);
  stop(relay);
  start(relay);
  start(ship);
  expect_all_exact();
  EXPECT_LT(traffic(ship) - snapshot, snapshot / 10);
}

TEST_F(Reload, OfASlicesEmptiedTableCostsTwiceTheChangeAndTwoBytesARow) {
  constexpr int kSliceRows = 4000;
  define("a", {{TestStore::key(1000), TestStore::key(1000 + kSliceRows)}});
  Host& ship = join(add_ship("ship", "a"));
  stop(ship);
  Commit empty;
  empty.erase_range(TestStore::key(500), TestStore::key(5500));
  apply(empty);
  put_again(500, 5500, 2, 100, 1s);
  restart_primary();
  const uint64_t before = traffic(ship);
  start(ship);
  expect_exact(ship);
  EXPECT_LT(traffic(ship) - before, 2 * (kSliceRows / 50 * kValueBytes) + 2 * kSliceRows);
}

TEST_F(Reload, CostsLittleWhateverPartOfTheBytesIsInLargeValues) {
  Host& ship = join(add("ship"));
  Commit large;
  for (int count = 0; const int total : {3, 12, 60}) {
    for (; count < total; ++count) large.put(fmt::format("scan/{}", count), world.random.bytes(30'000));
    apply(large);
    ASSERT_TRUE(in_step(ship));
    stop(ship);
    put_again(0, kRows, 2);
    apply(large);
    restart_primary();
    const uint64_t before = traffic(ship);
    start(ship);
    expect_all_exact();
    EXPECT_LT(traffic(ship) - before, (kRows * kValueBytes + total * 30'000) / 10) << total;
  }
}

TEST_F(Reload, IsComparedThoughAFollowerOfTheReleaseBeforeHasHadItWhole) {
  Host& old_ship = add("old_ship");
  network.set_release(old_ship.name, PeerRelease::k0_5);
  Commit large;
  large.put("scan", world.random.bytes(30'000));
  apply(large);
  stop(join(old_ship));
  Host& ship = miss_a_reload(2);
  const uint64_t snapshot = traffic(ship);
  apply(large);
  start(old_ship);
  ASSERT_TRUE(in_step(old_ship));
  start(ship);
  expect_all_exact();
  EXPECT_LT(traffic(ship) - snapshot, snapshot / 5);
}

TEST_F(Reload, IsComparedWhileCommitsGoOn) {
  Host& ship = miss_a_reload(2);
  const uint64_t snapshot = traffic(ship);
  network.set_conditions(ship.name, kSlowLink);
  churn(1);
  start(ship);
  ASSERT_TRUE(in_step(ship));
  expect_all_exact();
  EXPECT_LT(traffic(ship) - snapshot, snapshot / 5);
}

TEST_F(Reload, ALongComparisonIsNoReasonToLeaveTheSource) {
  join(add_relay("relay"));
  join(add_relay("other"));
  Host& ship = join(add("ship"));
  stop(ship);
  put_again(0, kRows, 8);
  restart_primary();
  for (Host& host : hosts) {
    if (&host == &ship) continue;
    stop(host);
    start(host);
  }
  run_for(5s);
  std::set<uint64_t> queries;
  Instant first_answer = Instant::max();
  Instant last_answer;
  tamper<Prints>([&](const auto&, const auto&, Prints& prints) {
    queries.insert(prints.serial);
    first_answer = std::min(first_answer, last_answer = world.clock.now());
  });
  ship.options.max_bytes_per_second = 1000;
  start(ship);
  expect_all_exact(5min);
  network.set_tamper({});
  EXPECT_GT(last_answer - first_answer, 10s);
  EXPECT_EQ(queries.size(), 1);
}

TEST_F(Reload, ThatChangesEveryRowCostsOneShortQuestion) {
  Host& ship = miss_a_reload(100);
  size_t answers = 0;
  size_t bytes = 0;
  tamper<Prints>([&](const auto&, const auto&, Prints& prints) {
    answers += prints.last ? 1 : 0;
    bytes += prints.prints.size();
  });
  start(ship);
  expect_all_exact();
  EXPECT_EQ(answers, 1);
  EXPECT_LT(bytes, 2000);
}

TEST_F(Reload, AFalseMatchCostsOneRefusedBody) {
  expects_refusals = true;
  Host& ship = miss_a_reload(2);
  // The ship seems to have the primary's rows.
  std::optional<RowPrinter> liar;
  network.set_tamper([&](const auto&, const auto&, const Message& message) {
    Frame frame = decode_frame(*message);
    if (const auto* request = std::get_if<PrintRequest>(&frame))
      liar.emplace(TargetTree::of(first.node->replica().view()), request->ranges);
    if (auto* prints = std::get_if<Prints>(&frame)) prints->prints = liar->next(prints->prints.size());
    return std::vector{encode_frame(frame)};
  });
  start(ship);
  expect_all_exact();
  network.set_tamper({});
  EXPECT_EQ(ship.status().transfers_refused, 1);
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

TEST_F(Reload, AnswersThatAreGarbledCutShortOrLostAreDoneWithout) {
  Host& ship = join(add("ship"));
  for (const auto& spoil : std::vector<std::function<void(Prints&)>>{
           [&](Prints& prints) { prints.prints = world.random.bytes(prints.prints.size()); },
           [](Prints& prints) { prints.prints.resize(prints.prints.size() / 2); },
           [](Prints& prints) { prints.prints += "more"; }, [](Prints& prints) { ++prints.serial; }}) {
    stop(ship);
    put_again(0, kRows, 2);
    restart_primary();
    int answers = 0;
    tamper<Prints>([&](const auto&, const auto&, Prints& prints) {
      if (answers > 0) spoil(prints);
      answers += prints.last ? 1 : 0;
    });
    start(ship);
    expect_all_exact(1min);
    network.set_tamper({});
    EXPECT_GT(answers, 1);
  }
}

TEST_F(Reload, ABrokenBodyIsComparedAgainFromWhereItGot) {
  Host& ship = miss_a_reload(8);
  const uint64_t snapshot = traffic(ship);
  network.set_conditions(ship.name, {.bytes_per_second = 10'000});
  start(ship);
  ASSERT_TRUE(within(30s, [&] { return ship.status().transfer.bytes_done > 20'000; }));
  stop(ship);
  put_again(0, kRows, 0);
  restart_primary();
  start(ship);
  expect_all_exact(3min);
  EXPECT_LT(traffic(ship) - snapshot, snapshot * 3 / 4);
}

}  // namespace
}  // namespace tidemark::fleet_test
