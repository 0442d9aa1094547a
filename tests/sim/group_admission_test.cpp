// Commits that wait for their pages on a group's primary. They are past the region's checks, which know only
// its own clients.
#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

class ColdCommit : public Group {
 protected:
  using Answers = std::map<size_t, CommitResult>;

  // Leaves a commit waiting for reads that hang for so long, and a small one behind it from the same sender.
  Region& begin_cold(Duration hang) {
    settings.followers = 0;
    settings.store.cache_bytes = 200 << 10;
    settings.replica.scrub_bytes_per_second = 0;
    Region& region = begin();
    region.converge();
    primary = region.primary();
    Commit scattered;
    for (int first = 0; first < 8000; first += 100) {
      Commit some;
      for (int key = first; key < first + 100; ++key) some.put(key_of(key), region.random.bytes(100));
      EXPECT_FALSE(send(*primary, some).error);
      scattered.put(key_of(first), "scattered");
    }
    EXPECT_FALSE(send(*primary, hot(2, "warm")).error);
    region.run_for(30s);
    EXPECT_FALSE(send(*primary, hot(2, "warm")).error);
    primary->disk.evict_cache();
    region.hang_disk(*primary, hang, [](const DiskOperation& operation) {
      return operation.kind == DiskOperation::Kind::kRead;
    });
    scattered.set_sender(1);
    primary->node()->submit(
        {{scattered, hot(1, "behind")}, [answers = answers](size_t first, const auto& results) {
           for (const CommitResult& result : results) answers->emplace(first++, result);
         }});
    region.run_for(10ms);
    return region;
  }
  static std::string key_of(int number) { return fmt::format("cold/{:05}", number); }
  static Commit hot(Sender sender, Bytes value) {
    Commit commit;
    commit.set_sender(sender);
    commit.put("hot", value);
    return commit;
  }

  Machine* primary = nullptr;
  std::shared_ptr<Answers> answers = std::make_shared<Answers>();
};

TEST_F(ColdCommit, HoldsUpOnlyItsSenderAndSeesWhatPassedIt) {
  Region& region = begin_cold(3s);
  Version passed = 0;
  for (int i = 0; i < 10; ++i) passed = send(*primary, hot(2, "passing")).version;
  EXPECT_TRUE(answers->empty());
  ASSERT_TRUE(region.run_until([&] { return answers->size() == 2; }));
  EXPECT_EQ(answers->at(0).version, passed + 1);
  EXPECT_EQ(answers->at(1).version, passed + 2);
  EXPECT_EQ(region.primary(), primary);
  EXPECT_EQ(primary->node()->replica().view()->get("hot"), "behind");
}

TEST_F(ColdCommit, IsRefusedForGoodAtASwitchover) {
  Region& region = begin_cold(3s);
  ASSERT_TRUE(await<std::string>([&](auto done) { primary->node()->switchover("", std::move(done)); }));
  ASSERT_EQ(answers->size(), 2);
  for (const auto& [place, result] : *answers) EXPECT_EQ(result.error.value().code(), Code::kReadOnly);
  become_whole();
  Machine& next = *region.primary();
  ASSERT_TRUE(
      await<std::string>([&](auto done) { next.node()->switchover(primary->name, std::move(done)); }));
  region.run_for(10s);
  EXPECT_EQ(primary->node()->replica().view()->get("hot"), "warm");
  EXPECT_NE(primary->node()->replica().view()->get(key_of(0)), "scattered");
}

TEST_F(ColdCommit, WhoseReadHangsGetsTheGroupAnotherPrimary) {
  begin_cold(5min);
  EXPECT_LT(time_to_resume(*primary), 20s);
  EXPECT_EQ(answers->size(), 2);
}

}  // namespace
}  // namespace tidemark::sim
