#include "transfer/range_proof.h"

#include <gtest/gtest.h>

#include "store/store.h"
#include "support/code_thrown_by.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

class RangeProof : public testing::Test {
 protected:
  RangeProof() {
    create_store(world, "/db", kGeometry, {.version = 1});
    store = std::make_unique<Store>(world, "/db", StoreOptions());
    for (int round = 0; round < 2; ++round) {
      Commit commit;
      for (int i = round; i < 600; i += 1 + 6 * round) {
        const std::string name = key(i);
        if (round == 0) commit.put(name, all[name] = world.random.bytes(i % 50 == 0 ? 7000 : 20));
        if (round == 1) commit.erase(all.extract(name).key());
      }
      store->commit({&commit, 1});
    }
    snapshot = store->sync();
  }
  static std::string key(uint64_t number) { return fmt::format("key{:04}", number); }
  [[nodiscard]] std::string prove(const KeyRange& range) const {
    std::string proof;
    prove_range(*snapshot, range, SIZE_MAX, proof);
    return proof;
  }
  [[nodiscard]] Records read(Bytes proof, const KeyRange& range) const {
    ProvenRange proven = read_proven_range(proof, range, snapshot->root_hash(), kGeometry);
    if (!proven.gaps.empty()) fail(Code::kCorrupt, "it is not whole");
    return std::move(proven.records);
  }
  [[nodiscard]] Records within(const KeyRange& range) const {
    Records records = all;
    std::erase_if(records, [&](const auto& record) { return !range.contains(record.first); });
    return records;
  }

  static constexpr Geometry kGeometry{512};
  SimEnvironment world;
  std::unique_ptr<Store> store;
  SnapshotPtr snapshot;
  Records all;
};

TEST_F(RangeProof, GivesExactlyTheRecordsOfAnyRange) {
  for (int i = 0; i < 200; ++i) {
    const uint64_t low = world.random.below(620);
    const KeyRange range{i % 10 == 0 ? "" : key(low), i % 7 == 0 ? "" : key(low + world.random.below(60))};
    ASSERT_EQ(read(prove(range), range), within(range));
  }
}

TEST_F(RangeProof, OneThatIsCutShortNamesAllThatItLeavesOut) {
  for (size_t most = 0; most < 100'000; most += 997) {
    std::string proof;
    prove_range(*snapshot, {}, most, proof);
    ASSERT_LT(proof.size(), most + 2000);
    const ProvenRange proven = read_proven_range(proof, {}, snapshot->root_hash(), kGeometry);
    Records rest = all;
    for (const KeyRange& gap : proven.gaps)
      std::erase_if(rest, [&](const auto& record) { return gap.contains(record.first); });
    ASSERT_EQ(proven.records, rest);
    ASSERT_TRUE(most < 20'000 || !rest.empty());
  }
}

TEST_F(RangeProof, NoChangedByteAndNoNarrowerProofGivesOtherRecords) {
  const KeyRange range{key(90), key(110)};
  const std::string proof = prove(range);
  for (size_t at = 0; at < proof.size(); ++at) {
    std::string changed = proof;
    changed[at] ^= static_cast<char>(world.random.between(1, 255));
    const auto code = code_thrown_by([&] { ASSERT_EQ(read(changed, range), within(range)); });
    ASSERT_EQ(code.value_or(Code::kCorrupt), Code::kCorrupt);
  }
  EXPECT_EQ(code_thrown_by([&] { (void)read(proof, {key(90), key(200)}); }), Code::kCorrupt);
}

}  // namespace
}  // namespace tidemark
