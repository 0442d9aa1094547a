// Loads whose commits change a little of each value, so that a plain delta is far larger than steps.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class SmallEdits : public Fleet {
 protected:
  void fill(int count, size_t value_bytes) {
    stop(first);
    first.options.fleet.ring_bytes = 16 << 10;
    first.options.fleet.backlog_bytes = 64 << 10;
    start_primary(first);
    Commit commit;
    for (int i = 0; i < count; ++i) {
      const auto& [key, value] = records_.emplace_back(TestStore::key(i), world.random.bytes(value_bytes));
      commit.put(key, value);
    }
    apply(commit);
  }

  // One commit each second.
  void edit_for(Duration time, int records, bool renames = false) {
    for (const Instant end = world.clock.now() + time; world.clock.now() < end; run_for(1s)) {
      Commit commit;
      for (int i = 0; i < records; ++i) {
        auto& [key, value] = records_[world.random.bits() % records_.size()];
        value.replace(world.random.bits() % (value.size() - 8), 8, world.random.bytes(8));
        if (renames && i == 0) commit.erase(std::exchange(key, fmt::format("{:x}", world.random.bits())));
        commit.put(key, value);
      }
      apply(commit);
      most_on_disk = std::max(most_on_disk, first.disk.bytes_in_use("/db/spool"));
    }
  }

  Host& add_tied(const std::string& name, const Host& source, Duration pace = {}) {
    Host& host = add(name);
    host.options.source = source.address();
    host.options.pace = pace;
    join(host);
    run_for(2s);  // until the source knows that it has stopped loading
    return host;
  }

  // From now on, of the frames that carry data or prints.
  void count_bytes() {
    bytes.clear();
    network.set_tamper([this](const std::string& from, const std::string& to, const Message& message) {
      const Frame frame = decode_frame(*message);
      if (std::holds_alternative<Step>(frame) || std::holds_alternative<Piece>(frame) ||
          std::holds_alternative<BodyStart>(frame) || std::holds_alternative<PrintRequest>(frame))
        bytes[to] += static_cast<double>(message->size());
      if (std::holds_alternative<Prints>(frame)) bytes[from] += static_cast<double>(message->size());
      return std::vector{message};
    });
  }

  void expect_no_pace_to_cost_more_than_a_shorter(int records_per_commit) {
    for (const int seconds : {0, 1, 3, 7, 10, 11, 25, 61, 300, 600})
      add_tied(std::to_string(seconds), first, std::chrono::seconds(seconds));
    count_bytes();
    edit_for(595s, records_per_commit);
    expect_all_exact(11min);
    for (size_t i = 1; i < hosts.size(); ++i) {
      EXPECT_LE(bytes[hosts[i].name], 1.02 * bytes[hosts[i - 1].name]) << hosts[i].name;
      EXPECT_EQ(hosts[i].status().transfers_refused, 0);
    }
  }

  std::map<std::string, double> bytes;
  uint64_t most_on_disk = 0;

 private:
  void apply(const Commit& commit) {
    EXPECT_FALSE(
        world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit({commit}, done); })[0]
            .error);
  }

  std::vector<std::pair<std::string, std::string>> records_;
};

TEST_F(SmallEdits, LongPacesGetStepsThatWereKeptInFiles) {
  fill(8000, 200);
  expect_no_pace_to_cost_more_than_a_shorter(20);
  EXPECT_GT(most_on_disk, 100'000);
}

TEST_F(SmallEdits, OrADeltaOnceTheSameKeysHaveChangedOften) {
  fill(50, 200);
  expect_no_pace_to_cost_more_than_a_shorter(20);
  EXPECT_LT(bytes["600"], bytes["10"] / 8);
  EXPECT_LT(most_on_disk, 2 * first.options.fleet.ring_bytes);
}

TEST_F(SmallEdits, APaceOfAnHourCostsNoMoreAndHoldsNoOldVersion) {
  fill(8000, 200);
  add_tied("soon", first, 10s);
  const Host& late = add_tied("late", first, 1h);
  const Version seeded = late.version();
  count_bytes();
  edit_for(59min, 4);
  EXPECT_EQ(late.version(), seeded);
  EXPECT_LT(first.status().store.held_disk_bytes, first.status().store.used_bytes / 4);
  expect_all_exact(65s);
  EXPECT_LE(bytes["late"], bytes["soon"]);
}

TEST_F(SmallEdits, NorDoesAPaceThatKeepsGrowingOrALinkThatDrops) {
  fill(8000, 200);
  add_tied("steady", first, 10s);
  Host& ship = add_tied("ship", first, 10s);
  count_bytes();
  for (int round = 1; round <= 20; ++round) {
    ship.node->set_limits({.pace = 10s + 7s * round});
    if (round == 8) network.isolate("ship");
    if (round == 16) network.rejoin("ship");
    edit_for(25s, 20);
  }
  expect_all_exact(3min);
  EXPECT_LE(bytes["ship"], 1.1 * bytes["steady"]);
}

TEST_F(SmallEdits, KeptStepsStayWithinTheBudgetForSpools) {
  first.options.fleet.spool_budget_bytes = 200'000;
  fill(8000, 200);
  Host& ship = add_tied("ship", first);
  stop(ship);
  run_for(1min);
  edit_for(200s, 100);
  EXPECT_GT(most_on_disk, 50'000);
  EXPECT_LT(most_on_disk, 200'000);
  start(ship);
  expect_all_exact();
}

TEST_F(SmallEdits, AndGoOnceTheyNoLongerPay) {
  fill(2000, 200);
  stop(add_tied("gone", first));
  run_for(1min);
  edit_for(400s, 100);
  EXPECT_GT(most_on_disk, 100'000);
  EXPECT_EQ(first.status().spool_bytes, 0);
  EXPECT_THAT(first.disk.files("/db/spool"), testing::IsEmpty());
}

TEST_F(SmallEdits, StepsInADamagedFileGiveWayToADelta) {
  fill(8000, 200);
  const Host& ship = add_tied("ship", first, 5min);
  const uint64_t bodies = first.status().bodies_encoded;
  edit_for(4min, 20);
  ASSERT_GT(first.disk.bytes_in_use("/db/spool"), 0);
  for (const std::string& name : first.disk.list("/db/spool"))
    first.disk.open(Path("/db/spool") / name, Open::kExisting)->write(1000, "rot");
  expect_all_exact(2min);
  EXPECT_EQ(ship.status().transfers_refused, 0);
  EXPECT_EQ(first.status().bodies_encoded, bodies + 1);
}

class Documents : public SmallEdits {
 protected:
  static constexpr double kAllBytes = 40 * 30'000;
  Documents() { fill(40, 30'000); }
};

TEST_F(Documents, ACrowdReturnsByTheSameKeptSteps) {
  for (const char* name : {"a", "b", "c"}) add_tied(name, first);
  for (Host& host : hosts) {
    stop(host);
    edit_for(3s, 2, true);
  }
  edit_for(40s, 2, true);
  const uint64_t bodies = first.status().bodies_encoded;
  count_bytes();
  for (Host& host : hosts) start(host);
  expect_all_exact();
  EXPECT_LT(bytes["a"], kAllBytes / 40);
  EXPECT_EQ(first.status().bodies_encoded, bodies);
}

TEST_F(Documents, SourcesThatHaveRestartedAskForPrints) {
  Host& relay = join(add_relay("relay"));
  Host& ship = add_tied("ship", relay);
  stop(ship);
  edit_for(20s, 2, true);
  stop(relay);
  edit_for(20s, 2, true);
  lose_power(first);
  start_primary(first);
  count_bytes();
  start(relay);
  start(ship);
  expect_all_exact();
  for (const Host& host : hosts) {
    EXPECT_LT(bytes[host.name], kAllBytes / 10) << host.name;
    EXPECT_EQ(host.status().transfers_refused, 0);
  }
}

TEST_F(Documents, PrintsKeepToTheRate) {
  Host& ship = add_tied("ship", first);
  stop(ship);
  edit_for(20s, 2);
  stop(first);
  start_primary(first);
  ship.options.max_bytes_per_second = 1000;
  double sent = 0;
  std::optional<Instant> began;
  tamper<Prints>([&](const auto&, const auto&, Prints& prints) {
    began = began.value_or(world.clock.now());
    EXPECT_LE(sent, (world.clock.now() - *began) / 1ms);
    sent += static_cast<double>(prints.prints.size());
  });
  start(ship);
  expect_all_exact(5min);
  EXPECT_GT(sent, 5000);
}

TEST_F(Documents, ALinkThatDropsEveryAnswerGetsAPlainDelta) {
  Host& ship = add_tied("ship", first);
  stop(ship);
  edit_for(20s, 2);
  stop(first);
  start_primary(first);
  unsigned drops = 0;
  uint64_t broken = 0;
  network.set_tamper([&](const std::string& /*from*/, const std::string& /*to*/, const Message& message) {
    const Frame frame = decode_frame(*message);
    const auto* prints = std::get_if<Prints>(&frame);
    if (prints != nullptr && !prints->prints.empty()) broken = prints->serial;
    return prints != nullptr && prints->serial == broken ? std::vector<Message>() : std::vector{message};
  });
  start(ship);
  for (; drops < 10 && !within(5s, [&] { return ship.version() == first.version(); }); ++drops)
    network.cut(ship.name);
  EXPECT_EQ(drops, 3);
  expect_all_exact();
  EXPECT_EQ(ship.status().snapshots_applied, 0);
}

class BadPrints : public Documents {
 protected:
  const Host& return_with(const std::function<void(Prints&)>& change, Duration limit) {
    Host& ship = add_tied("ship", first);
    stop(ship);
    edit_for(20s, 2);
    stop(first);
    start_primary(first);
    tamper<Prints>([change](const auto&, const auto&, Prints& prints) { change(prints); });
    start(ship);
    expect_all_exact(limit);
    EXPECT_EQ(ship.status().snapshots_applied, 0);
    return ship;
  }
};

TEST_F(BadPrints, ThatGiveWrongValuesCostOneRefusedBody) {
  expects_refusals = true;
  const auto swap_the_last_parts = [](Prints& prints) {
    if (const auto end = prints.prints.end(); prints.prints.size() > 16) std::rotate(end - 16, end - 8, end);
  };
  EXPECT_EQ(return_with(swap_the_last_parts, 10s).status().transfers_refused, 1);
}

TEST_F(BadPrints, ThatNeverComeAreDoneWithout) {
  return_with([](Prints& prints) { ++prints.serial; }, 3min);
}

TEST_F(Documents, AShipGetsInStepOverALinkThatCarriesOnlyTheEdits) {
  Host& ship = add_tied("ship", first);
  stop(ship);
  edit_for(20s, 4, true);
  stop(first);
  start_primary(first);
  network.set_conditions("ship", {.bytes_per_second = 5000, .delay = 50ms});
  start(ship);
  edit_for(40s, 4, true);
  EXPECT_EQ(ship.version(), first.version());
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
