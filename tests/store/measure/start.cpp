// Measures how long a store takes to open after a crash, with its files in the system's cache and without.
// It makes the crashed store in DIRECTORY unless one is there, and leaves it for the next run.
#include <CLI/CLI.hpp>

#include "store/store.h"
#include "support/measuring.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

// A primary's batches are about this size at freight's full rate, and while it is being loaded.
constexpr size_t kSteadyBatch = 4;
constexpr size_t kLoadBatch = 16;

struct Options {
  Path directory;
  std::string workload = "freight";
  workload::Parameters parameters{.size_mb = 1000};
  uint64_t saved_commits = 1'000'000;
  uint64_t logged_commits = 300'000;
};

void make_crashed_store(const Options& options) {
  create_store(system_environment(), options.directory, {}, {.version = 1});
  Store store(system_environment(), options.directory, {});
  const auto workload = workload::make(options.workload, options.parameters);
  workload::Batch batch;
  std::vector<Commit> group;
  uint64_t commits = 0;
  const auto queue = [&](size_t group_size) {
    group.emplace_back(commit_of(batch)).set_id(std::to_string(++commits));
    group.back().set_since(store.current()->version());
    if (group.size() >= group_size) store.commit(std::exchange(group, {}));
    if (store.upkeep().needs_checkpoint_first() && group_size != kSteadyBatch) store.checkpoint();
  };
  const auto run = [&](uint64_t steps, size_t group_size) {
    for (uint64_t step = 0; step < steps; ++step) {
      workload->step(batch);
      queue(group_size);
    }
  };
  while (workload->load(batch)) queue(kLoadBatch);
  run(options.saved_commits, kLoadBatch);
  store.checkpoint();
  run(options.logged_commits, kSteadyBatch);
  store.sync();
}

void time_start(Bytes name, const Path& directory) {
  const Environment environment = system_environment();
  const Instant start = environment.clock.now();
  const Store store(environment, directory, {});
  const std::chrono::duration<double> took = environment.clock.now() - start;
  const StoreStats stats = store.stats();
  fmt::print("{} {:.2f} s: {} commits, {} MB of log, {} pages read\n", name, took.count(),
             store.current()->version() - stats.saved_version, stats.log_bytes / 1'000'000, stats.pages_read);
}

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) try {
  using namespace tidemark;
  Options options;
  CLI::App app("Times a store's start after a crash.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory)->required();
  app.add_option("--workload", options.workload);
  app.add_option("--size-mb", options.parameters.size_mb);
  app.add_option("--saved-commits", options.saved_commits, "Between the load and the last checkpoint");
  app.add_option("--logged-commits", options.logged_commits, "After the last checkpoint");
  CLI11_PARSE(app, argc, argv);

  if (!store_exists(system_environment().disk, options.directory)) make_crashed_store(options);
  evict(options.directory);
  time_start("cold", options.directory);
  time_start("warm", options.directory);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
