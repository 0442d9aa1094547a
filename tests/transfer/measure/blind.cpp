// Measures the ways to bring a cold follower over a run of steps: blind steps, an ordinary delta, a blind
// delta, and blind deltas over equal spans. It uses stores in DIRECTORY, which it removes afterwards.
#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>

#include "support/kept_changes.h"
#include "support/measuring.h"
#include "support/sim_environment.h"
#include "transfer/base_range.h"
#include "transfer/leaf_patches.h"
#include "transfer/rebuilder.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

struct Options {
  Path directory;
  std::string workload = "freight";
  workload::Parameters parameters;
  uint64_t ageing = 0;
  uint64_t steps = 2560;
  uint64_t step_commits = 1800;
  std::vector<uint64_t> spans{64, 512};
  std::vector<uint64_t> fleets;
  size_t follower_cache_mb = 160;
  Path raw_chunks;
};

constexpr size_t kStepsPerRun = 40;
constexpr size_t kBlockBytes = 32 << 10;

double processor_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
double megabytes(uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

auto timed(double& total, const auto& work) {
  const double start = processor_seconds();
  auto result = work();
  total += processor_seconds() - start;
  return result;
}

struct Made {
  std::vector<std::string> chunks;  // packed
  uint64_t bytes = 0;
  uint64_t pages = 0;
  uint64_t patched = 0;
  double encode = 0;
  double pack = 0;
};

class Run {
 public:
  explicit Run(const Options& options)
      : options_(options), workload_(workload::make(options.workload, options.parameters)) {
    system_environment().disk.make_directory(options_.directory / "primary");
    create_store(system_environment(), options_.directory / "primary", {}, {.version = 1});
    primary_ = open("primary", size_t{4} << 30);
  }

  void measure() {
    while (workload_->load(batch_)) queue_batch();
    commit(options_.ageing);
    primary_->checkpoint();
    for (const char* name : {"ordinary", "blind"})
      std::filesystem::copy(options_.directory / "primary", options_.directory / name);
    const BaseRange base{primary_->current()->version(), primary_->current()->version()};
    make_steps(base);
    follow("ordinary", make(base, false));
    follow("blind", make(base, true));
    for (const uint64_t followers : options_.fleets) serve_a_fleet(followers);
  }

 private:
  std::unique_ptr<Store> open(const char* name, size_t cache_bytes) const {
    return std::make_unique<Store>(system_environment(), options_.directory / name,
                                   StoreOptions{.cache_bytes = cache_bytes});
  }

  void queue_batch() {
    group_.push_back(commit_of(batch_));
    if (group_.size() == 2000) commit(0);
  }

  SnapshotPtr commit(uint64_t more) {
    for (; more > 0; --more) {
      workload_->step(batch_);
      queue_batch();
    }
    primary_->commit(std::exchange(group_, {}));
    SnapshotPtr newest = primary_->sync();
    while (primary_->upkeep().maintain()) {
    }
    return newest;
  }

  void make_steps(BaseRange first) {
    uint64_t step_bytes = 0;
    uint64_t patch_bytes = 0;
    double merging = 0;
    std::vector<std::pair<BaseRange, uint64_t>> spans(options_.spans.size(), {first, 0});
    for (uint64_t step = 1; step <= options_.steps; ++step) {
      const SnapshotPtr base = primary_->current();
      const SnapshotPtr target = commit(options_.step_commits);
      static_cast<void>(target->root_hash());
      for (const Chunk& chunk : kept_.add_step(base, target)) {
        step_bytes += pack(chunk.raw).size();
        patch_bytes += pack_leaf_patches(chunk.leaf_patches, chunk.raw).size();
      }
      versions_.push_back(base->version());
      if (step % kStepsPerRun == 0) timed(merging, [&] { return kept_.merge(kBlockBytes), true; });
      for (size_t i = 0; i < spans.size(); ++i) {
        if (step % options_.spans[i] == 0 || step == options_.steps)
          spans[i].second +=
              make(std::exchange(spans[i].first, {target->version(), target->version()}), true).bytes;
      }
    }
    uint64_t kept_bytes = 0;
    for (const auto& file : kept_.files) {
      for (const std::string& block : *file) kept_bytes += block.size();
    }
    fmt::print("steps {:.2f} MB, blind steps {:.2f} MB; kept {:.2f} MB in {:.2f} s\n", megabytes(step_bytes),
               megabytes(step_bytes + patch_bytes), megabytes(kept_bytes), merging);
    for (size_t i = 0; i < spans.size(); ++i)
      fmt::print("spans of {} steps: {:.2f} MB\n", options_.spans[i], megabytes(spans[i].second));
  }

  // Each follower is at the start of a random step, and none in the last tenth.
  void serve_a_fleet(uint64_t followers) const {
    SeededRandom random(followers);
    const Version head = primary_->current()->version();
    std::vector<std::pair<BaseRange, uint64_t>> stored;
    double seconds = 0;
    uint64_t bytes = 0;
    uint64_t exact_bytes = 0;
    for (uint64_t left = followers; left > 0; --left) {
      const Version base = versions_.at(random.below(versions_.size() * 9 / 10));
      auto found = std::ranges::find_if(stored, [&](const auto& each) { return each.first.contains(base); });
      if (found == stored.end()) {
        const bool alone = std::ranges::none_of(
            stored, [&](const auto& each) { return are_about_as_old(each.first.first, base, head); });
        BaseRange bases = alone ? BaseRange{base, base} : grid_cell_of(base, head);
        bases.first =
            *std::prev(std::ranges::upper_bound(versions_, std::max(bases.first, versions_.front())));
        const Made made = make(bases, true);
        seconds += made.encode + made.pack;
        found = stored.emplace(found, bases, made.bytes);
      }
      bytes += found->second;
      exact_bytes += make({base, base}, true).bytes;
    }
    fmt::print("{} followers: {} blind deltas in {:.2f} s, with {:.3f} times the bytes of exact ones\n",
               followers, stored.size(), seconds, megabytes(bytes) / megabytes(exact_bytes));
  }

  [[nodiscard]] Made make(BaseRange bases, bool blind) const {
    Made made;
    Encoder encoder = blind ? kept_.blind_delta(primary_->current(), bases)
                            : Encoder(primary_->current(), Floors(bases.first));
    while (!encoder.done()) {
      const Chunk chunk = timed(made.encode, [&] { return encoder.next(); });
      made.bytes += made.chunks
                        .emplace_back(timed(
                            made.pack, [&] { return pack(chunk.raw, Effort::kNormal, Packing::kColumns); }))
                        .size();
      made.pages += chunk.pages;
      made.patched += chunk.patched;
    }
    return made;
  }

  void follow(const char* name, const Made& made) const {
    evict(options_.directory / name);
    const auto follower = open(name, options_.follower_cache_mb << 20);
    const StoreStats before = follower->stats();
    double unpacking = 0;
    double building = 0;
    std::ofstream raw_chunks(made.patched > 0 ? options_.raw_chunks : Path());
    Rebuilder rebuilder(follower->stager().stage());
    rebuilder.trust_patches();
    for (const std::string& chunk : made.chunks) {
      const std::string raw = timed(unpacking, [&] { return unpack(chunk); });
      raw_chunks << bytes_of(raw.size()) << raw;
      timed(building, [&] { return rebuilder.apply(raw), true; });
    }
    const SnapshotPtr target = primary_->current();
    TIDEMARK_CHECK(hash_of(rebuilder.root()) == target->root_hash());
    timed(building, [&] { return follower->stager().finish({rebuilder.root(), target->label()}); });
    const StoreStats after = follower->stats();
    fmt::print(
        "{} delta: {:.2f} MB, {} pages, {} patched; encode {:.2f} pack {:.2f} unpack {:.2f} build {:.2f} s; ",
        name, megabytes(made.bytes), made.pages, made.patched, made.encode, made.pack, unpacking, building);
    fmt::print("read {} pages, grew by {:.1f} MB\n", after.pages_read - before.pages_read,
               megabytes(after.used_bytes) - megabytes(before.used_bytes));
    TIDEMARK_CHECK(follower->verify().problems.empty());
  }

  const Options& options_;
  std::unique_ptr<workload::Workload> workload_;
  std::unique_ptr<Store> primary_;
  workload::Batch batch_;
  std::vector<Commit> group_;
  KeptChanges kept_;
  std::vector<Version> versions_;  // at which the steps begin
};

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  tidemark::Options options;
  CLI::App app("Measures blind deltas against blind steps and an ordinary delta");
  app.add_option("DIRECTORY", options.directory)->required()->check(CLI::NonexistentPath);
  app.add_option("--workload", options.workload);
  app.add_option("--size-mb", options.parameters.size_mb);
  app.add_option("--seed", options.parameters.seed);
  app.add_option("--ageing", options.ageing, "Commits before the follower leaves");
  app.add_option("--steps", options.steps);
  app.add_option("--step-commits", options.step_commits);
  app.add_option("--spans", options.spans, "Also size the blind deltas over spans of that many steps");
  app.add_option("--fleets", options.fleets, "Also serve that many followers on scattered bases");
  app.add_option("--follower-cache-mb", options.follower_cache_mb);
  app.add_option("--raw-chunks", options.raw_chunks, "A file for the blind delta, to try other packings on");
  CLI11_PARSE(app, argc, argv);
  tidemark::Run(options).measure();
  std::filesystem::remove_all(options.directory);
}
