// The rule of the disk's room, under any mix of work: the documented margin refuses nothing, and a node that
// has filled its disk gets out again.
#include "fleet/fleet_rig.h"
#include "replica/offline/offline.h"

namespace tidemark::fleet_test {
namespace {

// Added to a seed, for the threads of a large machine whatever this one has.
constexpr uint64_t kManyCores = 1000;

constexpr int kRoomKeys = 12'000;

class AnyMix : public Fleet, public testing::WithParamInterface<uint64_t> {
 protected:
  // With pages, and so segments, of the real size.
  AnyMix() {
    stop(first);
    first.options.directory = "/real";
    first.disk.keep_all_in_memory();
    init_database(first.environment, {first.options.directory, first.options.state_directory}, Geometry{});
    key = read_primary_key(first.disk, first.options.directory / kKeyFile);
    use_real_sizes(first);
    start_primary(first);
    for (int number = 0; number < kRoomKeys; number += 100) EXPECT_EQ(refusals({puts(number, 100)}), 0);
    for (const char* name : {"steady", "ship"}) {
      Host& host = add(name);
      host.disk.keep_all_in_memory();
      use_real_sizes(host);
      join(host);
    }
    run_for(1min);
  }

  static void use_real_sizes(Host& host) {
    host.options.store = {.cache_bytes = size_t{32} << 20};
    host.options.replica = {};
    if (GetParam() > kManyCores) host.options.replica = {.edit_threads = 4, .rebuild_threads = 6};
    host.options.replica.scrub_bytes_per_second = 0;
    host.options.fleet = {};
    host.options.fleet.workers = 2;
  }

  Commit puts(int from, int count) {
    Commit commit;
    for (int number = from; number < from + count; ++number)
      commit.put(TestStore::key(number), chance.bytes(1000));
    return commit;
  }
  int any_of(int keys) { return static_cast<int>(chance.below(keys)); }

  size_t refusals(std::vector<Commit> commits) {
    const auto results = world.await<std::vector<CommitResult>>(
        [&](auto done) { first.node->commit(std::move(commits), done); });
    return std::ranges::count_if(results,
                                 [](const CommitResult& result) { return result.error.has_value(); });
  }

  enum class Work : uint8_t { kHot, kSpread, kIds, kDeletes, kRanges, kCount };
  // What is deleted is put back.
  std::vector<Commit> some(Work work) {
    std::vector<Commit> commits;
    while (commits.size() < 50) {
      const int number = any_of(work == Work::kHot ? 50 : kRoomKeys - 20);
      if (work == Work::kDeletes) commits.emplace_back().erase(TestStore::key(number));
      if (work == Work::kRanges)
        commits.emplace_back().erase_range(TestStore::key(number), TestStore::key(number + 4));
      commits.push_back(puts(number, work == Work::kRanges ? 4 : 1));
      if (work == Work::kIds) commits.back().set_id(chance.bytes(16));
      commits.back().set_since(first.version());
    }
    return commits;
  }

  // Returns how many commits were refused.
  size_t run_a_mix() {
    size_t refused = 0;
    for (int phase = 0; phase < 8; ++phase) {
      const auto work = static_cast<Work>(any_of(static_cast<int>(Work::kCount)));
      // The budget may refuse it.
      if (chance.chance(0.4)) code_thrown_by([&] { first.node->replica().pin(1h); });
      const bool away = chance.chance(0.3);
      if (away) lose_power(hosts.back());
      for (int round = 0; round < 40; ++round, run_for(20ms)) refused += refusals(some(work));
      if (away) start(hosts.back());
    }
    return refused;
  }

  // A follower also has room for the pages that a catch-up replaces.
  void leave(uint64_t primarys_bytes) {
    const uint64_t data = first.status().store.used_bytes;
    const uint64_t others = first.disk.bytes_in_use() - first.disk.bytes_in_use("/real");
    first.disk.set_capacity(others + data + primarys_bytes);
    for (Host& host : hosts) host.disk.set_capacity(2 * data + data / 10 + 16'000'000);
    // Until a node has looked, this is a disk that something else has filled.
    run_for(1s);
  }

  SeededRandom chance{GetParam() % kManyCores};
};
INSTANTIATE_TEST_SUITE_P(Seeds, AnyMix, testing::Range<uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(ManyCores, AnyMix, testing::Values(kManyCores + 4));

TEST_P(AnyMix, IsRefusedNothingWithinTheMargin) {
  leave(first.status().store.used_bytes / 10 + 16'000'000);
  EXPECT_EQ(run_a_mix(), 0);
  expect_all_exact();
}

TEST_P(AnyMix, LeavesNoNodeStuckOnASmallerDisk) {
  leave(4'000'000 + chance.below(8'000'000));
  run_a_mix();
  int keys = kRoomKeys;
  for (; refusals({puts(keys, 20)}) == 0; keys += 20) ASSERT_LT(keys, 3 * kRoomKeys);

  for (int number = 0; number < keys; number += 60) {
    std::vector<Commit> commits(20);
    for (int i = 0; i < 20; ++i) commits[i].erase(TestStore::key(any_of(keys)));
    ASSERT_EQ(refusals(std::move(commits)), 0) << number;
  }
  EXPECT_TRUE(within(1min, [&] { return refusals({puts(0, 1)}) == 0; }));
  expect_all_exact();
}

}  // namespace
}  // namespace tidemark::fleet_test
