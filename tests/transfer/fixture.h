// Stores with tiny pages, and random histories that exercise every way in which a tree changes shape.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "store/model.h"
#include "support/sim_environment.h"
#include "transfer/encoder.h"
#include "transfer/rebuilder.h"

namespace tidemark {

constexpr Geometry kTinyPages{512};

using Body = std::vector<std::string>;  // raw chunks

// How many random histories a test tries. TIDEMARK_HISTORIES makes a longer run.
uint64_t histories();

// Passes every chunk through pack and unpack.
Body drain(Encoder encoder);
size_t packed_size(const Body& body);
// Alternates between none and some real ones, so that every test rebuilds in both ways.
SpareThreads next_threads();
Ref rebuild(Draft& draft, const Body& body);

class TestStore {
 public:
  explicit TestStore(Geometry geometry = kTinyPages, StoreOptions options = {});
  Store* operator->() { return store_.get(); }

  SnapshotPtr commit(const Commit& commit);
  // Whether the body gives the target's root here. Leaves no trace.
  bool rebuilds(const Body& body, const Snapshot& target);
  void step_to(const Body& body, const Snapshot& target);
  void stage_to(const Body& body, const Snapshot& target);
  void finish_staging(const Ref& root, const Snapshot& target);
  void expect_equal(const Snapshot& target);

  void crash_and_reopen();
  // Spoils every stored copy of a page, and empties the cache.
  void rot(const Ref& ref);
  SimDisk& disk() { return world_.disk; }
  void pass_time(Duration time) { world_.clock.advance(time); }

 private:
  void open();

  SimEnvironment world_;
  StoreOptions options_;
  std::unique_ptr<Store> store_;
};

class History {
 public:
  explicit History(uint64_t seed);
  // Makes about this many commits.
  SnapshotPtr advance(unsigned commits);
  uint64_t below(uint64_t limit) { return random_() % limit; }
  ChunkLimits small_chunks() { return {1 + below(3000), 1 + below(40)}; }

  TestStore primary;
  size_t longest_value = SIZE_MAX;

 private:
  std::string key(uint64_t id) const;
  std::string fresh_value();
  std::string edited(std::string value);
  void add_operation(Commit& commit, unsigned erase_percent);

  std::mt19937_64 random_;
  uint64_t keys_;
  unsigned key_style_;
};

}  // namespace tidemark
