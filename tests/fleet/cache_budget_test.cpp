#include "fleet/source/cache_budget.h"

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Budgeting : public Fleet {
 protected:
  static constexpr uint64_t kMemory = 1'000'000;
  static constexpr uint64_t kRing = 10'000;

  Budgeting() {
    context.tuning.memory_bytes = kMemory;
    context.tuning.ring_bytes = kRing;
    context.tuning.backlog_bytes = 2 * kMemory;
  }

  const std::unique_ptr<Executor> loop = world.scheduler.make_executor("budget", 1);
  FleetContext context{
      first.environment, {}, *first.network, first.node->replica(), *loop, *loop, *loop, *loop};
  CacheBudget budget{context};
};

TEST_F(Budgeting, EachUseAtItsMostAddsUpToTheBudgetAndTheRings) {
  for (const uint64_t prints : {uint64_t{0}, budget.memory_for_prints()}) {
    for (const uint64_t halves : {0, 1, 3}) {
      const Charge of_prints(budget.prints, prints);
      const Charge edits(budget.edits, budget.memory_for_edits());
      const Charge joins(budget.joins, budget.memory_for_joins());
      const Charge chunks(budget.chunks, budget.memory_for_chunks() / 2 * halves);
      const Charge steps(budget.steps, 2 * budget.memory_for_steps());
      const uint64_t all = prints + edits.bytes() + joins.bytes() + chunks.bytes() + steps.bytes() +
                           budget.memory_for_patches();
      EXPECT_GE(all, kMemory);
      EXPECT_LE(all, kMemory + kRing);
    }
  }
}

TEST_F(Budgeting, StepsAndPatchesGiveWayToChunksDownToTheRing) {
  const uint64_t for_steps = budget.memory_for_steps();
  {
    const Charge chunks(budget.chunks, kMemory);
    EXPECT_EQ(budget.memory_for_steps(), kRing);
    EXPECT_EQ(budget.memory_for_patches(), kRing);
  }
  EXPECT_GT(for_steps, kRing);
  EXPECT_EQ(budget.memory_for_steps(), for_steps);
  EXPECT_EQ(budget.memory_for_patches(), kMemory);
}

}  // namespace
}  // namespace tidemark::fleet_test
