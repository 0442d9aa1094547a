// Measures the bytes, and the CPU time of each stage, of a snapshot, a catch-up and live steps.
// It runs on one thread, between two stores in DIRECTORY, which it removes afterwards.
#include <CLI/CLI.hpp>
#include <ctime>

#include "support/measuring.h"
#include "transfer/changed_values.h"
#include "transfer/delta_size.h"
#include "transfer/encoder.h"
#include "transfer/rebuilder.h"
#include "workload/yardstick.h"

namespace tidemark {
namespace {

struct Options {
  Path directory;
  std::string workload = "freight";
  workload::Parameters parameters;
  Geometry geometry;
  ChunkLimits limits;
  Effort effort = Effort::kNormal;
  Packing packing = Packing::kColumns;
  double shifts = 1;
  std::vector<unsigned> step_ms{50, 1000};
  std::vector<unsigned> composed{1};
  unsigned live_seconds = 10;
  bool values_from_base = true;
  bool stored_leaves = false;
  bool cold = false;
  bool other_ways = false;
};

double seconds_on(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

struct Cost {
  uint64_t pages = 0;
  uint64_t raw_bytes = 0;
  uint64_t packed_bytes = 0;
  double encode = 0;
  double pack = 0;
  double unpack = 0;
  double rebuild = 0;
  double hash = 0;  // but for staged pages, which are hashed as they are built
};

class Run {
 public:
  explicit Run(const Options& options)
      : options_(options),
        workload_(workload::make(options.workload, options.parameters)),
        primary_(open("primary")),
        follower_(open("follower")) {}

  void measure() {
    while (workload_->load(batch_)) queue_batch();
    stage("snapshot", 0);
    const Version base = follower_->current()->version();
    run_commits(static_cast<double>(workload_->shift_commits()) * options_.shifts);
    if (options_.cold) {
      commit_group();
      chill(primary_, "primary");
      chill(follower_, "follower");
    }
    if (options_.other_ways) compare_ways(commit_group(), follower_->current());
    stage("catch-up", base);
    packing_ = Packing::kTables;
    for (const unsigned step_ms : options_.step_ms) {
      for (const unsigned composed : options_.composed) follow(step_ms, composed);
    }
  }

 private:
  template <class Work>
  std::invoke_result_t<Work> timed(double& total, const Work& work) const {
    const clockid_t clock = options_.cold ? CLOCK_MONOTONIC : CLOCK_PROCESS_CPUTIME_ID;
    const double start = seconds_on(clock);
    auto result = work();
    total += seconds_on(clock) - start;
    return result;
  }

  // Opens the store again, with its pages in neither its own cache nor the system's.
  void chill(std::unique_ptr<Store>& store, const char* name) const {
    store->checkpoint();
    store.reset();
    evict(options_.directory / name);
    store = std::make_unique<Store>(system_environment(), options_.directory / name, StoreOptions{});
  }

  std::unique_ptr<Store> open(const char* name) const {
    const Environment environment = system_environment();
    environment.disk.make_directory(options_.directory / name);
    create_store(environment, options_.directory / name, options_.geometry, {.version = 1});
    return std::make_unique<Store>(environment, options_.directory / name, StoreOptions{});
  }

  void queue_batch() {
    group_.push_back(commit_of(batch_));
    yardstick_.add(batch_);
    group_bytes_ += batch_.payload().size();
    if (group_bytes_ > 2'000'000) commit_group();
  }

  SnapshotPtr commit_group() {
    primary_->commit(group_);
    group_.clear();
    group_bytes_ = 0;
    SnapshotPtr newest = primary_->sync();
    while (primary_->upkeep().maintain()) {
    }
    return newest;
  }

  void run_commits(double count) {
    for (owed_commits_ += count; owed_commits_ >= 1; --owed_commits_) {
      workload_->step(batch_);
      queue_batch();
    }
  }

  std::string next_chunk(Encoder& encoder, Cost& cost) const {
    const Chunk chunk = timed(cost.encode, [&] { return encoder.next(); });
    const std::string packed = timed(cost.pack, [&] { return pack(chunk.raw, options_.effort, packing_); });
    cost.pages += chunk.pages;
    cost.raw_bytes += chunk.raw.size();
    cost.packed_bytes += packed.size();
    return timed(cost.unpack, [&] { return unpack(packed); });
  }

  Target checked(const Ref& root, const Snapshot& target, Cost& cost) const {
    TIDEMARK_CHECK(timed(cost.hash, [&] { return hash_of(root); }) == target.root_hash());
    return {root, target.label()};
  }

  void compare_ways(const SnapshotPtr& newest, const SnapshotPtr& held) const {
    static_cast<void>(newest->root_hash());
    const TargetTree target = TargetTree::of(newest);
    const TargetTree base = TargetTree::of(held);
    const auto megabytes = [&](Encoder encoder, Lender lender) {
      Cost cost;
      for (encoder.borrow_from(std::move(lender)); !encoder.done();) next_chunk(encoder, cost);
      return fmt::format("{:8.3f} MB; encode {:.3f} s", static_cast<double>(cost.packed_bytes) / 1e6,
                         cost.encode);
    };
    double sampling = 0;
    const DeltaSize guess = timed(sampling, [&] { return estimate_delta(target, base.version); });
    fmt::print("estimated      {:8.3f} MB; {:.3f} s\n", static_cast<double>(guess.bytes) / 1e6, sampling);
    fmt::print("exact base     {}\n",
               megabytes(Encoder(target, base, options_.limits), lender_by_base(target, base)));

    const ChangedValues changed = ChangedValues::find(target, Floors(base.version));
    if (changed.count == 0) return;
    const std::string ranges = changed.own_keys + changed.gaps;
    const auto prints = std::make_shared<ValuePrints>(kFinestGrain);
    size_t answered = 0;
    double printing = 0;
    for (ValuePrinter printer(base, ranges, changed.worth_reading(), kFinestGrain); !printer.done();) {
      const std::string part = timed(printing, [&] { return printer.next(SIZE_MAX); });
      prints->add(part);
      answered += part.size();
    }
    fmt::print("by prints      {}; asked in {} bytes, answered in {} and {:.3f} s\n",
               megabytes(Encoder(target, Floors(base.version), options_.limits), lender_by_prints(prints)),
               ranges.size(), answered, printing);
  }

  void stage(Bytes name, Version floor) {
    const SnapshotPtr target = commit_group();
    static_cast<void>(target->root_hash());
    Cost cost;
    Rebuilder rebuilder(follower_->stager().stage());
    Encoder encoder(target, Floors(floor), options_.limits);
    for (encoder.send_stored_leaves(options_.stored_leaves); !encoder.done();) {
      const std::string raw = next_chunk(encoder, cost);
      timed(cost.rebuild, [&] { return rebuilder.apply(raw), true; });
    }
    follower_->stager().finish(checked(rebuilder.root(), *target, cost));
    report(name, cost, 1e6, "MB", 1, "s");
  }

  void make_step(unsigned step_ms, std::vector<std::string>& chunks, Cost& cost) {
    const SnapshotPtr base = primary_->current();
    run_commits(workload_->full_rate() * step_ms / 1000);
    const SnapshotPtr target = commit_group();
    static_cast<void>(target->root_hash());
    Encoder encoder = options_.values_from_base ? Encoder(target, base, options_.limits)
                                                : Encoder(target, Floors(base->version()), options_.limits);
    if (options_.values_from_base)
      encoder.borrow_from(lender_by_base(TargetTree::of(target), TargetTree::of(base)));
    while (!encoder.done()) chunks.push_back(next_chunk(encoder, cost));
  }

  void follow(unsigned step_ms, unsigned composed) {
    Cost cost;
    unsigned ms = 0;
    for (; ms < options_.live_seconds * 1000; ms += step_ms * composed) {
      std::vector<std::string> chunks;
      for (unsigned step = 0; step < composed; ++step) make_step(step_ms, chunks, cost);
      const auto build = [&](Draft& draft) {
        auto rebuilder = std::make_unique<Rebuilder>(draft);
        for (const std::string& raw : chunks) {
          if (rebuilder->done()) rebuilder = std::make_unique<Rebuilder>(draft, rebuilder->root());
          rebuilder->apply(raw);
        }
        return checked(rebuilder->root(), *primary_->current(), cost);
      };
      timed(cost.rebuild, [&] { return follower_->steps().apply("step", build), true; });
      follower_->sync();
      while (follower_->upkeep().maintain()) {
      }
    }
    cost.rebuild -= cost.hash;
    const double seconds = ms / 1000.0;
    report(fmt::format("{} x {} ms", composed, step_ms), cost, seconds * 1e6 / 8, "Mbit/s", seconds, "cores");
  }

  void report(Bytes name, const Cost& cost, double byte_unit, Bytes byte_name, double time_unit,
              Bytes time_name) {
    const auto scaled = [&](uint64_t bytes) { return static_cast<double>(bytes) / byte_unit; };
    const double yardstick = scaled(yardstick_.take());
    fmt::print("{:14} {:8.3f} {:6} {:.2f}x yardstick, raw {:7.2f}, {:7} pages; ", name,
               scaled(cost.packed_bytes), byte_name, scaled(cost.packed_bytes) / yardstick,
               scaled(cost.raw_bytes), cost.pages);
    fmt::print("encode {:.3f} pack {:.3f} unpack {:.3f} rebuild {:.3f} hash {:.3f} {}\n",
               cost.encode / time_unit, cost.pack / time_unit, cost.unpack / time_unit,
               cost.rebuild / time_unit, cost.hash / time_unit, time_name);
    std::fflush(stdout);
  }

  const Options& options_;
  Packing packing_ = options_.packing;
  std::unique_ptr<workload::Workload> workload_;
  std::unique_ptr<Store> primary_;
  std::unique_ptr<Store> follower_;
  workload::Batch batch_;
  std::vector<Commit> group_;
  size_t group_bytes_ = 0;
  double owed_commits_ = 0;
  workload::Yardstick yardstick_;
};

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  tidemark::Options options;
  CLI::App app("Measures a snapshot, a catch-up and live steps between two stores");
  app.add_option("DIRECTORY", options.directory)->required()->check(CLI::NonexistentPath);
  app.add_option("--workload", options.workload);
  app.add_option("--size-mb", options.parameters.size_mb);
  app.add_option("--seed", options.parameters.seed);
  app.add_option("--page-size", options.geometry.page_size);
  app.add_option("--chunk-bytes", options.limits.bytes);
  app.add_option("--effort", options.effort, "0 fast, 1 normal, 2 best");
  app.add_option("--packing", options.packing, "Of the snapshot and the catch-up: 0 tables, 1 columns");
  app.add_option("--shifts", options.shifts);
  app.add_option("--step-ms", options.step_ms);
  app.add_option("--compose", options.composed, "Steps that are applied as one")->check(CLI::PositiveNumber);
  app.add_option("--live-seconds", options.live_seconds);
  app.add_flag("!--no-base", options.values_from_base, "Encode live steps by stamps alone");
  app.add_flag("--stored-leaves", options.stored_leaves, "Send bodies as for a fast link");
  app.add_flag("--cold", options.cold, "Read the catch-up's pages from the disk, and report elapsed time");
  app.add_flag("--other-ways", options.other_ways,
               "Also size the catch-up by a sample, with its base, and by prints");
  CLI11_PARSE(app, argc, argv);
  tidemark::Run(options).measure();
  std::filesystem::remove_all(options.directory);
}
