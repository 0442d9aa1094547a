// A member's copy, and what else shares the members' link with commits.
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

class Copy : public Group {
 protected:
  static constexpr uint64_t kDatabaseBytes = 4'000'000;

  Copy() {
    settings.followers = 0;
    settings.store.cache_bytes = 4 << 20;
    settings.group.piece_bytes = 64 << 10;
  }

  // Returns a standby that has been stopped and emptied.
  Machine& load_and_empty_one(Region& region, const std::function<std::string(uint64_t)>& value = {}) {
    region.converge();
    Machine& joiner = *region.standbys().front();
    for (uint64_t key = 0, bytes = 0; bytes < kDatabaseBytes;) {
      Commit cold;
      for (int count = 0; count < 100; ++count, ++key) {
        const std::string made = value ? value(key) : region.random.bytes(1000);
        cold.put(fmt::format("cold/{:05}", key), made);
        bytes += made.size();
      }
      EXPECT_FALSE(send(*region.primary(), cold).error);
    }
    region.stop(joiner, Stop::kClean);
    joiner.disk.remove_tree(kDataDirectory);
    region.forget_shown(joiner);
    region.run_for(7s);
    return joiner;
  }

  // The copy takes 40 s, and `fault` comes every 10 s. Returns how many times the database was sent.
  double times_sent(const std::function<void(Region&, Machine& joiner)>& fault) {
    Region& region = begin();
    Machine& joiner = load_and_empty_one(region);
    const uint64_t before = region.network.wire_bytes(joiner.name).received;
    region.network.set_conditions(joiner.name, {.bytes_per_second = kDatabaseBytes / 40});
    region.start(joiner);
    for (int faults = 0; faults < 12; ++faults) {
      region.run_for(10s);
      if (joiner.status().label.version != 0) break;
      fault(region, joiner);
    }
    const uint64_t received = region.network.wire_bytes(joiner.name).received - before;
    become_whole();
    return static_cast<double>(received) / kDatabaseBytes;
  }
};

class CopyOfIds : public Copy {
 protected:
  static constexpr uint64_t kIds = 240'000;

  CopyOfIds() { settings.store.commit_id_window = 2 * kIds; }

  // Every third is a conflict, so that many share a version.
  static std::vector<Commit> numbered(uint64_t first, uint64_t end) {
    std::vector<Commit> commits(end - first);
    for (Commit& commit : commits) {
      commit.set_id(std::to_string(first));
      commit.set_since(1);
      if (first++ % 3 == 0) commit.require("absent", "");
    }
    return commits;
  }

  // Returns each version, or 0 for a conflict.
  std::vector<Version> send_all(Machine& primary, uint64_t first, uint64_t end) {
    std::vector<Version> versions;
    while (first < end) {
      std::vector<Commit> commits = numbered(first, std::min(first + 1000, end));
      first += commits.size();
      const auto results = await<std::vector<CommitResult>>([&](auto done) {
        primary.node()->commit(std::move(commits),
                               [done = std::move(done)](auto given) mutable { done(std::move(given)); });
      });
      for (const CommitResult& result : results.value()) {
        EXPECT_TRUE(!result.error || result.error->code() == Code::kConflict) << result.error->what();
        versions.push_back(result.error ? 0 : result.version);
      }
    }
    return versions;
  }

  // The copy takes 80 s, and `fault` comes every 25 s, after more commits. Each must keep its first answer.
  double times_ids_are_sent(const std::function<void(Region&, Machine& joiner)>& fault) {
    Region& region = begin();
    region.converge();
    Machine& joiner = *region.standbys().front();
    std::vector<Version> versions = send_all(*region.primary(), 0, kIds);
    region.stop(joiner, Stop::kClean);
    joiner.disk.remove_tree(kDataDirectory);
    region.forget_shown(joiner);
    region.run_for(7s);
    const uint64_t before = region.network.wire_bytes(joiner.name).received;
    constexpr uint64_t kBytes = kIds * IdWindow::kSlotBytes;
    region.network.set_conditions(joiner.name, {.bytes_per_second = kBytes / 80});
    region.start(joiner);
    int faults = 0;
    for (region.run_for(25s); faults < 12 && !joiner.status().ready; ++faults, region.run_for(25s)) {
      for (const Version version : send_all(*region.primary(), versions.size(), versions.size() + 10))
        versions.push_back(version);
      fault(region, joiner);
    }
    EXPECT_GT(faults, 1);
    const uint64_t received = region.network.wire_bytes(joiner.name).received - before;
    region.network.set_conditions(joiner.name, {});
    become_whole();
    EXPECT_TRUE(await<std::string>(
        [&](auto done) { region.primary()->node()->switchover(joiner.name, std::move(done)); }));
    EXPECT_TRUE(send_all(joiner, 0, versions.size()) == versions);
    return static_cast<double>(received) / kBytes;
  }
};

TEST_F(Copy, GoesOnAfterAStallOfAnyLength) {
  for (const Duration stall : {1s, 4s, 30s}) {
    const auto fault = [&](Region& region, Machine& joiner) {
      region.network.isolate(joiner.name);
      region.run_for(stall);
      region.network.rejoin(joiner.name);
    };
    EXPECT_LT(times_sent(fault), 1.5);
  }
}

TEST_F(Copy, GoesOnAfterALostConnection) {
  EXPECT_LT(times_sent([](Region& region, Machine& joiner) { region.network.cut(joiner.name); }), 1.5);
}

TEST_F(Copy, GoesOnAfterItsMemberRestarts) {
  for (const Stop how : {Stop::kClean, Stop::kKill, Stop::kPowerLoss}) {
    const auto fault = [&](Region& region, Machine& joiner) {
      region.stop(joiner, how);
      region.start(joiner);
    };
    EXPECT_LT(times_sent(fault), 1.5);
  }
}

TEST_F(Copy, GoesOnFromAnotherPrimary) {
  for (const Stop how : {Stop::kClean, Stop::kPowerLoss}) {
    const auto fault = [&](Region& region, Machine& /*joiner*/) {
      if (Machine* primary = region.primary()) region.restart(*primary, how, 2s);
    };
    EXPECT_LT(times_sent(fault), 1.5);
  }
}

// They take several times the bytes of these keys.
TEST_F(Copy, HasStoredLeavesOnlyOnAFastLinkToThisRelease) {
  const auto bytes_sent = [&](uint64_t bytes_per_second, PeerRelease release) {
    Region& region = begin();
    Machine& joiner =
        load_and_empty_one(region, [](uint64_t key) { return fmt::format("{:x<90}{}", "", key); });
    region.network.set_release(joiner.name, release);
    region.network.set_conditions(joiner.name, {.bytes_per_second = bytes_per_second});
    const uint64_t before = region.network.wire_bytes(joiner.name).received;
    region.start(joiner);
    EXPECT_TRUE(region.run_until([&] { return joiner.status().label.version != 0; }));
    const uint64_t received = region.network.wire_bytes(joiner.name).received - before;
    become_whole();
    return received;
  };
  const uint64_t stored = bytes_sent(100'000'000, PeerRelease::kCurrent);
  EXPECT_LT(bytes_sent(100'000'000, PeerRelease::k0_5), stored / 2);
  EXPECT_LT(bytes_sent(2'000'000, PeerRelease::kCurrent), stored / 2);
}

TEST_F(CopyOfIds, GoesOnAfterItsMemberRestarts) {
  for (const Stop how : {Stop::kClean, Stop::kKill, Stop::kPowerLoss}) {
    const auto fault = [&](Region& region, Machine& joiner) {
      region.stop(joiner, how);
      region.start(joiner);
    };
    EXPECT_LT(times_ids_are_sent(fault), 1.5);
  }
}

TEST_F(CopyOfIds, GoesOnFromAnotherPrimary) {
  for (const Stop how : {Stop::kClean, Stop::kPowerLoss}) {
    const auto fault = [&](Region& region, Machine& /*joiner*/) {
      if (Machine* primary = region.primary()) region.restart(*primary, how, 2s);
    };
    EXPECT_LT(times_ids_are_sent(fault), 1.5);
  }
}

TEST_F(CopyOfIds, ThoseInParcelsCrossAThinLinkThatDrops) {
  settings.members = 2;
  settings.etcd = false;
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  Machine& standby = *region.standbys().front();
  std::vector<Commit> commits = numbered(0, 2000);
  region.network.set_conditions(standby.name, {.bytes_per_second = 1200, .delay = 300ms});
  primary.node()->commit(commits, [](const auto& /*results*/) {});
  const Version last = primary.status().label.version + 1333;
  for (int drops = 0; drops < 15 && primary.status().label.version < last; ++drops, region.run_for(7s))
    region.network.cut(standby.name);
  ASSERT_EQ(primary.status().label.version, last) << region.describe();

  // It has no quorum now, and answers only resends.
  region.network.isolate(standby.name);
  region.run_for(10s);
  const std::vector<Version> versions = send_all(primary, 0, 2000);
  EXPECT_EQ(send(primary, numbered(2000, 2001).front()).error.value_or(Error(Code::kIo, "")).code(),
            Code::kReadOnly);
  region.network.set_conditions(standby.name, {});
  region.network.heal();
  become_whole();
  ASSERT_TRUE(
      await<std::string>([&](auto done) { primary.node()->switchover(standby.name, std::move(done)); }));
  EXPECT_TRUE(send_all(standby, 0, 2000) == versions);
}

TEST_F(Copy, OfAPieceThatTakesSecondsIsSentOnce) {
  settings.group.piece_bytes = 4 << 20;
  EXPECT_LT(times_sent([](Region& /*region*/, Machine& /*joiner*/) {}), 1.2);
}

TEST_F(Copy, DoesNotSlowCommitsThatAreOnlyOnTheirWayToAFarMember) {
  settings.round_trip = 100ms;
  settings.clients = 40;
  settings.commit_gap = 1ms;
  settings.group.queued_commits = 8;
  settings.group.backlog_bytes = 64 << 10;
  Region& region = begin();
  Machine& joiner = load_and_empty_one(region);
  region.resume_clients();
  const auto commits_in = [&](Duration time) {
    const Version before = region.acknowledged();
    region.run_for(time);
    return region.acknowledged() - before;
  };
  const Version usual = commits_in(10s);
  region.network.set_conditions(joiner.name, {.bytes_per_second = kDatabaseBytes / 20});
  region.start(joiner);
  EXPECT_GT(commits_in(10s), usual * 8 / 10);
  EXPECT_FALSE(joiner.status().ready);
  region.run_for(1min);
  become_whole();
}

// It is past the region's checks, which know only its own clients.
TEST_F(Copy, EndsThoughAPrimaryThatIsAloneCommitsFasterThanTheLink) {
  settings.members = 2;
  settings.etcd = false;
  settings.group.kept_bytes = 200'000;
  settings.group.most_kept_bytes = 500'000;
  settings.group.window_bytes = 64 << 10;
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& joiner = load_and_empty_one(region);
  ASSERT_TRUE(take_over(primary));
  region.network.set_conditions(joiner.name, {.bytes_per_second = 100'000});
  region.start(joiner);
  const auto waiting = std::make_shared<int>();
  for (Duration time{}; time < 5min && group_of(primary).alone;
       time += 20ms, region.scheduler.run_for(20ms)) {
    if (*waiting > 4) continue;
    Commit commit;
    commit.put(fmt::format("cold/{:05}", region.random.below(1000)), region.random.bytes(4000));
    ++*waiting;
    primary.node()->commit({commit}, [waiting](const auto& /*results*/) { --*waiting; });
  }
  EXPECT_FALSE(group_of(primary).alone) << region.describe();
}

}  // namespace
}  // namespace tidemark::sim
