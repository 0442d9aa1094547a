// Measures a follower's processor time alone. `record` makes an aged store, and the steps and bodies that
// follow it. `follow` applies some of them to a copy, on one thread and as fast as it can, with a clock that
// moves a step's length for each. Scale the commits in a step with the data: journal/cheap-saving.md.
#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <thread>

#include "support/kept_changes.h"
#include "support/measuring.h"
#include "transfer/leaf_patches.h"
#include "transfer/rebuilder.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

struct Options {
  Path directory;
  Path scratch;
  std::string workload = "freight";
  workload::Parameters parameters;
  uint64_t step_commits = 180;
  uint64_t early_steps = 2300;
  uint64_t late_steps = 30'000;
  std::vector<std::string> parts;
  size_t cache_mb = 800;
  uint64_t steps = UINT64_MAX;
  uint64_t steps_per_line = 1040;
  bool in_memory = false;
  size_t threads = 0;
  unsigned checkpoint_ms = 25'000;
};

constexpr std::chrono::milliseconds kStepLength(120);
constexpr uint64_t kStepsInShortDelta = 92;

// A step or a body.
struct Move {
  Version version = 0;
  Digest root{};
  std::vector<std::string> chunks;  // packed

  void write(std::ostream& out) const {
    std::string bytes;
    put_fixed(bytes, version);
    put_fixed(bytes, root);
    for (const std::string& chunk : chunks) put_sized(bytes, chunk);
    out << bytes_of(bytes.size()) << bytes << std::flush;
  }

  static std::optional<Move> read(std::istream& in) {
    size_t size = 0;
    in.read(reinterpret_cast<char*>(&size), sizeof size);
    std::string bytes(size, '\0');
    if (!in.read(bytes.data(), std::ssize(bytes))) return std::nullopt;
    ByteReader reader(bytes);
    Move move{reader.fixed<Version>(), reader.fixed<Digest>()};
    while (!reader.done()) move.chunks.emplace_back(reader.sized());
    return move;
  }
};

class Recorder {
 public:
  explicit Recorder(const Options& options)
      : options_(options), workload_(workload::make(options.workload, options.parameters)) {
    system_environment().disk.make_directory(options.scratch);
    create_store(system_environment(), options.scratch, {}, {.version = 1});
    primary_ = std::make_unique<Store>(
        system_environment(), options.scratch,
        StoreOptions{.cache_bytes = size_t{3} << 30, .spare_threads = system_spare_threads()});
  }

  void run() {
    const auto send = std::bind_front(&Recorder::commit_all, this);
    workload_->shortcuts()->load_sorted(send);
    workload_->shortcuts()->fold(workload_->shift_commits() / 10, send);
    primary_->checkpoint();
    std::filesystem::create_directories(options_.directory);
    std::filesystem::copy(options_.scratch, options_.directory / "base");
    const Version base = primary_->current()->version();

    std::ofstream early(options_.directory / "early-steps");
    KeptChanges kept;
    for (uint64_t step = 1; step <= options_.early_steps; ++step) {
      const SnapshotPtr before = primary_->current();
      Move move = move_to(*commit_step());
      for (const Chunk& chunk : kept.add_step(before, primary_->current()))
        move.chunks.push_back(pack(chunk.raw));
      move.write(early);
      if (step % 40 == 0) kept.merge(32 << 10);
      if (step == kStepsInShortDelta || step == options_.early_steps)
        encode(kept.blind_delta(primary_->current(), {base, base}), Packing::kColumns)
            .write(*file(step == kStepsInShortDelta ? "short-blind-body" : "long-blind-body"));
    }
    workload_->shortcuts()->fold(workload_->shift_commits(), send);
    encode(Encoder(primary_->current(), Floors(base)), Packing::kColumns).write(*file("shift-body"));
    std::ofstream late(options_.directory / "late-steps");
    for (uint64_t step = 0; step < options_.late_steps; ++step) {
      const SnapshotPtr before = primary_->current();
      encode(Encoder(commit_step(), before), Packing::kTables).write(late);
    }
  }

 private:
  [[nodiscard]] std::unique_ptr<std::ofstream> file(const char* name) const {
    return std::make_unique<std::ofstream>(options_.directory / name);
  }

  static Move move_to(const Snapshot& target) { return {target.version(), target.root_hash()}; }

  [[nodiscard]] Move encode(Encoder encoder, Packing packing) const {
    Move move = move_to(*primary_->current());
    while (!encoder.done()) move.chunks.push_back(pack(encoder.next().raw, Effort::kNormal, packing));
    return move;
  }

  SnapshotPtr commit_step() {
    commit_all(options_.step_commits, [&](uint64_t, workload::Batch& batch) { workload_->step(batch); });
    return primary_->current();
  }

  void commit_all(uint64_t count, const std::function<void(uint64_t, workload::Batch&)>& make) {
    std::vector<Commit> group;
    for (uint64_t index = 0, bytes = 0; index < count; ++index) {
      workload::Batch batch;
      make(index, batch);
      if (batch.size() > 0) group.push_back(commit_of(batch));
      bytes += batch.payload().size();
      if (index + 1 < count && bytes < 4'000'000) continue;
      primary_->commit(std::exchange(group, {}));
      primary_->sync();
      bytes = 0;
      while (primary_->upkeep().maintain()) {
      }
    }
  }

  const Options& options_;
  std::unique_ptr<workload::Workload> workload_;
  std::unique_ptr<Store> primary_;
};

class SteppedClock final : public Clock {
 public:
  Instant now() override { return now_; }
  uint64_t unix_micros() override { return 0; }
  void pass(Duration time) { now_ += time; }

 private:
  Instant now_{};
};

class Follower {
 public:
  explicit Follower(const Options& options) : options_(options) {
    std::filesystem::copy(options.directory / "base", options.scratch);
    store_ = std::make_unique<Store>(
        Environment{system_environment().disk, clock_, system_environment().random}, options.scratch,
        StoreOptions{.cache_bytes = options.cache_mb << 20,
                     .checkpoint_interval = std::chrono::milliseconds(options.checkpoint_ms),
                     .large_file_bytes = 0,
                     .replay_pages = UINT64_MAX,
                     .patches_upper_pages = true,
                     .warms_up = true});
  }

  void run() {
    for (const std::string& part : options_.parts) {
      std::ifstream in(options_.directory / part);
      if (part == "warm-up") {
        while (store_->warmer().step()) {
        }
      } else if (part.ends_with("steps")) {
        follow(in);
      } else {
        take_body(part, Move::read(in).value());
      }
    }
  }

 private:
  static double seconds_of(const auto& work) {
    const std::clock_t start = std::clock();
    work();
    return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  }

  static uint64_t reads_so_far() {
    std::ifstream io("/proc/self/io");
    uint64_t count = 0;
    for (std::string name; io >> name >> count && name != "syscr:";) {
    }
    return count;
  }

  static Target checked(const Ref& root, const Move& move) {
    TIDEMARK_CHECK(hash_of(root) == move.root);
    return {root, {.version = move.version}};
  }

  [[gnu::noinline]] void apply_step(const Move& step) {
    std::string record;
    store_->steps().apply(record, [&](Draft& draft) {
      draft.expect_hashing();
      Rebuilder rebuilder(draft);
      rebuilder.check_only_the_root();
      for (const std::string& chunk : step.chunks)
        record += chunk + pack_leaf_patches(rebuilder.apply_patched(unpack(chunk), {}));
      return checked(rebuilder.root(), step);
    });
    store_->sync();
  }

  [[gnu::noinline]] void keep_up() {
    while (store_->upkeep().maintain()) {
    }
  }

  void follow(std::istream& in) {
    double applying = 0;
    double upkeep = 0;
    StoreStats before = store_->stats();
    uint64_t reads = reads_so_far();
    for (uint64_t count = 1; count <= options_.steps; ++count) {
      const std::optional<Move> step = Move::read(in);
      if (!step) break;
      clock_.pass(kStepLength);
      applying += seconds_of([&] { apply_step(*step); });
      upkeep += seconds_of([&] { keep_up(); });
      if (count % options_.steps_per_line != 0) continue;
      const StoreStats now = store_->stats();
      const auto commits = static_cast<double>(options_.steps_per_line * options_.step_commits);
      const auto each = [&](uint64_t StoreStats::* count_of) {
        return static_cast<double>(now.*count_of - before.*count_of) / commits;
      };
      fmt::print(
          "step {}: for a commit, {:.2f} us applying, {:.2f} us upkeep; {:.3f} pages read, {:.3f} written, "
          "{:.3f} moved, {:.0f} bytes, {:.3f} reads; {} checkpoints; needs {} MB of {}\n",
          count, 1e6 * std::exchange(applying, 0) / commits, 1e6 * std::exchange(upkeep, 0) / commits,
          each(&StoreStats::pages_read), each(&StoreStats::pages_written), each(&StoreStats::pages_moved),
          each(&StoreStats::bytes_written), static_cast<double>(reads_so_far() - reads) / commits,
          now.checkpoints - before.checkpoints, now.used_bytes >> 20, now.file_bytes >> 20);
      static_cast<void>(std::fflush(stdout));
      before = now;
      reads = reads_so_far();
    }
  }

  [[gnu::noinline]] void take_body(const std::string& name, const Move& body) {
    const bool in_memory = options_.in_memory;
    Rebuilder rebuilder(in_memory ? store_->steps().open() : store_->stager().stage());
    rebuilder.trust_patches();
    double unpacking = 0;
    double building = 0;
    uint64_t pages = 0;
    for (const std::string& chunk : body.chunks) {
      std::string raw;
      unpacking += seconds_of([&] { raw = unpack(chunk); });
      pages += describe_chunk(raw).pages;
      building +=
          seconds_of([&] { rebuilder.apply(raw, {system_spare_threads().executor, options_.threads}); });
    }
    const double finishing = seconds_of([&] {
      const Target target = checked(rebuilder.root(), body);
      in_memory ? store_->steps().finish("", target) : static_cast<void>(store_->stager().finish(target));
    });
    fmt::print("{}: {} pages; {:.3f} s unpacking, {:.3f} building, {:.3f} finishing\n", name, pages,
               unpacking, building, finishing);
  }

  const Options& options_;
  SteppedClock clock_;
  std::unique_ptr<Store> store_;
};

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  tidemark::Options options;
  CLI::App app("Measures a follower's processor time on recorded steps and bodies");
  app.require_subcommand(1);
  CLI::App* record = app.add_subcommand("record");
  CLI::App* follow = app.add_subcommand("follow");
  for (CLI::App* each : {record, follow}) {
    each->add_option("DIRECTORY", options.directory, "Of the recording")->required();
    each->add_option("SCRATCH", options.scratch, "For the store")->required()->check(CLI::NonexistentPath);
    each->add_option("--step-commits", options.step_commits);
  }
  record->add_option("--workload", options.workload, "One that has short cuts");
  record->add_option("--size-mb", options.parameters.size_mb);
  record->add_option("--early-steps", options.early_steps, "From the base");
  record->add_option("--late-steps", options.late_steps, "After the shift's body");
  follow->add_option("PARTS", options.parts, "Files of the recording, or warm-up")->required();
  follow->add_option("--cache-mb", options.cache_mb);
  follow->add_option("--steps", options.steps);
  follow->add_option("--steps-per-line", options.steps_per_line);
  follow->add_option("--checkpoint-ms", options.checkpoint_ms);
  follow->add_flag("--in-memory", options.in_memory, "Build bodies so, and do not stage them");
  follow->add_option("--threads", options.threads, "That help to stage a body");
  CLI11_PARSE(app, argc, argv);
  // Until a process has had a second thread, its locks and allocations use no atomic operation.
  std::thread([] {}).join();
  *record ? tidemark::Recorder(options).run() : tidemark::Follower(options).run();
  std::filesystem::remove_all(options.scratch);
}
