// A long transfer from a source whose disk can spare neither its bytes nor its version's old pages.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

// The snapshot takes the link 450 s. Whole values change twice as fast as it carries them, and a version
// lasts for about 4,000 edits, which take 90 kB.
class Outlasting : public Fleet {
 protected:
  void expect_a_snapshot_with(uint64_t room_for_edits) {
    stop(first);
    first.options.fleet.memory_bytes = 16 * room_for_edits;
    first.options.fleet.spool_budget_bytes = 100'000;
    first.options.store.checkpoint_interval = 1s;
    start_primary(first);
    while (values_.size() < 20'000) put_a_hundred(true);
    run_for(5s);
    first.disk.set_capacity(3 * first.disk.bytes_in_use());
    Host& ship = add("ship");
    network.set_conditions("ship", {.bytes_per_second = 10'000, .delay = 50ms});
    start(ship);
    for (int second = 0; second < 700 && ship.version() == 0; ++second, run_for(1s)) put_a_hundred(false);
    ASSERT_NE(ship.version(), 0);
    EXPECT_GT(first.status().bodies_encoded, 5) << "or no version had to go";
    expect_all_exact();
  }

 private:
  void put_a_hundred(bool are_new) {
    Commit commit;
    for (int i = 0; i < 100; ++i) {
      const size_t record = are_new ? values_.size() : world.random.below(values_.size());
      if (are_new) values_.push_back(world.random.bytes(200));
      commit.put(TestStore::key(static_cast<int>(record)),
                 values_[record].replace(0, 2, world.random.bytes(2)));
    }
    const auto results =
        world.await<std::vector<CommitResult>>([&](auto done) { first.node->commit({commit}, done); });
    EXPECT_FALSE(results[0].error);
  }

  std::vector<std::string> values_;
};

TEST_F(Outlasting, EditsThatFillTheirRoomDoNotKeepTheNextOnesOut) { expect_a_snapshot_with(75'000); }

}  // namespace
}  // namespace tidemark::fleet_test
