#include "sim/seeds.h"

#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

using Seeds = Scenario;

void run_and_reach_the_whole_store(Tally (*run)(uint64_t), uint64_t seeds) {
  Tally all;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    Tally tally;
    EXPECT_NO_THROW(tally = run(seed)) << "seed " << seed;
    for (const auto& [event, count] : tally) all[event] += count;
  }
  for (const char* event : {"patched pages at the end", "dictionaries at the end", "pages moved"})
    EXPECT_GT(all[event], 0) << event;
  // Such a run checks nothing from there on.
  EXPECT_LE(all["runs ended by the known issue version-given-twice"], 2);
}

TEST_F(Seeds, Store) { run_and_reach_the_whole_store(run_store_seed, 100); }

TEST_F(Seeds, Cluster) { run_and_reach_the_whole_store(run_cluster_seed, 60); }

// Under a sanitizer, all the seeds of one of these would take most of the time that a test is allowed.
class PartOfSeeds : public Scenario, public testing::WithParamInterface<uint64_t> {
 public:
  static constexpr uint64_t kParts = 4;

 protected:
  static std::vector<uint64_t> part_of(uint64_t seeds) {
    std::vector<uint64_t> part;
    for (uint64_t seed = GetParam(); seed < seeds; seed += kParts) part.push_back(seed);
    return part;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, PartOfSeeds, testing::Range(uint64_t{0}, PartOfSeeds::kParts));

TEST_P(PartOfSeeds, Group) {
  for (const uint64_t seed : part_of(40)) EXPECT_NO_THROW(run_group_seed(seed)) << "seed " << seed;
}

TEST_P(PartOfSeeds, Ships) {
  for (const uint64_t seed : part_of(8)) EXPECT_NO_THROW(run_ships_seed(seed)) << "seed " << seed;
}

TEST_F(Seeds, Slices) {
  Tally all;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    for (const auto& [event, count] : run_slices_seed(seed)) all[event] += count;
  }
  for (const char* event : {"slices checked", "chunks searched for secrets",
                            "chunks of stored leaves searched for secrets", "ships fed by another"})
    EXPECT_GT(all[event], 0) << event;
}

TEST_F(Seeds, Returns) {
  Tally all;
  uint64_t seeds = 0;
  // A few seeds have most of the blind deltas, and any change to the code moves those. The floor rises with
  // the seeds, so that more of them cannot make up for a lower yield.
  const auto floor = [&] { return std::max<uint64_t>(20, seeds * 2 / 3); };
  for (; seeds < 20 || (seeds < 60 && all["blind deltas"] <= floor()); ++seeds) {
    SCOPED_TRACE(seeds);
    for (const auto& [event, count] : run_returns_seed(seeds)) all[event] += count;
  }
  EXPECT_GT(all["blind deltas"], floor());
  EXPECT_GT(all["faults during a return"], seeds);
}

TEST_F(Seeds, Starts) {
  Tally all;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    for (const auto& [event, count] : run_starts_seed(seed)) all[event] += count;
  }
  for (const char* event : {"starts from lists", "steps onto listed pages", "faults among listed pages"})
    EXPECT_GT(all[event], 10) << event;
}

TEST_F(Seeds, ThatOnceFailed) {
  EXPECT_NO_THROW(run_cluster_seed(483077));    // megabytes in 512-byte chunks, under long stalls
  EXPECT_NO_THROW(run_cluster_seed(9057418));   // the same in a load that waits for followers
  EXPECT_NO_THROW(run_cluster_seed(316766));    // a crash inside a commit on the caller's thread
  EXPECT_NO_THROW(run_cluster_seed(9155923));   // a damaged primary, asked again with no pause
  EXPECT_NO_THROW(run_cluster_seed(10016007));  // neighbouring empty subtrees with one hash
  EXPECT_NO_THROW(run_cluster_seed(12091056));  // four bodies for one encoder, under long stalls
  EXPECT_NO_THROW(run_cluster_seed(34901584));  // a disk that reports no limit
  EXPECT_NO_THROW(run_cluster_seed(35213622));  // still "diverged" after a restore
  EXPECT_NO_THROW(run_cluster_seed(35001089));  // a lost write left an older patch in the same place
  EXPECT_NO_THROW(run_cluster_seed(7300556));   // a stop before the first seal handed nothing over
  EXPECT_NO_THROW(run_cluster_seed(35015481));  // unguarded commits behind one of unknown outcome
  EXPECT_NO_THROW(run_cluster_seed(45105899));  // a rotten staged page, met while compacting
  EXPECT_NO_THROW(run_group_seed(46212606));  // a power loss, and a copy of the directory from 0.12 s before
  EXPECT_NO_THROW(run_group_seed(52002944));  // a lone member that outran the window to its joiners
  EXPECT_NO_THROW(run_group_seed(53001401));  // the same, with a window of one entry
  EXPECT_NO_THROW(run_group_seed(61800220));  // likewise, and standbys never counted again
  EXPECT_NO_THROW(run_group_seed(55016229));  // a majority that needed copies, with newer pages
  EXPECT_NO_THROW(run_cluster_seed(34919162));  // a sum of free space that wrapped
  EXPECT_NO_THROW(run_cluster_seed(81123));     // a kill while the primary wrote a header
  EXPECT_NO_THROW(run_cluster_seed(45102526));  // steps for a follower that could not make its store
  EXPECT_NO_THROW(run_group_seed(470012101));   // a full standby that took one refill after another
  EXPECT_NO_THROW(run_group_seed(620104353));   // a clone that held a seat for 40 ms
}

TEST_F(Seeds, ARunDependsOnItsSeedAlone) {
  for (uint64_t seed = 100; seed < 105; ++seed) {
    EXPECT_EQ(run_store_seed(seed), run_store_seed(seed));
    EXPECT_EQ(run_cluster_seed(seed), run_cluster_seed(seed));
  }
}

}  // namespace
}  // namespace tidemark::sim
