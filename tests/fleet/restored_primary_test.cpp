// The primary goes back to an earlier version. Its followers keep what they have of that.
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
    if (&ship == &hosts.front()) ASSERT_TRUE(within(10s, [&] { return !questions.empty(); }));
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

}  // namespace
}  // namespace tidemark::fleet_test
