// A store on a simulated disk.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/model.h"
#include "store/store.h"
#include "support/code_thrown_by.h"
#include "support/sim_environment.h"

namespace tidemark {

class TestStore {
 public:
  explicit TestStore(uint64_t seed = 1, Geometry geometry = {512}) : world(seed) {
    options.cache_bytes = size_t{200} * geometry.page_size;
    options.log_segment_bytes = 32 << 10;
    options.pages_per_checkpoint_step = 16;
    create_store(world, "/db", geometry, {.version = 1});
    open();
  }

  void open() {
    store_.reset();
    store_ = std::make_unique<Store>(world, "/db", options);
  }
  void crash() {
    world.disk.crash();
    open();
  }
  CommitResult commit(const Commit& commit) {
    CommitResult result = store_->commit({&commit, 1})[0];
    store_->sync();
    return result;
  }
  void fill(int keys, const std::string& value) {
    Commit all;
    for (int i = 0; i < keys; ++i) all.put(key(i), value);
    commit(all);
  }
  static std::string key(int number) { return fmt::format("key{:06}", number); }
  void expect_sound() { EXPECT_THAT(store_->verify().problems, testing::IsEmpty()); }
  std::unique_ptr<Store> release() { return std::move(store_); }
  Store* operator->() { return store_.get(); }

  SimEnvironment world;
  StoreOptions options;

 private:
  std::unique_ptr<Store> store_;
};

}  // namespace tidemark
