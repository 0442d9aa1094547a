// A group without etcd: mistakes as it is founded, and lists that change later.
#include "group/leave.h"
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ListedGroup : public Group {
 protected:
  ListedGroup() {
    settings.etcd = false;
    settings.members = 2;
    settings.followers = 0;
  }

  // Nothing is founded while the second has that fault, and all is well once it is emptied and put right.
  void expect_objection(const std::function<void(Region&, Machine&)>& spoil, std::string_view words) {
    Region& region = start();
    Machine& founder = region.members.front();
    Machine& second = region.members.back();
    region.put_back(second, SimDisk());
    spoil(region, second);
    region.start(second);
    region.run_for(10s);
    EXPECT_EQ(group_of(founder).synced.entry + group_of(second).synced.entry, 0);
    EXPECT_THAT(founder.status().state_reason, HasSubstr(words));
    EXPECT_THAT(group_of(founder).waits_for, ElementsAre(second.address()));
    region.put_back(second, SimDisk());
    second.members = founder.members;
    second.options.name = second.name;
    region.start(second);
    goes_on();
  }
};

TEST_F(ListedGroup, IsNotFoundedWithListsThatDiffer) {
  expect_objection([](Region& /*region*/, Machine& second) { second.members.emplace_back("m9:7401"); },
                   "another --members list");
}

TEST_F(ListedGroup, IsNotFoundedWithOneNameTwice) {
  expect_objection([](Region& region, Machine& second) { second.options.name = region.members.front().name; },
                   "--name of another");
}

TEST_F(ListedGroup, IsNotFoundedByTwoThatHoldTheDatabase) {
  expect_objection([&](Region& region,
                       Machine& second) { region.put_back(second, *Founding::of(settings.geometry).disk); },
                   "a primary's directory too");
}

TEST_F(ListedGroup, IsFoundedThroughARestartAtAnyMoment) {
  for (Duration moment{}; moment < 1500ms; moment += 70ms) {
    for (const size_t victim : {0, 1}) {
      Region& region = start();
      region.run_for(moment);
      region.restart(region.members[victim], Stop::kPowerLoss, 10ms);
      goes_on();
    }
  }
}

TEST_F(ListedGroup, ItsFounderServesReadsWhileTheFirstCopyLasts) {
  Region& region = start();
  Machine& founder = region.members.front();
  region.hang_disk(region.members.back(), 20s,
                   [](const DiskOperation& operation) { return operation.path.contains("header"); });
  region.run_for(10s);
  EXPECT_TRUE(founder.status().ready) << region.describe();
  EXPECT_TRUE(commit_on(founder).error);
  goes_on();
}

TEST_F(ListedGroup, IsFoundedAgainAfterARestoreOnceTheOtherIsEmptied) {
  Region& region = begin();
  region.converge();
  Machine& old = *region.primary();
  Machine& restored = *region.standbys().front();
  region.stop(restored, Stop::kClean);
  group::restore_member(restored.environment(), restored.replica_options());
  region.start(restored);
  region.run_for(10s);
  EXPECT_THAT(restored.status().state_reason, HasSubstr("founds the group once all are there"));
  EXPECT_TRUE(commit_on(old).error);
  region.put_back(old, SimDisk());
  region.start(old);
  become_whole();
  EXPECT_GT(commit_on(restored).version, region.acknowledged());
}

TEST_F(ListedGroup, MembersMoveWithTheirDisksOrWithout) {
  for (const std::string_view way : {"one", "one emptied", "both"}) {
    SCOPED_TRACE(way);
    Region& region = begin();
    std::vector<Machine*> moving{region.primary()};
    if (way == "both") moving.push_back(region.standbys().front());
    for (Machine* machine : moving) {
      region.stop(*machine, Stop::kKill);
      machine->options.fleet_listen = machine->options.advertise = machine->name + ":7402";
    }
    if (way == "one emptied") region.put_back(*moving.front(), SimDisk());
    for (Machine* machine : moving) {
      machine->members = {region.members.front().options.advertise, region.members.back().options.advertise};
      region.start(*machine);
    }
    if (way == "one emptied") {
      region.run_for(10s);
      EXPECT_THAT(region.members.back().status().state_reason, HasSubstr("takeover"));
      EXPECT_TRUE(take_over(region.members.back()));
    }
    goes_on();
  }
}

TEST_F(ListedGroup, CommitsWhatTakesSecondsOnAThinLink) {
  Region& region = begin();
  region.converge();
  Machine& primary = *region.primary();
  region.network.set_conditions(primary.name, {.bytes_per_second = 32'000, .delay = 50ms});
  region.run_for(2s);
  for (const size_t bytes : {20'000, 200'000, 1'000'000}) {
    Commit commit;
    commit.put("scan", region.random.bytes(bytes));
    EXPECT_FALSE(send(primary, commit).error) << bytes << region.describe();
  }
}

}  // namespace
}  // namespace tidemark::sim
