// The primary goes back to an earlier version. Its followers keep what they have of that.
#include "base/attempt.h"
#include "fleet/slices_rig.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark::fleet_test {
namespace {

class RestoredPrimary : public Slices {
 protected:
  static constexpr unsigned kRows = 20'000;

  RestoredPrimary() {
    expects_refusals = true;  // of the delta
    load(kRows);
  }

  void back_up() {
    stop(first);
    backup_.copy_tree(first.disk, "/db", "/db");
    start_primary(first);
  }

  void change(unsigned rows) {
    for (; rows > 0; rows -= 10) write(10, kRows);
    ASSERT_TRUE(all_in_step());
  }

  void restore() {
    stop(first);
    first.disk.copy_tree(backup_, "/db", "/db");
    ASSERT_EQ(attempt(restore_primary, first, {.abandon = true}, 1s).refusal, "");
    for (const Host& host : hosts) before_[host.name] = traffic(host);
    start_primary(first);
    write(20, kRows);
  }

  uint64_t traffic(const Host& host) { return received(host) + network.wire_bytes(host.name).sent; }
  // Since the restore, as a part of a snapshot.
  double cost(const Host& host) {
    return static_cast<double>(traffic(host) - before_[host.name]) / (kRows * 100);
  }

  // It is stopped.
  Host& miss_a_restore(unsigned rows = 200) {
    back_up();
    Host& ship = join(add("ship"));
    change(rows);
    stop(ship);
    restore();
    return ship;
  }

 private:
  SimDisk backup_;
  std::map<std::string, uint64_t> before_;
};

TEST_F(RestoredPrimary, CostsEachKindOfFollowerUnderATenthAndIsReported) {
  define("a", {{TestStore::key(1000), TestStore::key(kRows - 1000)}});
  back_up();
  Host& relay = join(add_relay("relay"));
  join(tie(add("below"), relay));
  Host& slice = join(add_ship("slice", "a"));
  change(200);
  std::map<std::string, uint64_t> restore_ids;
  for (const Host& host : hosts) restore_ids[host.name] = host.status().label.restore_id;
  restore();
  ASSERT_TRUE(all_in_step());
  for (Host& host : hosts) {
    EXPECT_EQ(host.status().transfers_refused, 1) << host.name;
    EXPECT_LT(cost(host), &host == &relay ? 0.2 : 0.1) << host.name;
    EXPECT_NE(host.status().label.restore_id, restore_ids[host.name]) << host.name;
    EXPECT_EQ(host.status().snapshots_applied, 2) << host.name;
    EXPECT_EQ(host.disk.list("/db/abandoned").size(), 1) << host.name;
  }
  stop(slice);
  start(slice);
  expect_exact(slice);
  stop(slice);
  expect_all_exact();
}

TEST_F(RestoredPrimary, ACrowdNeedsOneAnswerAndOneBody) {
  back_up();
  for (int i = 0; i < 6; ++i) join(add(fmt::format("ship{}", i)));
  change(100);
  stop(hosts.back());
  change(100);
  std::set<uint64_t> questions;
  tamper<PrintRequest>(
      [&](const auto&, const auto&, PrintRequest& request) { questions.insert(request.serial); });
  for (Host& ship : hosts) {
    if (ship.node) stop(ship);
  }
  restore();
  for (Host& ship : hosts) {
    start(ship);
    if (&ship == &hosts.front()) {
      ASSERT_TRUE(within(10s, [&] { return !questions.empty(); }));
    }
  }
  expect_all_exact();
  network.set_tamper({});
  EXPECT_EQ(questions.size(), 1);
  EXPECT_EQ(first.status().bodies_encoded, 1);
  for (const Host& ship : hosts) EXPECT_LT(cost(ship), 0.1) << ship.name;
}

TEST_F(RestoredPrimary, AFollowerThatStopsAnsweringKeepsNoOtherWaiting) {
  back_up();
  Host& mute = join(add("mute"));
  Host& ship = join(add("ship"));
  change(200);
  stop(mute);
  stop(ship);
  restore();
  bool answered = false;
  tamper<Prints>([&](const std::string& from, const auto&, Prints& prints) {
    answered = true;
    if (from == mute.name) prints = {.serial = prints.serial + 1};
  });
  start(mute);
  ASSERT_TRUE(within(10s, [&] { return answered; }));
  start(ship);
  expect_all_exact();
  network.set_tamper({});
  EXPECT_LT(cost(ship), 0.1);
}

TEST_F(RestoredPrimary, AFalseAnswerCostsOneRefusedBody) {
  Host& ship = miss_a_restore();
  tamper<Prints>([](const auto&, const auto&, Prints& prints) {
    prints = {prints.serial, std::string(4, '\0'), true};  // all keys
  });
  start(ship);
  expect_all_exact();
  network.set_tamper({});
  EXPECT_EQ(ship.status().transfers_refused, 2);
}

TEST_F(RestoredPrimary, AGarbledAnswerIsDoneWithout) {
  Host& ship = miss_a_restore();
  tamper<Prints>([](const auto&, const auto&, Prints& prints) { prints.prints = "garbled"; });
  start(ship);
  expect_all_exact();
  network.set_tamper({});
  EXPECT_GT(cost(ship), 0.9);
}

TEST_F(RestoredPrimary, TheRestOfABrokenBodyLeavesOutAsMuch) {
  Host& ship = miss_a_restore(2000);
  network.set_conditions(ship.name, {.bytes_per_second = 20'000});
  start(ship);
  ASSERT_TRUE(within(60s, [&] { return ship.status().transfer.bytes_done > 100'000; }));
  lose_power(ship);
  stop(first);
  start_primary(first);
  write(20, kRows);
  start(ship);
  expect_all_exact(3min);
  EXPECT_LT(cost(ship), 0.3);
}

class RestoredPrimaryInTrouble : public RestoredPrimary, public testing::WithParamInterface<uint64_t> {
 protected:
  // Rows, large values, and deletes that merge pages.
  void vary() {
    for (int count = 0; count < 30; ++count) {
      const int row = static_cast<int>(random.below(kRows));
      const std::string large = TestStore::key(500 * static_cast<int>(random.below(kRows / 500))) + "+";
      Commit commit = scatter(5, kRows);
      if (random.chance(0.2)) commit.put(large, random.bytes(random.skewed(2000, 20'000)));
      if (random.chance(0.2)) commit.erase(TestStore::key(row));
      if (random.chance(0.1))
        commit.erase_range(TestStore::key(row),
                           TestStore::key(row + 1 + static_cast<int>(random.below(300))));
      world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit({commit}, done); });
    }
  }

  void commit_mark(Bytes mark) {
    Commit commit;
    commit.put(TestStore::key(kRows / 2), mark);
    world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit({commit}, done); });
  }

  SeededRandom random{GetParam()};
};

TEST_P(RestoredPrimaryInTrouble, EveryFollowerEndsExactAndReportsEachRestoreThatItFollows) {
  define("a", {{TestStore::key(1000), TestStore::key(6000)}, {TestStore::key(9000), TestStore::key(15'000)}});
  vary();
  back_up();
  Host& relay = join(add_relay("relay"));
  join(tie(add("below"), relay));
  join(add("ship"));
  Host& slice = join(tie(add_ship("slice", "a"), random.chance(0.5) ? relay : first));
  // No restore id may be shown with the marks of two histories.
  std::map<std::pair<std::string, uint64_t>, std::string> marks;
  const auto look = [&] {
    for (const Host& host : hosts) {
      const auto view = tidemark::attempt([&] { return host.node->replica().view(); });
      const auto mark = view ? (*view)->get(TestStore::key(kRows / 2)) : std::nullopt;
      if (!mark || !mark->starts_with("history")) continue;
      const auto seen = marks.try_emplace({host.name, (*view)->label().restore_id}, *mark).first;
      EXPECT_EQ(seen->second, *mark) << host.name;
    }
    return false;
  };
  vary();
  commit_mark("history 0");
  ASSERT_TRUE(all_in_step());
  look();
  for (const Host& host : hosts) network.set_conditions(host.name, {.bytes_per_second = 30'000});
  for (int restores = 1; restores <= 3; ++restores) {
    restore();
    vary();
    commit_mark(fmt::format("history {}", restores));
    for (uint64_t faults = random.below(6); faults > 0; --faults) {
      std::ignore = within(1ms * random.skewed(10, 6000), look);
      Host& host = hosts[random.below(hosts.size())];
      if (random.chance(0.4)) {
        network.cut(host.name);
      } else if (random.chance(0.3)) {
        lose_power(first);
        start_primary(first);
      } else {
        random.chance(0.5) ? lose_power(host) : stop(host);
        start(host);
      }
    }
  }
  ASSERT_TRUE(within(10min, [&] {
    look();
    return std::ranges::all_of(hosts, [&](const Host& host) { return host.version() == first.version(); });
  }));
  stop(slice);
  start(slice);
  expect_exact(slice);
  stop(slice);
  expect_all_exact();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestoredPrimaryInTrouble, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace tidemark::fleet_test
