#include "workload/workload.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/hash.h"
#include "workload/voyages.h"

namespace tidemark::workload {
namespace {

std::string trace_hash(std::string_view name, Parameters parameters, int steps) {
  const auto workload = make(name, parameters);
  Batch batch;
  std::string trace;
  while (workload->load(batch)) batch.append_request(trace);
  for (int step = 0; step < steps; ++step) {
    workload->step(batch);
    batch.append_request(trace);
  }
  return to_hex(bytes_of(sha256({trace})));
}

// Other systems were measured on this trace, so figures compare only while it stays the same.
TEST(Workload, FreightIsTheReferenceTrace) {
  EXPECT_EQ(trace_hash("freight", {.seed = 7, .size_mb = 2}, 20'000),
            "1516f893501d8b2b8ed4608faaaf28326893d6024709b8fed9329d1d1bc4495d");
}

TEST(Workload, ManifestsIsTheReferenceTrace) {
  EXPECT_EQ(trace_hash("manifests", {.seed = 7, .size_mb = 2}, 20'000),
            "9b67e22f49edef854a5dd3d8e324cf729ddbad044160d221cbe6a3f9b5fc7ef3");
}

TEST(Workload, EveryShapeDependsOnItsSeedAlone) {
  for (const std::string_view name : names()) {
    const std::string first = trace_hash(name, {.seed = 1, .size_mb = 1}, 100);
    EXPECT_EQ(first, trace_hash(name, {.seed = 1, .size_mb = 1}, 100)) << name;
    EXPECT_NE(first, trace_hash(name, {.seed = 2, .size_mb = 1}, 100)) << name;
  }
}

TEST(Workload, EveryShapeLoadsAboutTheSizeAskedFor) {
  for (const std::string_view name : names()) {
    const auto workload = make(name, {.seed = 1, .size_mb = 5});
    double bytes = 0;
    for (Batch batch; workload->load(batch);) bytes += static_cast<double>(batch.payload().size());
    EXPECT_NEAR(bytes, 5e6, 1e6) << name;
  }
}

TEST(Workload, DispatchMovesIndexEntriesAndSometimesEditsHundredsOfOrders) {
  const auto workload = make("dispatch", {.seed = 1, .size_mb = 2});
  std::set<std::string> keys;
  Batch batch;
  const auto apply = [&] {
    for (size_t index = 0; index < batch.size(); ++index) {
      const Change change = batch[index];
      if (change.action == Action::kPut) keys.emplace(change.key);
      if (change.action == Action::kDelete) {
        ASSERT_EQ(keys.erase(std::string(change.key)), 1U) << change.key;
      }
    }
  };
  while (workload->load(batch)) apply();
  size_t largest = 0;
  for (int step = 0; step < 20'000; ++step) {
    workload->step(batch);
    apply();
    largest = std::max(largest, batch.size());
  }
  const auto count = [&](Bytes prefix) {
    return std::ranges::count_if(keys, [&](const std::string& key) { return key.starts_with(prefix); });
  };
  EXPECT_EQ(count("by-"), 3 * count("order/"));
  EXPECT_EQ(largest, 300U * 7);
}

TEST(Workload, TheBusiestVoyageTakesThreeTimesTheMeansCommits) {
  const auto workload = make("voyages", {.seed = 1, .size_mb = 20});
  std::map<std::string, double> commits;
  Batch batch;
  for (unsigned step = 0; step < 1000 * kVoyages; ++step) {
    workload->step(batch);
    const std::string prefix(batch[0].key.substr(0, kPortsPrefix.size()));
    for (size_t index = 0; index < batch.size(); ++index) ASSERT_TRUE(batch[index].key.starts_with(prefix));
    ++commits[prefix];
  }
  EXPECT_EQ(commits.size(), kVoyages + 1);
  EXPECT_NEAR(commits[voyage_prefix(0)], 3000, 150);
}

TEST(Workload, AnUnknownNameIsRefused) { EXPECT_THROW(make("fright", {}), Error); }

}  // namespace
}  // namespace tidemark::workload
