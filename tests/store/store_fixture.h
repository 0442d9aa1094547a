// A store on a simulated disk beside an in-memory map, with random commits for both.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "store/store.h"
#include "support/sim_environment.h"

namespace tidemark {

using Model = std::map<std::string, std::string>;

inline Model contents(const Snapshot& snapshot, const KeyRange& range = {}) {
  Model found;
  snapshot.scan(range, Direction::kForward,
                [&](Bytes key, Bytes value) { return found.emplace(key, value).second; });
  return found;
}

inline Commit put(Bytes key, Bytes value) {
  Commit commit;
  commit.put(key, value);
  return commit;
}

template <class Call>
std::optional<Code> code_thrown_by(const Call& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

// Keys that share prefixes of many lengths, and values on both sides of the size for pages of their own.
class RandomCommits {
 public:
  RandomCommits(uint64_t seed, Geometry geometry)
      : random_(seed),
        geometry_(geometry),
        keys_(random_.skewed(20, 20'000)),
        padding_(random_.skewed(0, geometry.max_key() - 8)) {}

  std::string key() { return key(random_.chance(0.3) ? ++ascending_ % keys_ : random_.below(keys_)); }

  Commit next(Model& model) {
    Commit commit;
    if (random_.chance(0.01)) erase_share_ = random_.chance(0.3) ? 0.9 : 0.2;
    for (uint64_t left = random_.skewed(1, 30); left > 0; --left) {
      if (random_.chance(0.003)) {
        const uint64_t first = random_.below(keys_);
        const KeyRange range{random_.chance(0.05) ? "" : key(first),
                             random_.chance(0.05) ? "" : key(first + random_.skewed(0, keys_))};
        commit.erase_range(range.low, range.high);
        std::erase_if(model, [&](const auto& entry) { return range.contains(entry.first); });
      } else if (random_.chance(erase_share_)) {
        const auto near = model.lower_bound(key());
        const std::string victim = near == model.end() ? key() : near->first;
        commit.erase(victim);
        model.erase(victim);
      } else {
        const std::string chosen = key();
        const size_t limit = random_.chance(0.02) ? 30 * geometry_.page_size : geometry_.page_size / 6;
        commit.put(chosen, model[chosen] = random_.bytes(random_.skewed(0, limit)));
      }
    }
    return commit;
  }

 private:
  [[nodiscard]] std::string key(uint64_t number) const {
    return fmt::format("{:03}{}{:02}", number / 100,
                       std::string(number / 100 % 3 == 0 ? padding_ : 0, '\xfe'), number % 100);
  }

  SeededRandom random_;
  Geometry geometry_;
  uint64_t keys_;
  size_t padding_;
  uint64_t ascending_ = 0;
  double erase_share_ = 0.2;
};

class TestStore {
 public:
  explicit TestStore(uint64_t seed = 1, Geometry geometry = {512}) : world(seed) {
    options.cache_bytes = size_t{200} * geometry.page_size;
    options.log_segment_bytes = 32 << 10;
    options.pages_per_checkpoint_step = 16;
    Store::create(world, "/db", geometry, {.version = 1});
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
  Store* operator->() { return store_.get(); }

  SimEnvironment world;
  StoreOptions options;

 private:
  std::unique_ptr<Store> store_;
};

}  // namespace tidemark
