// The cases in which no rule keeps a stale side from leading, and what must hold even then: it stops at first
// contact, no history is mixed or dropped, no version is given out twice, and nobody is told to empty
// anything.
#include "group/leave.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

using testing::HasSubstr;

// All of it runs past the region's checks, which expect one history.
class Limits : public Group {
 protected:
  Region& begin_with(size_t members, bool etcd = false) {
    settings.etcd = etcd;
    settings.followers = 0;
    settings.members = members;
    site_ = &begin();
    site_->converge();
    return *site_;
  }
  void wait(Duration time) { site_->scheduler.run_for(time); }
  void order_takeover(Machine& machine) {
    machine.node()->takeover(false, [](const auto& taken) { EXPECT_TRUE(taken); });
    wait(3s);
  }
  Version put(Machine& machine, const std::string& key) {
    const auto version = std::make_shared<Version>();
    Commit commit;
    commit.put(key, "");
    machine.node()->commit({commit}, [version](const auto& results) {
      if (!results.front().error) *version = results.front().version;
    });
    wait(1s);
    return *version;
  }
  void make(Machine& machine, const std::string& key) {
    for (int count = 0; count < 3; ++count) {
      const Version version = put(machine, key);
      EXPECT_NE(version, 0) << site_->describe();
      EXPECT_TRUE(versions_.insert(version).second) << version;
    }
  }
  void expect_both_to_stop(Machine& real, Machine& stale, const std::string& sign = "fenced") {
    site_->network.heal();
    wait(8s);
    EXPECT_THAT(site_->describe(), HasSubstr(sign));
    for (Machine& machine : site_->members) {
      EXPECT_EQ(put(machine, "late"), 0) << site_->describe();
      EXPECT_THAT(machine.status().state_reason, Not(HasSubstr("empty")));
    }
    for (Machine* machine : {&real, &stale}) {
      EXPECT_THAT(machine->status().state_reason, Not(HasSubstr("tidemark takeover")));
      EXPECT_EQ(has_stored(*machine, "real"), machine == &real);
      EXPECT_EQ(has_stored(*machine, "stale"), machine == &stale);
    }
  }
  void boot(Machine& machine, const SimDisk& image) {
    site_->put_back(machine, image);
    site_->start(machine);
  }

  // A seed always leads to the same state, so running it twice takes the primary back with its memory. In
  // the life that it forgets it commits "real", which only `holder` hears. The others lag, or are lost.
  void resume_with_memory(size_t members, bool etcd, int stale_commits) {
    Machine* primary = nullptr;
    Machine* holder = nullptr;
    const auto live_until_the_snapshot = [&] {
      Region& region = begin_with(members, etcd);
      primary = region.primary();
      holder = region.standbys().front();
      if (members > 2) return;
      region.network.isolate(holder->name);
      order_takeover(*primary);
    };
    live_until_the_snapshot();
    std::vector<Message> forgotten;
    site_->network.heal();
    site_->network.set_tamper([&](const std::string& from, const std::string& to, Message message) {
      if (from == primary->name && to == holder->name) forgotten.push_back(message);
      return to == primary->name || to == holder->name ? std::vector{message} : std::vector<Message>();
    });
    make(*primary, "real");
    site_->network.set_tamper({});

    live_until_the_snapshot();
    site_->network.heal();
    site_->network.set_tamper([&](const std::string& from, const std::string& to, Message message) {
      if (from == primary->name && to == holder->name) return std::exchange(forgotten, {});
      return from == holder->name || to == holder->name ? std::vector<Message>() : std::vector{message};
    });
    wait(2s);
    for (; stale_commits > 0; --stale_commits) EXPECT_NE(put(*primary, "stale"), 0) << site_->describe();
    site_->network.set_tamper({});
    site_->network.cut(holder->name);
    wait(8s);
    for (Machine* machine : {holder, primary}) {
      EXPECT_THAT(machine->status().state_reason,
                  AnyOf(HasSubstr("Two histories"), HasSubstr("which this group lacks")))
          << site_->describe();
    }
    expect_both_to_stop(*holder, *primary, "Two histories");
    versions_.clear();
  }

  std::array<SimDisk, 2> images;

 private:
  Region* site_ = nullptr;
  std::set<Version> versions_;
};

TEST_F(Limits, APassedOverMachineMeetsAnImageOfTheSurvivor) {
  Region& region = begin_with(2);
  Machine& old = *region.primary();
  Machine& survivor = *region.standbys().front();
  images[0].copy_tree(survivor.disk, "/", "/");
  region.network.isolate(survivor.name);
  order_takeover(survivor);
  make(survivor, "real");
  region.start_clone(survivor, images[0], {});
  wait(5s);
  make(old, "stale");
  expect_both_to_stop(survivor, old);
}

TEST_F(Limits, AMemberThatWasPassedOverTakesOverAndTheOperatorChooses) {
  Region& region = begin_with(2);
  Machine& real = region.members[0];
  Machine& stale = region.members[1];
  region.network.isolate(real.name);
  order_takeover(real);
  make(real, "real");
  order_takeover(stale);
  make(stale, "stale");
  expect_both_to_stop(real, stale);

  region.stop(real, Stop::kClean);
  boot(stale, SimDisk());
  group::restore_member(real.environment(), real.replica_options());
  region.start(real);
  wait(5s);
  make(real, "chosen");
  EXPECT_TRUE(stale.node()->replica().view()->get("real"));
}

TEST_F(Limits, ImagesOfAnEarlierMembershipMeet) {
  for (const bool with_their_lists : {false, true}) {
    Region& region = begin_with(3);
    Machine& third = region.members[2];
    const std::vector<std::string> all = third.members;
    for (Machine& machine : region.members) region.put_back(machine, SimDisk());
    region.put_back(region.members[0], *Founding::of(settings.geometry).disk);
    for (const size_t each : {0, 1}) {
      region.members[each].members.pop_back();
      region.start(region.members[each]);
    }
    wait(5s);
    for (const size_t each : {0, 1}) images[each].copy_tree(region.members[each].disk, "/", "/");
    region.start(third);
    wait(5s);
    const Version made = put(region.members[0], "real");
    ASSERT_NE(made, 0);
    region.network.isolate(third.name);
    for (const size_t each : {0, 1}) {
      if (!with_their_lists) region.members[each].members = all;
      boot(region.members[each], images[each]);
    }
    wait(10s);
    if (with_their_lists) {
      EXPECT_GT(put(region.members[0], "stale"), made);
      expect_both_to_stop(third, region.members[0]);
      continue;
    }
    EXPECT_THAT(region.members[0].status().state_reason, HasSubstr("waits for " + third.address()));
    region.network.heal();
    wait(10s);
    ASSERT_NE(region.primary(), nullptr);
    EXPECT_TRUE(region.primary()->node()->replica().view()->get("real"));
  }
}

TEST_F(Limits, AnImageFromBeforeTheFoundingMeetsAnEmptyPartner) {
  Region& region = begin_with(2);
  Machine& founder = region.members[0];
  Machine& real = region.members[1];
  make(founder, "real");
  region.network.isolate(real.name);
  boot(founder, *Founding::of(settings.geometry).disk);
  region.start_clone(real, SimDisk(), {founder.name});
  order_takeover(real);
  wait(5s);
  make(founder, "stale");
  region.network.route(founder.name, real.name, real.name);
  region.network.cut(founder.name);
  expect_both_to_stop(real, founder);
}

TEST_F(Limits, WithNoListAnImageFromBeforeTheFoundingMeetsOneEmptyPartnerAndAnEmptyEtcd) {
  Region& region = begin_with(3, true);
  Machine& founder = region.members[0];
  Machine& real = region.members[1];
  make(founder, "real");
  region.network.isolate(real.name);
  region.put_back(founder, *Founding::of(settings.geometry).disk);
  region.coordinator.forget();
  boot(region.members[2], SimDisk());
  region.start(founder);
  wait(5s);
  make(founder, "stale");
  region.network.heal();
  wait(8s);
  for (Machine& machine : region.members) EXPECT_EQ(put(machine, "late"), 0) << region.describe();
  EXPECT_EQ(founder.status().state, NodeState::kFenced);
  EXPECT_TRUE(has_stored(real, "real"));
  EXPECT_TRUE(has_stored(founder, "stale"));
}

TEST_F(Limits, APrimaryThatIsResumedWithItsMemoryMeetsOnlyAMemberThatLags) {
  for (const bool etcd : {false, true}) {
    for (const int stale_commits : {1, 3, 9}) resume_with_memory(3, etcd, stale_commits);
  }
}

TEST_F(Limits, APrimaryThatIsResumedWithItsMemoryGoesOnAlone) {
  for (const bool etcd : {false, true}) {
    for (const int stale_commits : {1, 3, 9}) resume_with_memory(2, etcd, stale_commits);
  }
}

TEST_F(Limits, ATakeoverIsRefusedWhileAMemberWithoutItsLogHoldsMore) {
  Region& region = begin_with(2);
  Machine& survivor = region.members[0];
  Machine& passed = region.members[1];
  region.network.isolate(passed.name);
  order_takeover(survivor);
  make(survivor, "real");
  region.stop(survivor, Stop::kPowerLoss);
  survivor.disk.remove_tree(kStateDirectory);
  region.network.cut(passed.name);
  region.network.heal();
  region.start(survivor);
  wait(3s);
  EXPECT_THAT(passed.status().state_reason, Not(HasSubstr("tidemark takeover")));
  for (const bool force : {false, true}) EXPECT_FALSE(take_over(passed, force));
}

TEST_F(Limits, AListThatStillNamesARemovedMemberHoldsUpNoRestart) {
  Region& region = begin_with(3);
  Machine& gone = *region.standbys().front();
  ASSERT_TRUE(
      await<void>([&](auto done) { region.primary()->node()->remove_member(gone.name, std::move(done)); }));
  for (Machine& machine : region.members) {
    region.stop(machine, Stop::kPowerLoss);
    if (&machine != &gone) region.start(machine);
  }
  region.resume_clients();
  EXPECT_TRUE(region.commits_within(10s)) << region.describe();
}

}  // namespace
}  // namespace tidemark::sim
