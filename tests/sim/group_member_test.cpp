// A member's files: slips that are put right, machines that are put back, and restores that are cut short.
#include "group/compact.h"
#include "group/leave.h"
#include "group/member_files.h"
#include "group/record_pace.h"
#include "history/witness_file.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

using testing::HasSubstr;

class Member : public Group {
 protected:
  static void start_as_clone(Region& region, Machine& clone, const Machine& original) {
    clone.disk.copy_tree(original.disk, "/", "/");
    clone.is_primary = true;
    clone.coordinator = &region.coordinator;
    clone.options.name = original.options.name;
    clone.options.fleet_listen = clone.options.advertise = clone.address();
    clone.start();
    region.run_for(3s);
    EXPECT_THAT(clone.status().state_reason, HasSubstr("it is a clone"));
  }
};

// Each is a file or a directory that is away for one start.
TEST_F(Member, ASlipOnAnyNumberOfMembersCostsNothingOnceItIsPutRight) {
  for (const Path& away :
       {Path(kStateDirectory), Path(kDataDirectory), kDataDirectory / "member", kDataDirectory / "data"}) {
    for (const size_t count : {2U, 3U}) {
      SCOPED_TRACE(fmt::format("{} on {}", away.string(), count));
      Region& region = begin();
      const bool is_file = away.parent_path() == kDataDirectory;
      const Path tree = is_file ? kDataDirectory : away;
      std::deque<SimDisk> kept(count);
      // The primary, if any is left, runs on and has no majority.
      std::vector<Machine*> machines = region.standbys();
      machines.push_back(region.primary());
      machines.resize(count);
      for (Machine* machine : machines) region.stop(*machine, Stop::kKill);
      region.run_for(1s);
      for (size_t i = 0; i < count; ++i) {
        SimDisk& disk = machines[i]->disk;
        kept[i].copy_tree(disk, tree, tree);
        is_file ? disk.remove(away) : disk.remove_tree(away);
        region.start(*machines[i]);
      }
      region.run_for(5s);
      for (Machine* machine : machines) region.stop(*machine, Stop::kClean);
      for (size_t i = 0; i < count; ++i) {
        SimDisk& disk = machines[i]->disk;
        is_file ? replace_file(disk, away, read_file(kept[i], away)) : disk.copy_tree(kept[i], away, away);
        region.start(*machines[i]);
      }
      goes_on();
    }
  }
}

TEST_F(Member, OneWhoseFilesWereAllCopiedBackMakesNoMajority) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& copied = *region.standbys().front();
  Machine& behind = *region.standbys().back();
  region.stop(copied, Stop::kClean);
  SimDisk backup;
  backup.copy_tree(copied.disk, "/", "/");
  region.start(copied);
  become_whole();
  region.stop(behind, Stop::kKill);
  region.run_for(3s);
  region.stop(old, Stop::kKill);
  region.stop(copied, Stop::kKill);
  copied.disk.copy_tree(backup, "/", "/");
  copied.disk.touch_tree("/");
  region.start(copied);
  region.start(behind);
  region.run_for(10s);
  EXPECT_EQ(region.primary(), nullptr);
  EXPECT_THAT(copied.status().state_reason, HasSubstr("casts no vote"));
  region.start(old);
  EXPECT_TRUE(take_over(old, true)) << region.describe();
  goes_on();
}

// Unlike copied files, these cannot be told from the originals.
class RolledBack : public Member {
 protected:
  void take_snapshot(const Machine& machine) { snapshot_.copy_tree(machine.disk, "/", "/"); }
  void roll_back(Region& region, Machine& machine) {
    region.stop(machine, Stop::kKill);
    machine.disk.copy_tree(snapshot_, "/", "/");
    region.forget_shown(machine);
    region.start(machine);
  }

 private:
  SimDisk snapshot_;
};

TEST_F(RolledBack, AMemberMakesNoMajorityWithOneThatWasBehind) {
  for (const bool of_primary : {false, true}) {
    for (const bool in_the_outage : {false, true}) {
      Region& region = begin();
      Machine& behind = *region.standbys().back();
      Machine* rolled = region.standbys().front();
      Machine* other = region.primary();
      if (of_primary) std::swap(rolled, other);
      if (!in_the_outage) take_snapshot(*rolled);
      region.stop(behind, Stop::kKill);
      region.run_for(1s);
      if (in_the_outage) take_snapshot(*rolled);
      region.run_for(2s);
      region.stop(*other, Stop::kPowerLoss);
      roll_back(region, *rolled);
      region.start(behind);
      region.run_for(10s);
      EXPECT_EQ(region.primary(), nullptr);
      EXPECT_THAT(rolled->status().state_reason, HasSubstr("waits for " + other->name));
      EXPECT_EQ(group_of(*rolled).coordinator_trouble, "");
      region.start(*other);
      goes_on();
    }
  }
}

// By then the primary writes to etcd only every few seconds.
TEST_F(RolledBack, TheLastMemberThatRunsRecordsEveryCommit) {
  for (const bool of_primary : {false, true}) {
    Region& region = begin();
    Machine& behind = *region.standbys().back();
    Machine* rolled = region.standbys().front();
    Machine* other = region.primary();
    if (of_primary) std::swap(rolled, other);
    region.stop(behind, Stop::kKill);
    region.run_for(60s);
    const uint64_t revision = region.coordinator.value().revision;
    region.run_until([&] { return region.coordinator.value().revision != revision; });
    region.run_for(200ms);
    take_snapshot(*rolled);
    region.run_for(1s);
    region.stop(*rolled, Stop::kKill);
    region.run_for(2s);
    region.stop(*other, Stop::kPowerLoss);
    roll_back(region, *rolled);
    region.start(behind);
    region.run_for(10s);
    EXPECT_EQ(region.primary(), nullptr);
    region.start(*other);
    goes_on();
  }
}

TEST_F(RolledBack, AStandbyRecordsTheCommitThatThePrimaryAcknowledgedLast) {
  Region& region = begin();
  Machine& old = *region.primary();
  Machine& behind = *region.standbys().back();
  Machine& rolled = *region.standbys().front();
  region.converge();
  region.stop(behind, Stop::kKill);
  region.run_for(3s);
  take_snapshot(rolled);
  EXPECT_FALSE(commit_on(old).error);
  region.network.isolate(old.name);
  region.stop(old, Stop::kPowerLoss);
  region.run_for(3s);
  roll_back(region, rolled);
  region.start(behind);
  region.run_for(10s);
  EXPECT_EQ(region.primary(), nullptr);
}

TEST_F(RolledBack, AMemberThatForgotALaterTermDoesNotServeTheDeposedPrimary) {
  Region& region = begin();
  Machine& old = *region.primary();
  const std::vector<Machine*> others = region.standbys();
  region.network.isolate(old.name);
  take_snapshot(*others.front());
  old.pause_for(4s);
  region.run_for(3900ms);
  region.stop(*others.back(), Stop::kKill);
  region.coordinator.longest_delay = 400ms;
  roll_back(region, *others.front());
  region.network.heal();
  region.run_for(10s);
  EXPECT_EQ(region.primary(), nullptr);
  region.coordinator.longest_delay = 3ms;
  region.start(*others.back());
  goes_on();
}

TEST_F(Member, EtcdIsWrittenOnlyWhileOneIsBehindAndThenEverLessOften) {
  Region& region = begin();
  const uint64_t revision = region.coordinator.value().revision;
  region.run_for(20s);
  EXPECT_EQ(region.coordinator.value().revision, revision);

  group::RecordPace pace;
  unsigned writes = 0;
  Instant last;
  for (Instant now = last; now < Instant(240h); now += 1s) {
    if (!pace.allows(now)) continue;
    ASSERT_LE(now - std::exchange(last, now), 62s);
    pace.note_write(now);
    ++writes;
  }
  EXPECT_LE(writes, 240 * 60 + 480);
}

// Its volumes are cloned and its name is kept, so only the primary can tell.
TEST_F(Member, ACloneOfARunningMemberIsRefusedAndCastsNoVote) {
  for (const bool of_primary : {false, true}) {
    Region& region = begin();
    Machine& old = *region.primary();
    Machine& behind = *region.standbys().back();
    Machine& other = *region.standbys().front();
    Machine& original = of_primary ? old : other;
    Machine clone("clone", settings, region.scheduler, region.network, 1, [](Machine& /*ran*/) {});
    start_as_clone(region, clone, original);

    region.stop(behind, Stop::kKill);
    region.run_for(3s);
    region.stop(old, Stop::kKill);
    region.stop(other, Stop::kKill);
    region.start(behind);
    region.run_for(5s);
    EXPECT_EQ(behind.status().role, Role::kStandby);
    EXPECT_EQ(clone.status().role, Role::kStandby);
    clone.stop(Stop::kKill);
    region.start(old);
    region.start(other);
    goes_on();
  }
}

TEST_F(Member, ARefusedCloneDoesNotAnswerForItsSilentOriginal) {
  for (const bool restarts : {false, true}) {
    Region& region = begin();
    const std::vector<Machine*> standbys = region.standbys();
    Machine clone("clone", settings, region.scheduler, region.network, 1, [](Machine& /*ran*/) {});
    start_as_clone(region, clone, *standbys.front());
    if (restarts) clone.stop(Stop::kPowerLoss);
    for (const Machine* standby : standbys) region.network.isolate(standby->name);
    region.run_for(1s);
    if (restarts) clone.start();
    const Version before = region.acknowledged();
    region.run_for(5s);
    EXPECT_EQ(region.acknowledged(), before);
    clone.stop(Stop::kKill);
    region.network.heal();
    goes_on();
  }
}

TEST_F(Member, AfterAMoveByCopyingOnAllTheyGoOnAsTheStatusSays) {
  Region& region = begin();
  for (Machine& machine : region.members) region.stop(machine, Stop::kClean);
  for (Machine& machine : region.members) {
    machine.disk.touch_tree("/");
    region.start(machine);
  }
  region.run_for(3s);
  for (Machine& machine : region.members) {
    const std::string advice = machine.status().state_reason;
    region.stop(machine, Stop::kClean);
    for (const Path& file : machine.disk.files(kStateDirectory)) {
      if (advice.contains("remove " + file.string() + " ")) machine.disk.remove(file);
    }
    region.start(machine);
  }
  goes_on();
}

// The old primary has entries that no majority has, and the others come back and commit different ones.
TEST_F(Member, ARestoreThatIsCutShortLeavesAMemberOrCanBeRepeated) {
  std::set<std::string> outcomes;
  for (uint64_t changes = 0; !outcomes.contains("finished"); ++changes) {
    SCOPED_TRACE(changes);
    Region& region = begin();
    Machine& old = *region.primary();
    const std::vector<Machine*> standbys = region.standbys();
    for (Machine* standby : standbys) region.stop(*standby, Stop::kKill);
    Commit doomed;
    doomed.put("never acknowledged", "");
    old.node()->commit({doomed}, [](const auto& /*results*/) {});
    region.run_for(1s);
    region.stop(old, Stop::kKill);
    const Version acknowledged = region.acknowledged();

    old.disk.fault_after(changes, DiskFault::kHalt);
    try {
      EXPECT_GT(group::restore_member(old.environment(), old.replica_options()).from, acknowledged);
      outcomes.insert("finished");
      continue;
    } catch (const Error&) {
      old.disk.crash(changes % 2 == 0 ? std::optional(1.0) : std::nullopt);
    }
    if (!old.disk.exists(kDataDirectory / "member")) continue;
    try {
      old.start();
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), HasSubstr("run it again"));
      region.run_for(1s);
      EXPECT_GT(group::restore_member(old.environment(), old.replica_options()).from, acknowledged);
      outcomes.insert("repeated");
      continue;
    }
    region.stop(old, Stop::kKill);
    for (Machine* standby : standbys) region.start(*standby);
    ASSERT_TRUE(take_over(*standbys.front(), true));
    ASSERT_TRUE(region.commits_within(10s));
    region.start(old);
    goes_on();
    outcomes.insert("a member");
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST_F(Member, ARestoreGetsPastDamageInEntriesThatTheStoreHasAndRefusesOtherDamage) {
  for (const bool needed : {false, true}) {
    Region& region = begin();
    Machine& old = *region.primary();
    for (Machine* standby : region.standbys()) region.stop(*standby, Stop::kKill);
    for (const std::string_view key :
         {"first unapplied", "second unapplied", "third unapplied", "last unapplied"}) {
      Commit commit;
      commit.put(key, std::string(100, '.'));
      old.node()->commit({commit}, [](const auto& /*results*/) {});
      region.run_for(50ms);
    }
    region.stop(old, Stop::kClean);
    size_t rotted = 0;
    for (const Path& file : old.disk.files(kDataDirectory)) {
      const size_t at = read_file(old.disk, file).find(needed ? "first unapplied" : "token/");
      if (file.stem() != "entries" || at == std::string::npos || rotted++ != 0) continue;
      for (size_t next = 0; next < 40; ++next) old.disk.rot(file, at + next);
    }
    ASSERT_GT(rotted, 0);
    if (needed) {
      EXPECT_THROW(group::restore_member(old.environment(), old.replica_options()), Error);
    }
    const Restored restored = group::restore_member(old.environment(), old.replica_options(), {}, {},
                                                    {.accept_damaged_pages = needed});
    EXPECT_GE(restored.from, region.acknowledged() + (needed ? 0 : 4));
  }
}

// Without the hash, its log would pass for any other of that term and length.
TEST_F(Member, KeepsTheHashOfTheEntriesThatCompactionDrops) {
  Region& region = begin();
  Machine& member = *region.standbys().front();
  goes_on();
  region.stop(member, Stop::kClean);
  const ReplicaOptions options = member.replica_options();
  group::compact_member(member.environment(), options, {});
  const WitnessFile witness(member.disk, options.state_directory, options.directory);
  const group::MemberFiles files(member.environment(), options.directory, witness.path(),
                                 options.store.log_segment_bytes);
  EXPECT_GT(files.state().base.index, 0);
  EXPECT_NE(files.state().base.chain, 0);
}

}  // namespace
}  // namespace tidemark::sim
