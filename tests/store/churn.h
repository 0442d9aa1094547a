// A store whose keys are changed at random, with a model of it.
#pragma once

#include "store/spoil.h"
#include "store/store_fixture.h"

namespace tidemark {

class ChurnedStore : public TestStore {
 public:
  ChurnedStore(uint64_t seed, int keys) : TestStore(seed), keys_(keys) {
    world.disk.keep_all_in_memory();
    Commit all;
    for (int i = 0; i < keys; ++i) all.put(key(i), model[key(i)] = world.random.bytes(kValueBytes));
    commit(all);
    (*this)->checkpoint();
  }

  // A small change, which is stored as a patch.
  void touch(int number) {
    std::string& value = model.at(key(number));
    value[world.random.below(value.size())] = static_cast<char>(world.random.bits());
    commit(put(key(number), value));
  }
  // Changes keys, the low ones more often, and checkpoints. The cleaner does not run.
  void churn(int changes) {
    Commit some;
    for (int i = 0; i < changes; ++i) {
      const std::string chosen = key(static_cast<int>(world.random.below(1 + world.random.below(keys_))));
      some.put(chosen, model[chosen] = world.random.bytes(kValueBytes));
    }
    commit(some);
    (*this)->checkpoint();
  }
  void expect_whole() {
    EXPECT_TRUE(contents(*(*this)->current()) == model);
    expect_sound();
  }

  Model model;

 private:
  static constexpr size_t kValueBytes = 40;

  int keys_;
};

inline uint64_t data_bytes(TestStore& store) { return store.world.disk.bytes_in_use("/db/data"); }

// Lets an idle store do all that it wants to, which must come to an end.
inline void run_until_quiet(TestStore& store, const std::function<void()>& after_each_step = [] {}) {
  for (int quiet = 0, steps = 0; quiet < 20 && !testing::Test::HasFatalFailure(); ++steps) {
    ASSERT_LT(steps, 100'000) << "it never comes to rest";
    const bool busy = store->upkeep().maintain();
    if (!busy) store.world.clock.advance(store.options.checkpoint_interval);
    quiet = busy ? 0 : quiet + 1;
    after_each_step();
  }
}

}  // namespace tidemark
