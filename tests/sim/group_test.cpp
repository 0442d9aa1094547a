#include "group/codec.h"
#include "group/leave.h"
#include "group/messages.h"
#include "replica/offline/offline.h"
#include "sim/group_scenario.h"
#include "store/spoil.h"

namespace tidemark::sim {
namespace {

using testing::HasSubstr;

TEST_F(Group, AStandbyTakesOverFromAPrimaryThatIsOffFrozenOrCutOff) {
  Region& region = begin();
  const std::array<std::function<void(Machine&)>, 4> faults{
      [&](Machine& machine) { region.restart(machine, Stop::kPowerLoss, 4s); },
      [&](Machine& machine) { machine.pause_for(4s); },
      [&](Machine& machine) { region.network.isolate(machine.name); },
      [&](Machine& machine) { region.network.block("*", machine.name); }};
  for (const auto& fault : faults) {
    Machine& old = *region.primary();
    fault(old);
    EXPECT_LT(time_to_resume(old), 2s);
    Machine& next = *region.primary();
    Machine& follower = region.followers.front();
    const Version before = next.status().label.version;
    region.run_for(1200ms);
    EXPECT_EQ(follower.status().source, next.address());
    // The clients may still be waiting for the old one.
    ASSERT_TRUE(region.run_until([&] { return next.status().label.version > before; }));
    region.run_for(500ms);
    EXPECT_GT(follower.status().label.version, before);
    region.network.heal();
    region.run_for(3s);
    become_whole();
  }
  region.converge();
  EXPECT_EQ(region.followers.front().extra_snapshots(), 0);
}

TEST_F(Group, AStandbyNeverUnderstatesItsLagBehindAQueueOrAfterItWasThePrimary) {
  Region& region = begin();
  std::map<Version, Instant> made;
  const auto watch = [&](Machine& machine, Duration span) {
    Duration worst{};
    for (const Instant end = region.clock.now() + span; region.clock.now() < end;) {
      region.run_for(5ms);
      made.emplace(region.acknowledged(), region.clock.now());
      const NodeStatus status = machine.status();
      const auto next = made.upper_bound(status.label.version);
      if (status.role != Role::kStandby || status.state == NodeState::kLoading || next == made.end())
        continue;
      const Duration outdated = region.clock.now() - next->second;
      worst = std::max(worst, outdated);
      if (status.state != NodeState::kInStep) continue;
      EXPECT_LT(outdated, std::chrono::milliseconds(status.lag_ms) + 500ms);
      if (HasFailure()) break;
    }
    return worst;
  };
  Machine& standby = *region.standbys().front();
  region.network.set_conditions(standby.name, {.bytes_per_second = 6000});
  EXPECT_GT(watch(standby, 10s), 2s);
  region.network.set_conditions(standby.name, {});
  region.run_for(10s);
  become_whole();
  EXPECT_EQ(standby.status().state, NodeState::kInStep);

  Machine& old = *region.primary();
  old.pause_for(6s);
  watch(old, 12s);
  EXPECT_EQ(old.status().state, NodeState::kInStep);
  EXPECT_LT(old.status().lag_ms, 500U);

  // A status can come before a frozen standby has noticed the time, and a new term's first word has waited.
  become_whole();
  Machine& primary = *region.primary();
  Machine& late = *region.standbys().front();
  region.network.set_conditions(late.name, {.bytes_per_second = 6000});
  late.pause_for(3s);
  const std::string heir = region.standbys().back()->name;
  ASSERT_TRUE(await<std::string>([&](auto done) { primary.node()->switchover(heir, std::move(done)); }));
  watch(late, 10s);
}

TEST_F(Group, OneMembersBadLinkDeposesNobody) {
  Region& region = begin();
  Machine& primary = *region.primary();
  const uint64_t term = group_of(primary).term;
  const std::string standby = region.standbys().front()->name;
  for (const auto& [from, to] : {std::pair(primary.name, standby), {standby, primary.name}, {"*", standby}}) {
    const Version before = region.acknowledged();
    region.network.block(from, to);
    region.run_for(10s);
    EXPECT_GT(region.acknowledged(), before + 100);
    region.network.heal();
    region.run_for(3s);
  }
  EXPECT_EQ(group_of(primary).term, term);
  region.converge();
}

TEST_F(Group, APrimaryWhoseDiskHangsIsReplacedAsSoonAsOneThatIsSilent) {
  // If its store's write hangs first, no entry follows by which to tell.
  for (const Duration head_start : {0ms, 100ms}) {
    Region& region = begin();
    Machine& old = *region.primary();
    // Not in the state directory, or its loop would wait too, and fall silent.
    region.hang_disk(
        old, 20s, [&, all_from = region.clock.now() + head_start](const DiskOperation& operation) {
          return operation.path.contains("/log.") ||
                 (region.clock.now() >= all_from && operation.path.starts_with(kDataDirectory.native()));
        });
    // The clients pause at random, and an idle disk cannot be seen to hang.
    Commit conflict;
    conflict.set_id("takes no version");
    conflict.set_since(1);
    conflict.require("no such key", "");
    old.node()->commit({conflict}, [](const auto& /*results*/) {});
    EXPECT_LT(time_to_resume(old), 1100ms);
    region.run_for(20s);
    become_whole();
    region.converge();
  }
}

TEST_F(Group, APrimaryAcknowledgesNothingThatItHasNotSyncedItself) {
  settings.clients = 40;  // so that the load has no lulls
  Region& region = begin();
  Machine& primary = *region.primary();
  const auto syncs_entries = [](const DiskOperation& operation) {
    return operation.kind == DiskOperation::Kind::kSync && operation.path.contains("entries");
  };
  region.hang_disk(primary, 500ms, syncs_entries);
  region.run_for(100ms);
  const Version before = region.acknowledged();
  region.run_for(350ms);
  EXPECT_EQ(region.acknowledged(), before);
  region.run_for(1s);
  EXPECT_GT(region.acknowledged(), before);
  EXPECT_EQ(primary.node()->demotions(), 0);

  region.hang_disk(primary, 1min, syncs_entries);
  EXPECT_LT(time_to_resume(primary), 1100ms);
  region.restart(primary, Stop::kPowerLoss, 1s);
  become_whole();
  region.converge();
}

TEST_F(Group, ADiskThatStallsWhileTheCoordinatorIsDownCostsOnlyThatStall) {
  Region& region = begin();
  Machine& primary = *region.primary();
  region.coordinator.down = true;
  region.hang_disk(primary, 1500ms, [](const DiskOperation& operation) {
    return operation.path.starts_with(kDataDirectory.native());
  });
  region.run_for(5s);
  const Version before = region.acknowledged();
  region.run_for(20s);
  EXPECT_GT(region.acknowledged(), before);
}

TEST_F(Group, APrimaryKeepsFewEntriesThatItCannotSync) {
  settings.group.kept_bytes = 100'000;
  Region& region = begin();
  Machine& primary = *region.primary();
  region.coordinator.down = true;
  region.hang_disk(primary, 10min, [](const DiskOperation& operation) {
    return operation.kind == DiskOperation::Kind::kSync && operation.path.contains("entries");
  });
  const Version first = region.acknowledged();
  region.run_for(2min);
  const Version before = region.acknowledged();
  region.run_for(1min);
  EXPECT_EQ(region.acknowledged(), before) << first;
}

TEST_F(Group, ASlowStoreOrADiskThatAllShareDeposesNobody) {
  Region& region = begin();
  Machine& primary = *region.primary();
  region.hang_disk(primary, 4s,
                   [](const DiskOperation& operation) { return operation.path.contains("/log."); });
  region.run_for(6s);
  for (Machine& machine : region.members) {
    region.hang_disk(machine, 4s, [](const DiskOperation& operation) {
      return operation.path.contains("/log.") || operation.path.contains("entries");
    });
  }
  region.run_for(6s);
  EXPECT_EQ(primary.node()->demotions(), 0);
  region.converge();
}

TEST_F(Group, ACommitThatTakesSecondsToSendDeposesNobody) {
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  const uint64_t term = group_of(primary).term;
  region.network.set_conditions(primary.name, {.bytes_per_second = 3'000'000});
  Commit large;
  large.put("large", std::string(size_t{12} << 20, 'x'));
  std::optional<CommitResult> result;
  primary.node()->commit({large}, [&](std::vector<CommitResult> results) { result = results.front(); });
  for (int turns = 0; turns < 300 && !result; ++turns) {
    region.run_for(100ms);
    ASSERT_EQ(region.primary(), &primary);
  }
  EXPECT_NE(result.value_or(CommitResult()).version, 0);
  EXPECT_EQ(group_of(primary).term, term);
}

TEST_F(Group, WhileTheCoordinatorIsDownItCommitsAndKeepsItsPrimary) {
  Region& region = begin();
  Machine& primary = *region.primary();
  region.coordinator.down = true;
  EXPECT_FALSE(await<std::string>([&](auto done) { primary.node()->switchover("", std::move(done)); }));
  const Version before = region.acknowledged();
  region.run_for(5s);
  EXPECT_GT(region.acknowledged(), before + 100);
  EXPECT_THAT(group_of(primary).coordinator_trouble, HasSubstr("does not answer"));

  region.stop(primary, Stop::kPowerLoss);
  region.run_for(5s);
  EXPECT_EQ(region.primary(), nullptr);
  region.coordinator.forget();
  region.coordinator.down = false;
  EXPECT_LT(time_to_resume(primary), 1s);
  region.converge();
}

TEST_F(Group, ASwitchoverGoesToTheNamedStandby) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& next = *region.standbys().back();
  const Instant began = region.clock.now();
  EXPECT_EQ(
      await<std::string>([&](auto done) { old.node()->switchover(next.name, std::move(done)); }).value(),
      next.name);
  EXPECT_LT(region.clock.now() - began, 100ms);
  EXPECT_EQ(region.primary(), &next);
  EXPECT_EQ(old.node()->demotions(), 1);
  EXPECT_THAT(commit_on(old).error.value_or(Error(Code::kIo, "")).what(), HasSubstr(next.name + ":7400"));
  EXPECT_FALSE(await<std::string>([&](auto done) { next.node()->switchover("nobody", std::move(done)); }));
  region.converge();
}

TEST_F(Group, ASwitchoverWaitsForAStandbyThatHasJustStarted) {
  Region& region = begin();
  Machine& next = *region.standbys().back();
  region.restart(next, Stop::kKill, 100ms);
  region.run_for(150ms);
  for (int turn = 0; turn < 3; ++turn) {
    Machine& to = turn == 0 ? next : *region.standbys().front();
    EXPECT_TRUE(await<std::string>(
        [&](auto done) { region.primary()->node()->switchover(to.name, std::move(done)); }));
    EXPECT_EQ(region.primary(), &to);
  }
  region.converge();
}

TEST_F(Group, RevocationsAndAbsentFollowersOutliveThePrimary) {
  Region& region = begin();
  region.stop(region.followers.front(), Stop::kPowerLoss);
  region.run_for(3s);
  Machine& old = *region.primary();
  EXPECT_TRUE(await<void>([&](auto done) { old.node()->revoke_token("lost", std::move(done)); }));
  region.stop(old, Stop::kPowerLoss);
  time_to_resume(old);

  Node& next = *region.primary()->node();
  EXPECT_FALSE(await<std::string>([&](auto done) { next.issue_token({"lost"}, std::move(done)); }));
  EXPECT_TRUE(await<std::string>([&](auto done) { next.issue_token({"other"}, std::move(done)); }));
  EXPECT_THAT(next.status(true).fleet, testing::ElementsAre(testing::Field(&FollowerRow::name, "f0")));
}

TEST_F(Group, ARemovedMemberStaysOutUntilItIsEmptied) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& gone = *region.standbys().front();
  EXPECT_FALSE(await<void>([&](auto done) { primary.node()->remove_member(primary.name, std::move(done)); }));
  EXPECT_TRUE(await<void>([&](auto done) { primary.node()->remove_member(gone.name, std::move(done)); }));
  region.run_for(10s);
  EXPECT_EQ(group_of(primary).counting(), 2);
  EXPECT_THAT(gone.status().state_reason, HasSubstr("was removed"));

  region.stop(gone, Stop::kClean);
  gone.disk.remove_tree(kDataDirectory);
  region.start(gone);
  become_whole();
  region.converge();
}

TEST_F(Group, AJoinerCatchesUpAlthoughTheLogPassesItsFirstCopy) {
  settings.store.checkpoint_interval = 100ms;
  settings.clients = 24;  // so that the load has no lulls
  settings.group.kept_bytes = 3000;
  Region& region = begin();
  region.run_for(10s);
  Machine& joiner = *region.standbys().front();
  region.stop(joiner, Stop::kClean);
  joiner.disk.remove_tree(kDataDirectory);
  region.network.set_conditions(joiner.name, {.delay = 100ms});
  region.start(joiner);
  become_whole();
  region.converge();
}

TEST_F(Group, AStandbyWithFewBytesButMinutesLeftToApplyDoesNotHoldUpAChangeOfPrimary) {
  settings.followers = 0;
  settings.group.backlog_bytes = 1 << 20;
  for (const bool planned : {true, false}) {
    Region& region = begin();
    region.converge();
    Machine& old = *region.primary();
    Machine& late = *region.standbys().front();
    Machine& ready = *region.standbys().back();
    late.disk.set_fault_hook([&](const DiskOperation& operation) {
      if (operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("/log."))
        region.scheduler.sleep(300ms);
      return DiskFault::kNone;
    });
    for (int count = 0; count < 300; ++count, region.run_for(20ms)) commit_on(old);
    EXPECT_FALSE(row_of(late, old).in_step);
    EXPECT_TRUE(row_of(ready, old).in_step);
    if (planned) {
      old.node()->switchover("", [](const auto& successor) { EXPECT_TRUE(successor); });
    } else {
      region.network.block(old.name, ready.name);
      EXPECT_FALSE(commit_on(old).error);
      region.stop(old, Stop::kPowerLoss);
    }
    EXPECT_LT(time_to_resume(old), planned ? 1s : 4s) << region.describe();
    EXPECT_EQ(region.primary(), &ready);
    region.run_for(1s);
    late.disk.set_fault_hook({});
  }
}

TEST_F(Group, AMemberThatWinsWithMuchLeftToApplyPassesTheTermOn) {
  settings.store.cache_bytes = 1 << 20;
  settings.group.backlog_bytes = 100'000;
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  Machine& late = *region.standbys().front();
  Machine& ready = *region.standbys().back();
  const auto commit = [&] {
    Commit large;
    large.put("large", region.random.bytes(5000));
    old.node()->commit({large}, [](const auto& /*results*/) {});
  };
  region.network.isolate(late.name);
  for (int count = 0; count < 3000; ++count, region.run_for(20ms)) commit();
  // It takes entries at once, and needs half a minute to apply them.
  late.disk.set_fault_hook([&](const DiskOperation& operation) {
    if (operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("/log."))
      region.scheduler.sleep(10ms);
    return DiskFault::kNone;
  });
  region.network.rejoin(late.name);
  ASSERT_TRUE(region.run_until([&] {
    return std::ranges::all_of(group_of(old).members, [&](const GroupRow& row) {
      return row.version == old.status().label.version;
    });
  }));
  // Only the late one gets the last commit, so the other cannot win.
  region.network.block(old.name, ready.name);
  const Version last = old.status().label.version + 1;
  commit();
  ASSERT_TRUE(region.run_until([&] { return old.status().label.version == last; }));
  region.stop(old, Stop::kPowerLoss);

  EXPECT_LT(time_to_resume(old), 2s);
  EXPECT_EQ(region.primary(), &ready);
  EXPECT_LT(late.status().label.version, last);
  EXPECT_EQ(ready.status().label.version, last);
  late.disk.set_fault_hook({});
}

// The new primary can apply nothing without that standby, whose copy from the old one was cut short.
TEST_F(Group, AStandbyWithNewerPagesThanThePrimaryStillMakesItsMajority) {
  settings.clients = 24;
  settings.group.kept_bytes = 30'000;
  settings.group.piece_bytes = 500;
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& behind = *region.standbys().front();
  Machine& heir = *region.standbys().back();
  region.network.isolate(behind.name);
  region.run_for(10s);
  region.hang_disk(heir, 1min, [](const DiskOperation& operation) {
    return operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("/log.");
  });
  region.run_for(300ms);
  const Version applied = heir.status().label.version;
  region.network.rejoin(behind.name);
  ASSERT_TRUE(region.run_until([&] { return behind.status().label.version > applied; }));
  region.stop(old, Stop::kPowerLoss);
  region.stop(heir, Stop::kPowerLoss);
  region.start(heir);
  order_force(heir);

  EXPECT_LT(time_to_resume(old), 5s) << region.describe();
  region.start(old);
  become_whole();
  region.converge();
}

// As when a connection that was given up delivers after its successor.
TEST_F(Group, AStandbyGoesOnAfterAnOldRequestToResendArrivesLate) {
  Region& region = begin();
  Machine& standby = *region.standbys().front();
  bool sent = false;
  region.network.set_tamper([&](const std::string& from, const std::string& /*to*/, Message message) {
    std::vector messages{message};
    if (sent || from != standby.name) return messages;
    try {
      auto old = group::decoded<group::GroupMessage>(*message);
      auto* const answer = std::get_if<group::Appended>(&old.content);
      if (answer == nullptr) return messages;
      answer->retry_at = answer->synced -= 5;
      messages.push_back(std::make_shared<const std::string>(group::encoded(old) + '\0'));
      sent = true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return messages;
  });
  region.run_for(1s);
  region.network.set_tamper({});
  ASSERT_TRUE(sent);
  const Version reached = region.primary()->status().label.version;
  region.run_for(1s);
  EXPECT_GE(standby.status().label.version, reached);
}

// Its log is no longer than the primary's, so only its last entry shows that the term had another primary.
TEST_F(Group, APrimaryStepsDownAtAStandbysEntryOfItsOwnTermThatItLacks) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& standby = *region.standbys().front();
  region.network.set_tamper([&](const std::string& from, const std::string& /*to*/, Message message) {
    if (from != standby.name) return std::vector{message};
    try {
      auto forged = group::decoded<group::GroupMessage>(*message);
      if (auto* const answer = std::get_if<group::Appended>(&forged.content)) {
        ++answer->end.chain;
        message = std::make_shared<const std::string>(group::encoded(forged) + '\0');
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{message};
  });
  for (int waited = 0; waited < 1000 && region.primary() == &old; ++waited) region.run_for(1ms);
  region.network.set_tamper({});
  EXPECT_NE(region.primary(), &old);
}

TEST_F(Group, AnEmptyMemberServesNothingWhateverItIsToldHasBeenShown) {
  Region& region = begin();
  Machine& joiner = *region.standbys().front();
  int changed = 0;
  region.network.set_tamper([&](const std::string& /*from*/, const std::string& to, Message message) {
    try {
      auto told = group::decoded<group::GroupMessage>(*message);
      if (auto* const append = std::get_if<group::Append>(&told.content); append && to == joiner.name) {
        append->shown = 0;
        message = std::make_shared<const std::string>(group::encoded(told) + '\1');
        ++changed;
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{message};
  });
  region.stop(joiner, Stop::kClean);
  joiner.disk.remove_tree(kDataDirectory);
  joiner.disk.remove_tree(kStateDirectory);
  region.forget_shown(joiner);
  region.start(joiner);
  EXPECT_FALSE(region.run_until([&] { return joiner.status().ready && joiner.newest_held() == 0; }, 5s));
  region.network.set_tamper({});
  EXPECT_GT(changed, 0);
}

TEST_F(Group, AMemberWhoseDiskFillsAsItJoinsGoesOnOnceThereIsRoom) {
  Region& region = begin();
  Machine& joiner = *region.standbys().front();
  region.stop(joiner, Stop::kClean);
  joiner.disk.remove_tree(kDataDirectory);
  region.start(joiner);
  joiner.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool header = operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("header");
    return header ? DiskFault::kFull : DiskFault::kNone;
  });
  region.run_for(5s);
  EXPECT_THAT(joiner.status().state_reason, HasSubstr("cannot copy"));
  joiner.disk.set_fault_hook({});
  become_whole();
  region.converge();
}

TEST_F(Group, APrimaryThatCannotWriteItsLogForLackOfRoomSaysSo) {
  settings.members = 2;  // or another would take over
  Region& region = begin();
  Machine& primary = *region.primary();
  primary.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool entries = operation.kind == DiskOperation::Kind::kWrite && operation.path.contains("entries");
    return entries ? DiskFault::kFull : DiskFault::kNone;
  });
  region.run_for(3s);
  const CommitResult refused = commit_on(primary);
  ASSERT_TRUE(refused.error);
  EXPECT_EQ(refused.error->code(), Code::kNoSpace);
  primary.disk.set_fault_hook({});
  become_whole();
  region.converge();
}

TEST_F(Group, AWipedOrOldMemberMakesNoMajority) {
  for (const bool wiped : {true, false}) {
    Region& region = begin();
    Machine& primary = *region.primary();
    Machine& behind = *region.standbys().front();
    Machine& forgetful = *region.standbys().back();
    SimDisk old;
    old.copy_tree(forgetful.disk, kDataDirectory, kDataDirectory);
    region.stop(behind, Stop::kPowerLoss);
    region.run_for(2s);

    region.stop(primary, Stop::kPowerLoss);
    region.stop(forgetful, Stop::kKill);
    wiped ? forgetful.disk.remove_tree(kDataDirectory)
          : forgetful.disk.copy_tree(old, kDataDirectory, kDataDirectory);
    region.start(forgetful);
    region.start(behind);
    region.run_for(20s);
    EXPECT_EQ(region.primary(), nullptr);

    region.start(primary);
    EXPECT_TRUE(take_over(behind, true)) << region.describe();
    become_whole();
    region.converge();
  }
}

TEST_F(Group, AStandbyWithADamagedPageTakesItFromThePrimary) {
  settings.store.cache_bytes = 16 << 10;
  settings.replica.scrub_pause = 1s;
  Region& region = begin();
  region.converge();
  Machine& standby = *region.standbys().front();
  region.stop(standby, Stop::kClean);
  for (const Path& file : standby.disk.files(kDataDirectory)) {
    if (!file.filename().string().starts_with("data")) continue;
    const uint64_t size = standby.disk.open(file, Open::kRead)->size();
    for (uint64_t at = size / 2; at < size; at += 300) standby.disk.rot(file, at);
  }
  region.start(standby);
  region.resume_clients();
  region.run_for(30s);
  EXPECT_GT(standby.status().deltas_applied + standby.status().snapshots_applied, 0);
  EXPECT_EQ(standby.status().damaged_ranges, 0);
  region.converge();
}

TEST_F(Group, AStandbyThatIsInStepGetsACopyUnderLoad) {
  settings.replica.seal_interval = 500ms;
  settings.replica.scrub_pause = 1s;
  settings.keys = 10;
  Region& region = begin();
  region.converge();
  // Keys that no client writes, so that only the scrub meets their pages.
  Commit cold;
  for (int key = 0; key < 3000; ++key) cold.put(fmt::format("cold/{}", key), region.random.bytes(100));
  region.primary()->node()->commit({cold}, [](const auto& /*results*/) {});
  region.run_for(1s);
  Machine& standby = *region.standbys().front();
  region.stop(standby, Stop::kClean);
  region.start(standby);
  region.resume_clients();
  region.run_for(3s);
  spoil_page(standby.disk, kDataDirectory, *standby.node()->replica().view(), "cold/1500");
  standby.disk.evict_cache();
  ASSERT_TRUE(region.run_until([&] { return standby.status().damaged_ranges > 0; }));
  region.run_for(5s);
  EXPECT_EQ(standby.status().damaged_ranges, 0);
}

TEST_F(Group, APromotedFollowerFencesEveryMember) {
  Region& region = begin();
  region.converge();
  region.stop(region.followers.front(), Stop::kClean);
  Machine promoted("promoted", settings, region.scheduler, region.network, 1, [](Machine& /*ran*/) {});
  promoted.disk.copy_tree(region.followers.front().disk, "/", "/");
  promote_directory(promoted.environment(), promoted.replica_options(), Founding::of(settings.geometry).key);
  promoted.is_primary = true;
  promoted.start();
  // Past the region's checks, which expect no fence.
  region.scheduler.run_for(10s);
  for (Machine& member : region.members) {
    EXPECT_EQ(member.status().state, NodeState::kFenced) << region.describe();
    EXPECT_THROW(member.node()->replica().view(), Error);
  }
}

TEST_F(Group, WithItsMajorityGoneItRefusesAndOneMemberCanBeginAgain) {
  Region& region = begin();
  Machine& old = *region.primary();
  const std::vector<Machine*> standbys = region.standbys();
  Machine& survivor = *standbys.front();
  region.stop(*standbys.back(), Stop::kPowerLoss);
  region.run_for(1s);
  region.stop(survivor, Stop::kPowerLoss);
  region.run_for(2s);
  EXPECT_THAT(commit_on(old).error.value_or(Error(Code::kIo, "")).what(), HasSubstr("no majority"));
  EXPECT_THROW(old.node()->replica().view(), Error);
  region.stop(old, Stop::kPowerLoss);
  region.stop_clients();

  EXPECT_THROW(restore_directory(survivor.environment(), survivor.replica_options(), {}), Error);
  EXPECT_GE(group::restore_member(survivor.environment(), survivor.replica_options()).from,
            region.acknowledged());
  region.coordinator.forget();
  for (Machine& machine : region.members) {
    if (&machine != &survivor) machine.disk.remove_tree(kDataDirectory);
    region.start(machine);
  }
  become_whole();
  const CommitResult made = commit_on(*region.primary());
  EXPECT_FALSE(made.error);
  EXPECT_TRUE(
      region.run_until([&] { return region.followers.front().status().label.version >= made.version; }));
}

}  // namespace
}  // namespace tidemark::sim
