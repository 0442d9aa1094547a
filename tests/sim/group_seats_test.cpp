// Runs and seats: the cases in which a simpler rule would lose commits, or wait for ever.
#include "group/codec.h"
#include "group/messages.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

// With no etcd and no follower, nothing but the quorum stands between a mistake and a fork.
class Seats : public Group {
 protected:
  Seats() {
    settings.etcd = false;
    settings.followers = 0;
  }

  Region& begin_pair() {
    settings.members = 2;
    return begin();
  }
  static void send_away(Region& region, Machine& member) {
    const Machine& primary = *region.primary();
    region.stop(member, Stop::kPowerLoss);
    region.await("it is not away", [&] { return row_of(member, primary).seat == Seat::kAway; });
    region.run_for(1s);
  }
  static void empty(Region& region, Machine& member) {
    region.put_back(member, SimDisk());
    region.start(member);
  }
};

TEST_F(Seats, ASilentOneIsAwayAfterFiveSeconds) {
  Region& region = begin();
  const Machine& primary = *region.primary();
  Machine& silent = *region.standbys().front();
  region.stop(silent, Stop::kPowerLoss);
  region.run_for(4500ms);
  EXPECT_EQ(row_of(silent, primary).seat, Seat::kConfirmed);
  region.run_for(1500ms);
  EXPECT_EQ(row_of(silent, primary).seat, Seat::kAway);
}

TEST_F(Seats, ARolledBackMemberMakesNoMajorityEvenForAnOperator) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& rolled = *region.standbys().front();
  Machine& behind = *region.standbys().back();
  SimDisk snapshot;
  snapshot.copy_tree(rolled.disk, "/", "/");
  region.network.isolate(behind.name);
  region.run_for(2s);
  region.stop(primary, Stop::kKill);
  region.put_back(rolled, snapshot);
  region.start(rolled);
  region.network.heal();
  region.run_for(2s);
  EXPECT_FALSE(take_over(behind));
  EXPECT_FALSE(take_over(rolled));
  region.start(primary);
  goes_on();
}

TEST_F(Seats, ASurvivorDoesNotReadmitTheThirdWhileTheSecondMayBeWithItsClone) {
  Region& region = begin();
  Machine& a = *region.primary();
  Machine& b = *region.standbys().front();
  Machine& c = *region.standbys().back();
  send_away(region, c);
  Machine& clone = region.start_clone(a, a.disk, {b.name});
  region.split({&a, &c}, {&b, &clone});
  region.start(c);
  region.run_for(1s);
  const Version stuck_at = a.status().label.version;
  region.run_for(20s);
  EXPECT_EQ(a.status().label.version, stuck_at);
  EXPECT_GT(b.status().label.version, stuck_at + 100);
  region.stop_clone(clone);
  region.network.heal();
  goes_on();
}

TEST_F(Seats, AnswersOfRunsThatWereNeverThereTogetherMakeNoFullHouse) {
  Region& region = begin();
  Machine& old = *region.primary();
  const std::vector<Machine*> others = region.standbys();
  region.converge();
  std::array<SimDisk, 2> snapshots;
  for (size_t i = 0; i < others.size(); ++i) snapshots[i].copy_tree(others[i]->disk, "/", "/");
  region.split({&old}, others);
  const Version stuck_at = old.status().label.version;
  old.node()->commit({Commit()}, [](const auto& /*results*/) {});
  ASSERT_TRUE(take_over(*others.front()));
  region.resume_clients();
  for (size_t i = 0; i < others.size(); ++i) {
    ASSERT_TRUE(region.commits_within(10s));
    Machine& clone = region.start_clone(*others[i], snapshots[i], {old.name});
    region.split({&clone}, others);
    region.await("it takes no entry", [&] { return group_of(clone).synced.version > stuck_at; });
    region.run_for(1s);
    region.stop_clone(clone);
  }
  EXPECT_EQ(old.status().label.version, stuck_at);
  region.network.heal();
  goes_on();
}

TEST_F(Seats, AVoteCountsOnlyFromTheRunThatAnsweredThePoll) {
  Region& region = begin_pair();
  int changed = 0;
  region.network.set_tamper([&](const auto& /*from*/, const auto& /*to*/, Message piece) {
    try {
      auto message = group::decoded<group::GroupMessage>(*piece);
      if (const auto* vote = std::get_if<group::Vote>(&message.content); vote != nullptr && vote->poll == 0) {
        message.from.run ^= 2U;
        piece = std::make_shared<const std::string>(group::encoded(message) + '\1');
        ++changed;
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{std::move(piece)};
  });
  region.restart(*region.primary(), Stop::kKill, 10ms);
  EXPECT_FALSE(region.commits_within(10s));
  region.network.set_tamper({});
  EXPECT_GT(changed, 0);
  goes_on();
}

TEST_F(Seats, AnEntryOfAnEarlierTermIsNotCommittedJustBecauseAMajorityHasIt) {
  settings.etcd = true;
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  const Version before = old.status().label.version;
  // No entry that opens a term arrives. The old term's entries do once there have been two more.
  const group::Term first = group_of(old).term;
  region.network.set_tamper([&](const auto& /*from*/, const auto& /*to*/, Message piece) {
    try {
      auto message = group::decoded<group::GroupMessage>(*piece);
      if (auto* append = std::get_if<group::Append>(&message.content)) {
        std::erase_if(append->entries,
                      [&](const auto& entry) { return entry->term > first || message.term < first + 2; });
        piece = std::make_shared<const std::string>(group::encoded(message) + '\1');
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): not a member's message
    }
    return std::vector{std::move(piece)};
  });
  const auto opener = [&](group::Term term) -> Machine* {
    const auto found = std::ranges::find_if(
        region.members, [&](const Machine& each) { return group_of(each).synced.term >= term; });
    return found == region.members.end() ? nullptr : &*found;
  };
  old.node()->commit({Commit()}, [](const auto& /*results*/) {});
  region.run_for(100ms);
  region.network.isolate(old.name);
  ASSERT_TRUE(region.run_until([&] { return opener(first + 1) != nullptr; }));
  Machine& rival = *opener(first + 1);
  region.network.isolate(rival.name);
  region.network.rejoin(old.name);
  ASSERT_TRUE(region.run_until([&] { return opener(first + 2) == &old; }));
  region.run_for(2s);
  EXPECT_EQ(std::ranges::count_if(
                region.members, [&](const Machine& each) { return group_of(each).synced.version > before; }),
            2)
      << region.describe();
  EXPECT_EQ(old.status().label.version, before);

  // The rival's log ends in a later term than the third's, so it wins, and replaces that entry.
  region.stop(old, Stop::kPowerLoss);
  region.network.set_tamper({});
  region.network.heal();
  time_to_resume(old);
  region.start(old);
  goes_on();
}

TEST_F(Seats, WithoutEtcdAMajorityElectsOnlyForAnOperator) {
  Region& region = begin();
  Machine& heir = *region.standbys().front();
  region.stop(*region.primary(), Stop::kPowerLoss);
  EXPECT_FALSE(region.commits_within(20s));
  EXPECT_TRUE(take_over(heir));
  EXPECT_EQ(region.primary(), &heir);
  region.converge();
}

// The chosen one is behind, so it passes the order on. Of five, one that does not win has it too.
TEST_F(Seats, ForceTrustsTheDisksOnlyOnce) {
  settings.round_trip = 100ms;
  for (const size_t members : {3, 5, 5, 5, 5, 5, 5}) {
    settings.members = members;
    Region& region = begin();
    Machine& old = *region.primary();
    Machine& chosen = *region.standbys().front();
    Machine& last = *region.standbys().back();
    region.stop(chosen, Stop::kKill);
    region.run_for(1s);
    region.converge();
    region.stop(old, Stop::kPowerLoss);
    if (members == 5) region.stop(last, Stop::kPowerLoss);
    region.start(chosen);
    ASSERT_TRUE(take_over(chosen, true));
    region.restart(chosen, Stop::kKill, 10ms);
    region.resume_clients();
    EXPECT_FALSE(region.commits_within(10s));
    region.start(old);
    region.start(last);
    goes_on();
    settings.round_trip /= 2;
  }
}

TEST_F(Seats, AMemberThatIsGivenAnothersNameKeepsItsOwn) {
  Region& region = begin();
  Machine& primary = *region.primary();
  Machine& renamed = *region.standbys().front();
  Machine& other = *region.standbys().back();
  renamed.options.name = other.name;
  region.restart(renamed, Stop::kKill, 10ms);
  region.run_for(5s);
  EXPECT_EQ(group_of(primary).counting(), 3);
  EXPECT_EQ(std::ranges::count(group_of(primary).members, other.name, &GroupRow::name), 1);
  EXPECT_THAT(renamed.status().state_reason, testing::HasSubstr("keeps the name " + renamed.name));
  EXPECT_TRUE(await<void>([&](auto done) { primary.node()->remove_member(other.name, std::move(done)); }));
  region.run_for(10s);
  EXPECT_THAT(other.status().state_reason, testing::HasSubstr("was removed"));
  EXPECT_EQ(renamed.status().name, other.name);
}

TEST_F(Seats, OneOfThreeNeverGoesOnAlone) {
  Region& region = begin();
  Machine& cut_off = *region.standbys().front();
  region.network.isolate(cut_off.name);
  for (const bool force : {false, true}) EXPECT_FALSE(take_over(cut_off, force));
  region.network.heal();
  goes_on();
}

TEST_F(Seats, OneThatCommitsAloneRemovesNobody) {
  Region& region = begin_pair();
  Machine& survivor = *region.standbys().front();
  Machine& lost = *region.primary();
  region.stop(lost, Stop::kPowerLoss);
  ASSERT_TRUE(take_over(survivor));
  EXPECT_FALSE(await<void>([&](auto done) { survivor.node()->remove_member(lost.name, std::move(done)); }));
  empty(region, lost);
  goes_on();
}

TEST_F(Seats, APrimaryKeepsToTheRunThatStillAnswers) {
  for (const size_t members : {2, 3}) {
    for (const bool of_primary : {false, true}) {
      settings.members = members;
      Region& region = begin();
      region.converge();
      Machine& primary = *region.primary();
      const Machine& original = of_primary ? primary : *region.standbys().front();
      const LastSynced before = group_of(primary).synced;
      Machine& clone = region.start_clone(original, original.disk, {});
      region.run_for(30s);
      EXPECT_EQ(group_of(primary).synced.entry, before.entry);
      EXPECT_TRUE(row_of(original, original).counts);
      EXPECT_FALSE(row_of(clone, clone).counts);
      region.stop_clone(clone);
      goes_on();
    }
  }
}

TEST_F(Seats, ARunNeitherVotesNorStandsWhileAnEarlierOnesPromiseMayLast) {
  Region& region = begin_pair();
  SimDisk image;
  image.copy_tree(region.members[1].disk, "/", "/");
  region.run_for(5s);
  const uint64_t term = group_of(region.members[0]).term;
  for (Machine& member : region.members) region.stop(member, Stop::kKill);
  region.start(region.members[0]);
  region.run_for(3s);
  // Not even a disk that shows no sign of the last run.
  region.put_back(region.members[1], image);
  region.start(region.members[1]);
  region.run_for(740ms);
  EXPECT_EQ(group_of(region.members[0]).synced.term, term);
  goes_on();
}

TEST_F(Seats, ASwitchoverEndsWithAConfirmedHeir) {
  Region& region = begin();
  for (Duration wait = 20ms; wait < 2s; wait *= 2) {
    Machine& old = *region.primary();
    Machine& heir = *region.standbys().front();
    region.restart(heir, Stop::kKill, 10ms);
    region.run_for(wait);
    ASSERT_TRUE(await<std::string>([&](auto done) { old.node()->switchover(heir.name, std::move(done)); }));
    region.stop(old, Stop::kPowerLoss);
    EXPECT_TRUE(region.commits_within(10s)) << region.describe();
    region.start(old);
    become_whole();
  }
  region.converge();
}

TEST_F(Seats, ARollingRestartThatWaitsForEachConfirmationNeedsNobodyElse) {
  Region& region = begin();
  for (Machine& member : region.members) {
    await<void>([&](auto done) {
      member.node()->hand_over([done = std::move(done)](const auto& /*behind*/) mutable { done({}); });
    }).value();
    region.stop(member, Stop::kClean);
    EXPECT_TRUE(region.commits_within(4s)) << region.describe();
    region.start(member);
    ASSERT_TRUE(region.run_until([&] { return row_of(member, member).counts; }));
  }
  region.converge();
}

TEST_F(Seats, ASnapshotOfOneThatWentOnAloneDoesNotGoOnAlone) {
  Region& region = begin_pair();
  Machine& other = *region.primary();
  Machine& survivor = *region.standbys().front();
  region.stop(other, Stop::kPowerLoss);
  ASSERT_TRUE(take_over(survivor));
  ASSERT_TRUE(region.commits_within(10s));
  Machine& clone = region.start_clone(survivor, survivor.disk, {});
  region.network.isolate(clone.name);
  region.run_for(10s);
  EXPECT_FALSE(take_over(clone));
  EXPECT_TRUE(commit_on(clone).error);
  region.stop_clone(clone);
  region.start(other);
  goes_on();
}

TEST_F(Seats, TheRightToGoOnAloneEndsOnceTheOtherIsConfirmed) {
  Region& region = begin_pair();
  Machine& survivor = *region.primary();
  Machine& other = *region.standbys().front();
  region.stop(other, Stop::kPowerLoss);
  region.run_for(2s);
  ASSERT_TRUE(take_over(survivor));
  ASSERT_TRUE(region.commits_within(10s));
  EXPECT_TRUE(group_of(survivor).alone);
  region.start(other);
  become_whole();
  region.stop(other, Stop::kPowerLoss);
  EXPECT_FALSE(region.commits_within(20s));
}

TEST_F(Seats, APairIsFoundedOnlyWithBoth) {
  settings.members = 2;
  Region& region = start();
  region.stop(region.members[1], Stop::kKill);
  region.resume_clients();
  EXPECT_FALSE(region.commits_within(20s));
  EXPECT_FALSE(take_over(region.members[0]));
  region.start(region.members[1]);
  goes_on();
}

TEST_F(Seats, AFounderThatIsPutBackToBeforeTheFoundingJoinsAsAnyOther) {
  for (const size_t members : {2, 3}) {
    settings.members = members;
    Region& region = begin();
    region.put_back(region.members[0], *Founding::of(settings.geometry).disk);
    region.start(region.members[0]);
    EXPECT_TRUE(take_over(region.members[1]));
    goes_on();
  }
}

TEST_F(Seats, AnEmptiedMemberMakesNoFullHouseAndGetsItsCopyAfterATakeover) {
  for (const size_t members : {2, 3}) {
    for (const bool etcd : {false, true}) {
      for (const bool of_primary : {false, true}) {
        SCOPED_TRACE(fmt::format("{} members, etcd {}, the primary {}", members, etcd, of_primary));
        settings.members = members;
        settings.etcd = etcd;
        Region& region = begin();
        if (members == 3) send_away(region, *region.standbys().back());
        const auto runs = [](const Machine* machine) { return machine->node() != nullptr; };
        const std::vector<Machine*> standbys = region.standbys();
        Machine* emptied = *std::ranges::find_if(standbys, runs);
        Machine* kept = region.primary();
        if (of_primary) std::swap(emptied, kept);
        empty(region, *emptied);
        EXPECT_FALSE(region.commits_within(20s)) << region.describe();
        for (Machine& member : region.members) region.start(member);
        EXPECT_TRUE(take_over(*kept, members == 3)) << region.describe();
        goes_on();
      }
    }
  }
}

TEST_F(Seats, AnEmptiedMemberIsFoundAlthoughEtcdHasForgottenTheGroup) {
  settings.etcd = true;
  Region& region = begin();
  for (Machine& member : region.members) region.restart(member, Stop::kPowerLoss, 100ms);
  region.run_for(50ms);
  region.coordinator.forget();
  empty(region, region.members[0]);
  region.run_for(1s);
  EXPECT_TRUE(take_over(region.members[1], true));
  goes_on();
}

TEST_F(Seats, AnImageFromAnyMomentOfTheFoundingLeadsNobody) {
  settings.etcd = true;
  for (Duration moment = 20ms; moment < 3s; moment *= 2) {
    for (const size_t rolled : {0, 1}) {
      settings.listed = rolled == 1;
      Region& region = start();
      Machine& machine = region.members[rolled];
      region.run_for(moment);
      SimDisk image;
      image.copy_tree(machine.disk, "/", "/");
      goes_on();
      for (Machine& member : region.members) region.restart(member, Stop::kPowerLoss, 5s);
      region.coordinator.forget();
      region.put_back(machine, image);
      region.start(machine);
      region.resume_clients();
      EXPECT_FALSE(region.commits_within(4s));
      goes_on();
    }
  }
}

TEST_F(Seats, WithNoListAnImageFromBeforeTheFoundingFoundsNothingWhileAMemberReachesIt) {
  settings.etcd = true;
  settings.followers = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Region& region = begin(seed);
    Machine& founder = region.members[0];
    Machine& kept = region.members[1];
    Machine& emptied = region.members[2];
    if (seed % 2 == 0) {
      ASSERT_TRUE(await<std::string>(
          [&](auto done) { region.primary()->node()->switchover(kept.name, std::move(done)); }));
    }
    region.put_back(founder, *Founding::of(settings.geometry).disk);
    region.put_back(emptied, SimDisk());
    region.run_for(3s);
    region.coordinator.forget();
    region.start(emptied);
    region.start(founder);
    EXPECT_FALSE(region.commits_within(10s)) << seed << region.describe();
    EXPECT_EQ(group_of(founder).synced.entry, 0) << seed << region.describe();
  }
}

TEST_F(Seats, AReplacedMachineMakesNoFullHouseWithAnImage) {
  Region& region = begin();
  Machine& rolled = *region.standbys().front();
  Machine& replaced = *region.standbys().back();
  std::array<SimDisk, 2> old;
  old[0].copy_tree(replaced.disk, "/", "/");
  empty(region, replaced);
  become_whole();
  Machine& away = *region.primary();
  ASSERT_TRUE(await<std::string>([&](auto done) { away.node()->switchover(rolled.name, std::move(done)); }));
  send_away(region, away);
  old[1].copy_tree(rolled.disk, "/", "/");
  ASSERT_TRUE(region.commits_within(5s));
  region.network.isolate(replaced.name);
  region.put_back(rolled, old[1]);
  region.start(rolled);
  Machine& booted = region.start_clone(replaced, old[0], {rolled.name});
  EXPECT_FALSE(region.commits_within(20s));
  region.stop_clone(booted);
  region.network.heal();
  region.start(away);
  goes_on();
}

TEST_F(Seats, TwoSlipsDoNotElectAThirdThatIsBehind) {
  Region& region = begin();
  const std::array slipped{region.primary(), region.standbys().front()};
  Machine& behind = *region.standbys().back();
  region.stop(behind, Stop::kKill);
  region.run_for(2s);
  std::array<SimDisk, 2> own;
  for (Machine* machine : slipped) region.stop(*machine, Stop::kKill);
  for (size_t i = 0; i < slipped.size(); ++i) {
    own[i].copy_tree(slipped[i]->disk, kStateDirectory, kStateDirectory);
    slipped[i]->disk.remove_tree(kStateDirectory);
  }
  for (Machine& member : region.members) region.start(member);
  EXPECT_FALSE(region.commits_within(20s));
  for (size_t i = 0; i < slipped.size(); ++i) {
    region.restart(*slipped[i], Stop::kKill, 10ms);
    slipped[i]->disk.copy_tree(own[i], kStateDirectory, kStateDirectory);
  }
  goes_on();
}

// Or the one that returns would find itself pending, with no quorum left to confirm it.
TEST_F(Seats, ASilentOneKeepsItsVoteWhileTheRestCannotSync) {
  Region& region = begin();
  region.converge();
  Machine& full = *region.standbys().front();
  const Machine& silent = *region.standbys().back();
  fill_disk(full);
  region.network.isolate(silent.name);
  region.run_for(20s);
  region.network.heal();
  region.resume_clients();
  EXPECT_TRUE(region.commits_within(20s)) << region.describe();
}

TEST_F(Seats, OneThatReturnsHoldsUpNobodyWhileItCatchesUp) {
  settings.clients = 24;               // so that the load has no lulls
  settings.group.window_bytes = 2000;  // within which it has caught up
  for (const bool others_restart : {false, true}) {
    Region& region = begin();
    Machine& late = *region.standbys().back();
    send_away(region, late);
    region.run_for(20s);
    const Version missed = region.acknowledged();
    region.network.set_conditions(late.name, {.bytes_per_second = 6000});
    region.start(late);
    for (Machine& member : region.members) {
      if (others_restart && &member != &late) region.restart(member, Stop::kKill, 10ms);
    }
    region.run_for(5s);
    for (int second = 0; second < 10; ++second, region.run_for(1s))
      ASSERT_TRUE(region.commits_within(500ms)) << region.describe();
    ASSERT_LT(late.status().label.version, missed);
    EXPECT_FALSE(row_of(late, *region.primary()).counts);
    region.network.set_conditions(late.name, {});
    goes_on();
  }
}

TEST_F(Seats, TheyAreConfirmedOnDisksThatHaveNoRoomForACommit) {
  Region& region = begin_pair();
  region.converge();
  for (Machine& member : region.members) member.disk.set_capacity(member.disk.bytes_in_use() + (4 << 20));
  region.run_for(1s);
  CommitResult result;
  for (int key = 0; !result.error; ++key) {
    Commit commit;
    commit.put(fmt::format("bulk/{}", key), region.random.bytes(20'000));
    result = send(*region.primary(), commit);
  }
  ASSERT_EQ(result.error->code(), Code::kNoSpace);
  for (Machine& member : region.members) {
    region.restart(member, Stop::kKill, 10ms);
    region.await("it is not confirmed", [&] { return row_of(member, member).counts; });
  }
}

TEST_F(Seats, AReplacedPrimaryThatAFollowerFencedIsSoundOnceItHasCaughtUp) {
  settings.followers = 1;
  Region& region = begin_pair();
  Machine& old = *region.primary();
  Machine& heir = *region.standbys().front();
  Machine& follower = region.followers.front();
  region.converge();
  region.split({&old}, {&heir});
  ASSERT_TRUE(take_over(heir));
  const Version version = commit_on(heir).version;
  ASSERT_TRUE(region.run_until([&] { return follower.newest_held() == version; }));
  region.split({&follower}, {&heir});
  region.await("it is not fenced", [&] { return old.status().state == NodeState::kFenced; });
  // So that the commit which ends its fence is also the last thing that it waits for.
  region.hang_disk(old, 3s, [](const DiskOperation& operation) { return operation.path.contains("/log."); });
  region.network.heal();
  become_whole();
  empty(region, heir);
  EXPECT_TRUE(take_over(old));
  become_whole();
}

TEST_F(Seats, ABriefStallOfAPairsStandbyOnlyDelaysARead) {
  Region& region = begin_pair();
  Node& primary = *region.primary()->node();
  region.standbys().front()->pause_for(3s);
  region.run_for(700ms);
  EXPECT_TRUE(primary.doubts_lead());
  EXPECT_TRUE(await<void>([&](auto done) { primary.confirm_lead(std::move(done)); }));
  EXPECT_EQ(primary.demotions(), 0);
}

TEST_F(Seats, APairsPrimaryServesAndFeedsWithoutItsStandbyButPromisesNothing) {
  settings.followers = 1;
  Region& region = begin_pair();
  Machine& primary = *region.primary();
  Machine& follower = region.followers.front();
  region.stop(follower, Stop::kClean);
  region.run_for(1s);
  region.stop(*region.standbys().front(), Stop::kPowerLoss);
  for (int turn = 0; turn < 200; ++turn, region.run_for(50ms)) ASSERT_TRUE(primary.status().ready);
  EXPECT_EQ(primary.status().role, Role::kStandby);
  EXPECT_GE(primary.status().lag_ms, 10'000);
  EXPECT_EQ(primary.node()->demotions(), 1);
  region.start(follower);
  region.run_for(10s);
  EXPECT_GE(follower.status().label.version, region.acknowledged());
  EXPECT_EQ(commit_on(primary).error.value().code(), Code::kReadOnly);
  EXPECT_FALSE(await<void>([&](auto done) { primary.node()->confirm_lead(std::move(done)); }));
}

}  // namespace
}  // namespace tidemark::sim
