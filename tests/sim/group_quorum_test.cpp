// Members that answer but cannot do their part, and what the others make up for.
#include "group/codec.h"
#include "group/messages.h"
#include "sim/group_scenario.h"
#include "store/spoil.h"

namespace tidemark::sim {
namespace {

using testing::HasSubstr;

class Quorum : public Group {
 protected:
  Quorum() { settings.followers = 0; }

  static void rot_ids(Machine& machine) {
    for (const Path& file : machine.disk.files(kDataDirectory)) {
      if (file.stem() != "ids") continue;
      for (uint64_t at = 100; at < 200; ++at) machine.disk.rot(file, at);
    }
    machine.disk.evict_cache();
  }
  // `passes` says whether a member's message is delivered.
  static void filter(Region& region,
                     std::function<bool(const std::string& to, const group::GroupMessage&)> passes) {
    region.network.set_tamper(
        [passes = std::move(passes)](const auto& /*from*/, const auto& to, Message piece) {
          try {
            auto message = group::decoded<group::GroupMessage>(*piece);
            if (!passes(to, message)) return std::vector<Message>();
          } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
          }
          return std::vector{std::move(piece)};
        });
  }
  static Commit with_id(Version since) {
    Commit commit;
    commit.set_id("once");
    commit.set_since(since);
    commit.put("once", "");
    return commit;
  }
  // Saved on each member.
  void add_cold_keys(Region& region) {
    region.converge();
    Commit cold;
    for (int key = 0; key < 3000; ++key) cold.put(fmt::format("cold/{}", key), region.random.bytes(100));
    send(*region.primary(), cold);
    region.run_for(1s);
    for (Machine& machine : region.members) region.restart(machine, Stop::kClean, 10ms);
    become_whole();
  }
  static void spoil_cold_page(Machine& machine) {
    spoil_page(machine.disk, kDataDirectory, *machine.node()->replica().view(), "cold/1500");
  }
};

TEST_F(Quorum, AStandbyThatDoesNotRecallItsOwnAnswerTakesANewRestoreId) {
  Region& region = begin();
  region.converge();
  Machine& standby = *region.standbys().front();
  const uint64_t before = standby.status().label.restore_id;
  // As the primary would say it to one that was resumed from an image with its memory.
  region.network.set_tamper([&](const auto& /*from*/, const auto& to, Message piece) {
    try {
      auto message = group::decoded<group::GroupMessage>(Bytes(*piece).substr(0, piece->size() - 1));
      if (auto* append = std::get_if<group::Append>(&message.content); append && to == standby.name) {
        ++append->answered;
        piece = std::make_shared<const std::string>(group::encoded(message) + piece->back());
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{std::move(piece)};
  });
  EXPECT_TRUE(region.run_until([&] { return standby.status().label.restore_id != before; }));
  region.network.set_tamper({});
  standby.first_restore_id = standby.status().label.restore_id;
  goes_on();
}

class ResumedStandby : public Quorum {
 protected:
  // For two seconds the network answers for entries that never reach the standby, as would the life that an
  // image has forgotten. Then the primary stops.
  void forget_a_life(Region& region, Machine& standby, Stop how) {
    region.converge();
    region.run_for(1s);
    std::optional<group::Append> idle;
    uint64_t sent = 0;
    region.network.set_tamper([&](const auto& from, const auto& to, Message piece) {
      try {
        auto message = group::decoded<group::GroupMessage>(Bytes(*piece).substr(0, piece->size() - 1));
        if (auto* append = std::get_if<group::Append>(&message.content); append && to == standby.name) {
          sent = std::max(sent, append->previous + append->entries.size());
          if (!idle) idle = *append;
          idle->stamp = append->stamp;
          *append = *idle;
        } else if (auto* answer = std::get_if<group::Appended>(&message.content);
                   answer && from == standby.name) {
          answer->synced = answer->applied = std::max(answer->synced, sent);
        } else {
          return std::vector{std::move(piece)};
        }
        piece = std::make_shared<const std::string>(group::encoded(message) + piece->back());
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
      }
      return std::vector{std::move(piece)};
    });
    region.run_for(500ms);
    const auto before = region.acknowledged();
    region.resume_clients();
    region.run_for(1500ms);
    ASSERT_GT(region.acknowledged(), before);
    region.stop(*region.primary(), how);
    // Until nothing of it is left on the links.
    region.run_for(200ms);
    region.network.set_tamper({});
  }

  void expect_a_new_id(Region& region, Machine& standby) {
    EXPECT_EQ(standby.status().label.restore_id, standby.first_restore_id);
    EXPECT_TRUE(
        region.run_until([&] { return standby.status().label.restore_id != standby.first_restore_id; }));
    standby.first_restore_id = standby.status().label.restore_id;
    goes_on();
  }
};

TEST_F(ResumedStandby, HearsOfItFromARestartedPrimary) {
  for (const size_t members : {2, 3}) {
    settings.members = members;
    Region& region = begin();
    Machine& primary = *region.primary();
    Machine& standby = *region.standbys().front();
    forget_a_life(region, standby, Stop::kPowerLoss);
    region.start(primary);
    expect_a_new_id(region, standby);
  }
}

TEST_F(ResumedStandby, HearsOfItFromTheNextPrimary) {
  for (const size_t members : {3, 5}) {
    settings.members = members;
    Region& region = begin();
    Machine& primary = *region.primary();
    Machine& standby = *region.standbys().front();
    forget_a_life(region, standby, Stop::kKill);
    ASSERT_LT(time_to_resume(primary), 1min);
    region.run_for(1s);
    EXPECT_NE(standby.status().label.restore_id, standby.first_restore_id);
    standby.first_restore_id = standby.status().label.restore_id;
    region.start(primary);
    goes_on();
  }
}

TEST_F(Quorum, CommitsAreRefusedWhileNoMajorityCanSyncAndReadsGoOn) {
  for (const bool full : {true, false}) {
    Region& region = begin();
    Machine& primary = *region.primary();
    const std::vector<Machine*> standbys = region.standbys();
    region.stop(*standbys.front(), Stop::kKill);
    Machine& last = *standbys.back();
    if (full) {
      fill_disk(last);
    } else {
      region.hang_disk(last, 20s,
                       [](const DiskOperation& operation) { return operation.path.contains("entries"); });
    }
    const Instant began = region.clock.now();
    EXPECT_EQ(commit_on(primary).error.value_or(Error(Code::kIo, "")).code(), Code::kTimeout);
    EXPECT_LT(region.clock.now() - began, full ? 1s : 7s);
    EXPECT_EQ(commit_on(primary).error.value_or(Error(Code::kIo, "")).code(),
              full ? Code::kNoSpace : Code::kReadOnly);
    region.run_for(100ms);
    EXPECT_THAT(primary.status().state_reason,
                HasSubstr(last.name + (full ? " (it cannot write" : " (its disk")));
    EXPECT_FALSE(group_of(primary).has_majority);
    EXPECT_EQ(region.primary(), &primary);
    EXPECT_EQ(last.status().state == NodeState::kNoSpace, full);
    last.disk.set_fault_hook({});
    const Version before = region.acknowledged();
    region.run_for(20s);
    EXPECT_GT(region.acknowledged(), before);
  }
}

TEST_F(Quorum, AFullPrimaryStaysUnlessAnotherCouldTakeOver) {
  for (const bool etcd : {true, false}) {
    Region& region = begin();
    Machine& primary = *region.primary();
    Machine& standby = *region.standbys().front();
    region.coordinator.down = etcd;
    if (!etcd) region.network.isolate(standby.name);
    region.run_for(etcd ? 0s : 1s);
    fill_disk(primary);
    region.run_for(5s);
    EXPECT_EQ(region.primary(), &primary);
    EXPECT_EQ(commit_on(primary).error.value_or(Error(Code::kIo, "")).code(), Code::kNoSpace);
    region.coordinator.down = false;
    region.network.heal();
    EXPECT_LT(time_to_resume(primary), 3s);
    region.run_for(1s);
    EXPECT_TRUE(primary.status().ready);
    primary.disk.set_fault_hook({});
    region.converge();
  }
}

TEST_F(Quorum, NoMemberIsRemovedOnTheWordOfAnIdleOneWhoseDiskIsFull) {
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  fill_disk(*region.standbys().front());
  const std::string sound = region.standbys().back()->name;
  EXPECT_FALSE(await<void>([&](auto done) { primary.node()->remove_member(sound, std::move(done)); }));
  EXPECT_EQ(group_of(primary).counting(), 3);
  EXPECT_FALSE(commit_on(primary).error);
}

TEST_F(Quorum, AMemberThatAloneHasItsRemovalHandsItOn) {
  settings.members = 4;
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  Machine& gone = *region.standbys().front();
  bool sent = false;
  filter(region, [&](const std::string& to, const group::GroupMessage& message) {
    const auto* append = std::get_if<group::Append>(&message.content);
    const auto removes = [](const auto& entry) { return entry->config && !entry->config->removed.empty(); };
    if (append == nullptr || std::ranges::none_of(append->entries, removes)) return true;
    sent |= to == gone.name;
    return to == gone.name;
  });
  old.node()->remove_member(gone.name, [](const auto& /*removed*/) {});
  ASSERT_TRUE(region.run_until([&] { return sent; }));
  region.run_for(20ms);
  region.stop(old, Stop::kPowerLoss);
  region.network.set_tamper({});

  EXPECT_LT(time_to_resume(old), 4s) << region.describe();
  ASSERT_NE(region.primary(), nullptr);
  EXPECT_NE(region.primary(), &gone);
  EXPECT_EQ(group_of(*region.primary()).counting(), 3);
  EXPECT_FALSE(commit_on(*region.primary()).error);
}

TEST_F(Quorum, AMemberThatLacksIdsHandsItsLongerLogToOneThatHasThem) {
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  Machine& hurt = *region.standbys().front();
  Machine& sound = *region.standbys().back();
  const Commit once = with_id(region.acknowledged());
  const Version version = send(old, once).version;
  region.run_for(1s);
  region.network.block(old.name, sound.name);
  const Version last = commit_on(old).version;
  region.stop(old, Stop::kPowerLoss);
  region.stop(hurt, Stop::kClean);
  rot_ids(hurt);
  region.start(hurt);
  order_force(hurt);

  EXPECT_LT(time_to_resume(old), 4s) << region.describe();
  ASSERT_EQ(region.primary(), &sound);
  EXPECT_EQ(sound.status().label.version, last);
  region.run_for(5s);
  ASSERT_TRUE(await<std::string>([&](auto done) { sound.node()->switchover(hurt.name, std::move(done)); }));
  EXPECT_EQ(send(hurt, once).version, version);
}

TEST_F(Quorum, AMemberThatAwaitsACopyWithMuchToApplyStillMakesANewPrimarysMajority) {
  settings.group.kept_bytes = 1000;
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  Machine& heir = *region.standbys().front();
  Machine& lost = *region.standbys().back();
  region.network.block(old.name, heir.name);
  Commit large;
  large.put("large", std::string(10'000, 'x'));
  for (int count = 0; count < 3; ++count) send(old, large);
  region.stop(lost, Stop::kKill);
  region.stop(old, Stop::kClean);
  rot_ids(old);
  region.network.heal();
  region.start(old);
  ASSERT_LT(heir.status().label.version, old.status().label.version);
  order_force(old);

  EXPECT_LT(time_to_resume(old), 5s) << region.describe();
}

TEST_F(Quorum, ADeleteWaitsForRoomThoughAPutHasJustBeenRefused) {
  settings.members = 2;
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  region.run_for(1min);
  for (Machine& each : region.members) each.disk.set_capacity(each.disk.bytes_in_use() + (64 << 10));
  region.run_for(1s);
  Commit put;
  put.put("bulk", region.random.bytes(1 << 20));
  ASSERT_EQ(send(primary, put).error.value().code(), Code::kNoSpace);

  Commit erase;
  for (int key = 0; key < 5000; ++key) erase.erase(fmt::format("{:0100}", key));
  std::optional<CommitResult> result;
  primary.node()->commit({erase}, [&](auto results) { result = results.front(); });
  region.run_for(200ms);
  EXPECT_FALSE(result) << "it must not fit yet";
  for (Machine& each : region.members) each.disk.set_capacity(uint64_t{1} << 40);
  ASSERT_TRUE(region.run_until([&] { return result.has_value(); }));
  EXPECT_FALSE(result->error);
}

TEST_F(Quorum, CommitsStopShortOfAMajoritysRoomAndADeleteIsTakenThen) {
  for (const bool primary_too : {true, false}) {
    Region& region = begin();
    region.converge();
    Machine& primary = *region.primary();
    for (Machine& machine : region.members) {
      if (primary_too || &machine != &primary)
        machine.disk.set_capacity(machine.disk.bytes_in_use() + (4 << 20));
    }
    region.run_for(1s);
    const auto put = [&](int key) {
      Commit commit;
      commit.put(fmt::format("bulk/{}", key), region.random.bytes(20'000));
      return send(primary, commit);
    };
    int taken = 0;
    while (taken < 1000 && !put(taken).error) ++taken;
    EXPECT_GT(taken, 50);
    region.run_for(100ms);
    EXPECT_THAT(primary.status().state_reason, HasSubstr(primary_too ? "disk" : "room on the disks of"));

    Commit clear;
    clear.erase_range("bulk/", "bulk0");
    EXPECT_FALSE(send(primary, clear).error) << region.describe();
    region.run_for(1min);
    EXPECT_FALSE(put(0).error) << region.describe();
  }
}

TEST_F(Quorum, AStandbyNeedsNoRoomForAnEntryThatItsRefillHasPassed) {
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  const std::vector<Machine*> standbys = region.standbys();
  standbys[0]->disk.set_capacity(standbys[0]->disk.bytes_in_use() + (5 << 20));
  region.run_for(1s);
  Commit large;
  for (int times = 0; times < 3; ++times) large.put("bulk", region.random.bytes(1 << 20));
  large.erase("bulk");
  ASSERT_FALSE(send(primary, large).error);
  region.run_for(10s);

  region.stop(*standbys[1], Stop::kKill);
  EXPECT_FALSE(commit_on(primary).error) << region.describe();
}

TEST_F(Quorum, AFullStandbyWhoseImageHasEntriesThatItNeverAppliedReportsItsRollback) {
  Region& region = begin();
  region.converge();
  Machine& standby = *region.standbys().front();
  const auto fill_all_but_entries = [&] {
    standby.disk.set_fault_hook([](const DiskOperation& operation) {
      const bool of_store = operation.path.contains("/log.") || operation.path.ends_with("/data");
      return operation.kind == DiskOperation::Kind::kWrite && of_store ? DiskFault::kFull : DiskFault::kNone;
    });
  };
  const auto restart_full = [&] {
    region.start(standby);
    fill_all_but_entries();
    EXPECT_TRUE(region.run_until([&] { return standby.status().ready; })) << region.describe();
    return standby.status().label;
  };
  fill_all_but_entries();
  region.resume_clients();
  region.run_for(3s);
  region.stop_clients();
  region.run_for(1s);
  SimDisk image;
  image.copy_tree(standby.disk, "/", "/");
  standby.disk.set_fault_hook({});
  region.converge();
  const Label before = standby.status().label;

  region.put_back(standby, image);
  const Label after = restart_full();
  EXPECT_LT(after.version, before.version);
  EXPECT_NE(after.restore_id, before.restore_id);
  region.stop(standby, Stop::kKill);
  EXPECT_EQ(restart_full().restore_id, after.restore_id);
  standby.disk.set_fault_hook({});
  standby.first_restore_id = after.restore_id;
  goes_on();
}

TEST_F(Quorum, IfEveryMemberLacksIdsOneGoesOnAndSaysWhatItCannotTell) {
  for (const size_t members : {2, 3}) {
    settings.members = members;
    Region& region = begin();
    region.converge();
    const Version version = region.acknowledged();
    for (Machine& machine : region.members) {
      region.stop(machine, Stop::kClean);
      rot_ids(machine);
    }
    for (Machine& machine : region.members) region.start(machine);
    become_whole();
    const CommitResult again = send(*region.primary(), with_id(1));
    EXPECT_EQ(again.error.value_or(Error(Code::kIo, "")).code(), Code::kUnknown);
    const Version now = commit_on(*region.primary()).version;
    EXPECT_GT(now, version);
    EXPECT_FALSE(send(*region.primary(), with_id(now)).error);
  }
}

TEST_F(Quorum, APrimaryWritesItsRottedIdsAgainForACopy) {
  settings.store.checkpoint_interval = 100ms;
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  const Commit once = with_id(region.acknowledged());
  const Version version = send(primary, once).version;
  region.run_for(1s);
  rot_ids(primary);
  Machine& joiner = *region.standbys().front();
  region.stop(joiner, Stop::kClean);
  joiner.disk.remove_tree(kDataDirectory);
  region.start(joiner);
  become_whole();
  ASSERT_TRUE(
      await<std::string>([&](auto done) { primary.node()->switchover(joiner.name, std::move(done)); }));
  EXPECT_EQ(send(joiner, once).version, version);
}

TEST_F(Quorum, APageCanBeGivenUpOnlyOnceEveryMemberHasSaidThatItLacksIt) {
  settings.store.cache_bytes = 16 << 10;
  for (const bool last_has_it : {true, false}) {
    Region& region = begin();
    add_cold_keys(region);
    Machine& last = *region.standbys().back();
    for (Machine& machine : region.members) {
      if (&machine != &last || !last_has_it) spoil_cold_page(machine);
    }
    region.stop(last, Stop::kKill);
    for (Machine& machine : region.members) {
      if (&machine != &last) region.restart(machine, Stop::kKill, 10ms);
    }
    region.run_for(1s);
    ASSERT_TRUE(take_over(region.members[&last == &region.members[0] ? 1 : 0], true));
    Replica& replica = region.primary()->node()->replica();
    EXPECT_THROW(std::ignore = replica.view()->get("cold/1500"), Error);
    region.run_for(30s);
    ASSERT_EQ(replica.damage().size(), 1);
    const Damage page = replica.damage().front();
    EXPECT_EQ(replica.other_holders(page), last.name);
    EXPECT_THAT(region.primary()->status().state_reason, testing::Not(HasSubstr("give-up")));

    region.start(last);
    region.run_for(30s);
    if (last_has_it) {
      EXPECT_TRUE(replica.view()->get("cold/1500"));
    } else {
      EXPECT_EQ(replica.other_holders(page), "");
      EXPECT_THAT(region.primary()->status().state_reason, HasSubstr("give-up"));
    }
  }
}

// The commit is in the survivor's log alone, and its page rots before it is applied.
TEST_F(Quorum, ASurvivorThatCannotApplyAnEntryAsksAFollowerForItsPage) {
  settings.members = 2;
  settings.etcd = false;
  settings.followers = 1;
  Region& region = begin();
  add_cold_keys(region);
  Machine& survivor = *region.primary();
  ASSERT_FALSE(commit_on(survivor).error);  // so that the term has made its skip
  region.run_for(30s);
  region.stop(region.followers.front(), Stop::kClean);
  region.stop(*region.standbys().front(), Stop::kKill);
  Commit put;
  put.put("cold/1500", "again");
  ASSERT_TRUE(send(survivor, put).error);
  spoil_cold_page(survivor);
  region.stop(survivor, Stop::kKill);
  region.start(survivor);
  region.run_for(1s);
  EXPECT_FALSE(take_over(survivor, true));
  EXPECT_THAT(survivor.status().state_reason, HasSubstr("A commit cannot be applied"));

  region.start(region.followers.front());
  ASSERT_TRUE(region.run_until([&] { return region.primary() != nullptr; })) << region.describe();
  EXPECT_EQ(survivor.node()->replica().view()->get("cold/1500"), "again");
  EXPECT_FALSE(commit_on(survivor).error);
}

// Each put grows its leaf, so some must split beside the damaged one, of which nobody knows.
TEST_F(Quorum, ASurvivorRefusesOnlyThePutsIntoADamagedPage) {
  settings.members = 2;
  settings.etcd = false;
  settings.store.cache_bytes = 16 << 10;
  Region& region = begin();
  add_cold_keys(region);
  Machine& survivor = *region.primary();
  region.stop(*region.standbys().front(), Stop::kKill);
  ASSERT_TRUE(take_over(survivor));
  spoil_cold_page(survivor);
  survivor.disk.evict_cache();
  int refused = 0;
  for (int key = 1400; key < 1600; ++key) {
    Commit put;
    put.put(fmt::format("cold/{}", key), region.random.bytes(150));
    if (const auto error = send(survivor, put).error) {
      ASSERT_EQ(error->code(), Code::kCorrupt);
      EXPECT_THROW(std::ignore = survivor.node()->replica().view()->get(fmt::format("cold/{}", key)), Error);
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_FALSE(commit_on(survivor).error);
}

TEST_F(Quorum, APrimaryWhoseClockStoodStillIsNotConfirmed) {
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  const auto confirm = [&] {
    return await<void>([&](auto done) { old.node()->confirm_lead(std::move(done)); });
  };
  old.clock.stop_for(100ms);
  EXPECT_TRUE(confirm());
  region.run_for(1s);

  old.clock.stop_for(3s);
  region.network.isolate(old.name);
  region.run_for(2s);
  ASSERT_TRUE(old.status().ready);
  EXPECT_FALSE(confirm());
}

TEST_F(Quorum, AStandbyNeverUnderstatesItsLagOnALongWayFromANewPrimary) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& far = *region.standbys().front();
  Machine& heir = *region.standbys().back();
  region.network.set_conditions(far.name, {.delay = 400ms});
  ASSERT_TRUE(await<std::string>([&](auto done) { old.node()->switchover(heir.name, std::move(done)); }));
  std::map<Version, Instant> made;
  Duration worst{};
  for (const Instant end = region.clock.now() + 10s; region.clock.now() < end; region.run_for(5ms)) {
    made.emplace(region.acknowledged(), region.clock.now());
    const NodeStatus status = far.status();
    const auto next = made.upper_bound(status.label.version);
    if (next == made.end()) continue;
    worst = std::max(worst, region.clock.now() - next->second);
    ASSERT_LE(region.clock.now() - next->second, std::chrono::milliseconds(status.lag_ms + 1));
  }
  EXPECT_GT(worst, 350ms);
}

}  // namespace
}  // namespace tidemark::sim
