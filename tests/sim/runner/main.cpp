// Runs a range of seeds on several cores. Workers are processes, so that an abort or a hang costs one seed.
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>

#include "io/environment.h"
#include "sim/seeds.h"

namespace tidemark::sim {
namespace {

constexpr size_t kMaxJobs = 256;
constexpr unsigned kHangSeconds = 120;
const std::map<std::string, Tally (*)(uint64_t)> kKinds{
    {"cluster", run_cluster_seed}, {"group", run_group_seed},   {"ships", run_ships_seed},
    {"returns", run_returns_seed}, {"slices", run_slices_seed}, {"starts", run_starts_seed},
    {"store", run_store_seed}};

struct Options {
  std::string kind = "cluster";
  uint64_t first = 0;
  uint64_t count = 1;
  unsigned jobs = 1;
  uint64_t max_failures = 20;
  bool trace = false;
};

// In memory that the workers share.
struct Board {
  struct Counter {
    std::array<char, 64> name{};
    uint64_t value = 0;
  };
  struct Worker {
    uint64_t seed = 0;
    std::array<Counter, 128> counters;

    void add(const std::string& name, uint64_t value) {
      auto* counter = std::ranges::find_if(
          counters, [&](const Counter& each) { return each.name[0] == 0 || name == each.name.data(); });
      TIDEMARK_CHECK(counter != counters.end());
      name.copy(counter->name.data(), counter->name.size() - 1);
      counter->value += value;
    }
  };

  void report(uint64_t seed, std::string_view failure) {
    ++failures;
    fmt::print("seed {}: {}\n", seed, failure);
    std::fflush(stdout);
  }

  std::atomic<uint64_t> taken = 0;
  std::atomic<uint64_t> failures = 0;
  std::array<Worker, kMaxJobs> workers;
};

void work(const Options& options, Board& board, Board::Worker& worker) {
  while (board.failures < options.max_failures) {
    const uint64_t index = board.taken++;
    if (index >= options.count) return;
    worker.seed = options.first + index;
    ::alarm(kHangSeconds);
    try {
      const Tally tally = kKinds.at(options.kind)(worker.seed);
      for (const auto& [name, value] : tally) worker.add(name, value);
    } catch (const std::exception& failure) {
      board.report(worker.seed, failure.what());
    }
  }
}

void supervise(const Options& options, Board& board) {
  std::map<pid_t, Board::Worker*> running;
  const auto start = [&](Board::Worker& worker) {
    const pid_t child = ::fork();
    TIDEMARK_CHECK(child >= 0);
    if (child == 0) {
      work(options, board, worker);
      std::exit(0);
    }
    running[child] = &worker;
  };
  for (unsigned job = 0; job < options.jobs; ++job) start(board.workers[job]);
  while (!running.empty()) {
    int status = 0;
    Board::Worker& worker = *running.extract(::wait(&status)).mapped();
    if (status == 0) continue;
    board.report(worker.seed, WIFSIGNALED(status) ? ::strsignal(WTERMSIG(status)) : "a sanitizer stopped it");
    if (board.taken < options.count) start(worker);
  }
}

int run(const Options& options) {
  spdlog::set_level(options.trace ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_pattern("%v");
  void* shared = ::mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TIDEMARK_CHECK(shared != MAP_FAILED);
  Board& board = *new (shared) Board;
  const Instant began = std::chrono::steady_clock::now();
  // One seed runs in this process, for debuggers.
  options.count == 1 ? work(options, board, board.workers[0]) : supervise(options, board);

  Tally total;
  for (const Board::Worker& worker : board.workers) {
    for (const Board::Counter& counter : worker.counters) {
      if (counter.value != 0) total[counter.name.data()] += counter.value;
    }
  }
  for (const auto& [name, value] : total) fmt::print("{:>14} {}\n", value, name);
  fmt::print("{} {} seeds from {}: {} failed, in {:.1f} s\n", std::min(board.taken.load(), options.count),
             options.kind, options.first, board.failures.load(),
             std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  return board.failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tidemark::sim

int main(int argc, char** argv) {
  tidemark::sim::Options options;
  CLI::App app("Runs Tidemark under simulated faults, one run for each seed.");
  app.add_option("kind", options.kind, "What to simulate")->check(CLI::IsMember(tidemark::sim::kKinds));
  app.add_option("--seed", options.first, "The first seed");
  app.add_option("--count", options.count, "How many seeds");
  app.add_option("--jobs", options.jobs, "How many at once")
      ->check(CLI::Range(size_t{1}, tidemark::sim::kMaxJobs));
  app.add_option("--max-failures", options.max_failures, "Stop after this many");
  app.add_flag("--trace", options.trace, "Print each fault, each version shown and the nodes' logs");
  CLI11_PARSE(app, argc, argv);
  return tidemark::sim::run(options);
}
