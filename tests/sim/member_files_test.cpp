// What a member finds of its promises after a power loss, with its own directory or with an old copy.
#include "group/member_files.h"

#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

using group::MemberFiles;

constexpr uint64_t kSegmentBytes = 32 << 10;
// On both sides of what a mark carries.
constexpr std::array<size_t, 2> kEntrySizes{300, 3000};

struct MemberOnDisk {
  explicit MemberOnDisk(uint64_t seed) : disk(seed), random(seed) {
    disk.make_directory("/data");
    disk.make_directory("/state");
    start();
    group::MemberState joined = files->state();
    joined.refilling = true;
    files->write({.state = joined});
  }
  void start(const Path& witness = "/state/witness") {
    files.emplace(Environment{disk, clock, random}, "/data", witness, kSegmentBytes);
    files->begin(false);
  }
  void write(size_t entry_bytes) {
    const auto entry = std::make_shared<const group::Entry>(1, answered, random.bytes(entry_bytes));
    files->write({.first = answered + 1, .entries = {entry, entry}});
    answered += 2;
  }
  void lose_power() {
    files.reset();
    disk.crash();
  }

  SimDisk disk;
  SimClock clock;
  SeededRandom random;
  std::optional<MemberFiles> files;
  group::Index answered = 0;
};

TEST(MemberFiles, AfterAPowerLossAnOldCopyIsCompletedOrNoticed) {
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemberOnDisk member(seed);
    const group::MemberId id = member.files->state().id;
    member.write(300);
    SimDisk copy;
    copy.copy_tree(member.disk, "/data", "/data");
    for (uint64_t later = 0; later <= seed % 4; ++later) member.write(member.random.pick(kEntrySizes));
    member.lose_power();
    member.disk.copy_tree(copy, "/data", "/data");
    member.start();
    const bool same = member.files->state().id == id;
    EXPECT_EQ(member.files->take_entries().size(), same ? member.answered : 0) << "seed " << seed;
    outcomes.insert(same);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// Or a group that loses power under load might come back with no majority.
TEST(MemberFiles, APowerLossInsideAWriteCostsNeitherItsIdNorAnAnsweredEntry) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    MemberOnDisk member(seed);
    const group::MemberId id = member.files->state().id;
    member.disk.fault_after(seed % 100, DiskFault::kHalt);
    EXPECT_THROW(for (;;) member.write(member.random.pick(kEntrySizes)), Error);
    member.lose_power();
    member.start();
    ASSERT_EQ(member.files->state().id, id) << "seed " << seed;
    ASSERT_GE(member.files->take_entries().size(), member.answered) << "seed " << seed;
  }
}

TEST(MemberFiles, AFullDiskTakesVotesAndUrgentEntriesAtEveryStartButNoOthers) {
  MemberOnDisk member(1);
  for (group::Term term = 1; term <= 20; ++term) {
    member.lose_power();
    member.disk.set_capacity(member.disk.bytes_in_use());
    member.start();
    group::MemberState state = member.files->state();
    ASSERT_EQ(std::exchange(state.term, term), term - 1);
    ASSERT_EQ(member.files->take_entries().size(), term - 1);
    member.files->write({.state = state});
    member.disk.set_capacity(member.disk.bytes_in_use());
    const auto write = [&](size_t bytes, bool urgent) {
      const auto entry = std::make_shared<const group::Entry>(term, term, member.random.bytes(bytes));
      member.files->write({.first = term, .entries = {entry}, .urgent = urgent});
    };
    EXPECT_THROW(write(300, false), Error);
    EXPECT_THROW(write(member.files->most_urgent_bytes() + 1, true), Error);
    write(300, true);
  }
}

TEST(MemberFiles, ADoubtChangesNothingUntilACopyHasCome) {
  MemberOnDisk member(1);
  const group::MemberId id = member.files->state().id;
  member.write(300);
  member.disk.make_directory("/typo");
  for (const bool copied : {false, true}) {
    member.start("/typo/witness");
    group::MemberState stranger = member.files->state();
    EXPECT_NE(stranger.id, id);
    EXPECT_THAT(member.files->doubt(), testing::HasSubstr("--state-dir"));
    EXPECT_TRUE(member.files->take_entries().empty());
    stranger.term = 7;
    stranger.refilling = copied;
    member.files->write({.state = stranger});
    member.lose_power();
    member.start(copied ? "/typo/witness" : "/state/witness");
    EXPECT_EQ(member.files->state().id, copied ? stranger.id : id);
    EXPECT_EQ(member.files->take_entries().size(), copied ? 0 : member.answered);
  }
}

}  // namespace
}  // namespace tidemark::sim
