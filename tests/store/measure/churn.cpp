// What a store asks of its disk under a workload, per second of the workload's own time:
//   churn_measure DIR WORKLOAD SIZE_MB CACHE_MB SYSTEM_CACHE_MB SHIFTS [PAGE_SIZE [EARLIER_SHIFTS]]
// The system's cache is modelled, so the counts do not depend on this machine's memory or load.
#include <sys/resource.h>
#include <sys/stat.h>

#include "store/directory.h"
#include "store/store.h"
#include "support/forwarding_disk.h"
#include "support/measuring.h"
#include "support/sim_clock.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

constexpr uint64_t kBlock = 4096;
constexpr int kBatchesPerSecond = 25;
constexpr int kStepsPerBatch = 12;  // of upkeep, which in a node runs beside the changes
constexpr int kReportsPerShift = 2;

// With a cache that drops the block that came in first.
struct Device {
  uint64_t cache_blocks = 0;
  uint64_t arrivals = cache_blocks;
  std::vector<uint64_t> arrived_at;
  uint64_t reads = 0;
  uint64_t upkeep_reads = 0;  // those of checkpoints and cleaning
  uint64_t bytes_read = 0;

  bool has_block(uint64_t block) {
    if (block >= arrived_at.size()) arrived_at.resize(2 * block + 1);
    return arrivals - arrived_at[block] < cache_blocks;
  }
  bool has(uint64_t offset, uint64_t size) {
    bool all = true;
    for (uint64_t block = offset / kBlock; block * kBlock < offset + size; ++block) all &= has_block(block);
    return all;
  }
  void keep(uint64_t offset, uint64_t size) {
    for (uint64_t block = offset / kBlock; block * kBlock < offset + size; ++block) {
      if (!has_block(block)) arrived_at[block] = ++arrivals;
    }
  }
  void read(uint64_t offset, uint64_t size) {
    if (has(offset, size)) return;
    ++reads;
    bytes_read += ((offset + size - 1) / kBlock + 1 - offset / kBlock) * kBlock;
    keep(offset, size);
  }
};

class CountedFile final : public ForwardingFile {
 public:
  CountedFile(std::unique_ptr<File> file, Device* device)
      : ForwardingFile(std::move(file)), device_(device) {}
  size_t read(uint64_t offset, std::span<char> into) override {
    prefetch(offset, into.size());
    return ForwardingFile::read(offset, into);
  }
  bool read_if_in_memory(uint64_t offset, std::span<char> into) override {
    return (device_ == nullptr || device_->has(offset, into.size())) && read(offset, into) == into.size();
  }
  void write(uint64_t offset, Bytes bytes) override {
    if (device_ != nullptr) device_->keep(offset, bytes.size());
    ForwardingFile::write(offset, bytes);
  }
  void sync() override {}
  void prefetch(uint64_t offset, uint64_t size) override {
    if (device_ != nullptr) device_->read(offset, size);
  }
  bool try_lock() override { return true; }

 private:
  Device* device_;
};

class CountedDisk final : public ForwardingDisk {
 public:
  explicit CountedDisk(Device& device) : ForwardingDisk(system_environment().disk), device_(device) {}
  std::unique_ptr<File> open(const Path& path, Open mode) override {
    return std::make_unique<CountedFile>(ForwardingDisk::open(path, mode),
                                         path.filename() == kDataFile ? &device_ : nullptr);
  }
  void sync_directory(const Path& /*directory*/) override {}

 private:
  Device& device_;
};

double processor_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec) + static_cast<double>(usage.ru_utime.tv_usec) / 1e6;
}

uint64_t allocated_bytes(const Path& file) {
  struct stat status{};
  TIDEMARK_CHECK(stat(file.c_str(), &status) == 0);
  return static_cast<uint64_t>(status.st_blocks) * 512;
}

void measure(const std::vector<std::string>& words) {
  const Path directory = words[0];
  const auto shape = workload::make(words[1], {.seed = 7, .size_mb = std::stoull(words[2])});
  Device device{.cache_blocks = (std::stoull(words[4]) << 20) / kBlock};
  CountedDisk disk(device);
  SimClock clock;
  const Environment environment{disk, clock, system_environment().random};
  destroy_store(disk, directory);
  create_store(environment, directory,
               {words.size() > 6 ? static_cast<uint32_t>(std::stoul(words[6])) : 4096}, {.version = 1});
  // The load and the earlier shifts would be slow with the cache that is measured.
  auto store = std::make_unique<Store>(environment, directory,
                                       StoreOptions{.cache_bytes = 3 * std::stoull(words[2]) << 20});
  const auto commit = [&](const std::vector<Commit>& commits) {
    store->commit(commits);
    store->sync();
    const uint64_t reads = device.reads;
    for (int step = 0; step < kStepsPerBatch && store->upkeep().maintain(); ++step) continue;
    store->upkeep().make_room();
    device.upkeep_reads += device.reads - reads;
  };
  workload::Batch batch;
  while (shape->load(batch)) commit({commit_of(batch)});
  const auto next_commits = [&](size_t count) {
    std::vector<Commit> commits(count);
    std::ranges::generate(commits, [&] { return shape->step(batch), commit_of(batch); });
    return commits;
  };
  const uint64_t earlier = words.size() > 7 ? std::stoull(words[7]) * shape->shift_commits() : 0;
  for (uint64_t done = 0; done < earlier; done += 10'000) commit(next_commits(10'000));
  store->checkpoint();
  store.reset();
  store = std::make_unique<Store>(environment, directory,
                                  StoreOptions{.cache_bytes = std::stoull(words[3]) << 20});

  fmt::print(
      "shifts  MB/s written  pages/s  moved/s  checkpoints/s  reads/s  by upkeep  MB/s read  cores  used MB  "
      "peak MB\n");
  const auto per_batch = static_cast<size_t>(std::max(1.0, shape->full_rate() / kBatchesPerSecond));
  const uint64_t batches = shape->shift_commits() / per_batch / kReportsPerShift;
  const double seconds = static_cast<double>(batches) / kBatchesPerSecond;
  for (int report = 1; report <= std::stod(words[5]) * kReportsPerShift; ++report) {
    const StoreStats before = store->stats();
    const double began = processor_seconds();
    uint64_t peak = device.reads = device.upkeep_reads = device.bytes_read = 0;
    for (uint64_t i = 0; i < batches; ++i) {
      clock.advance(std::chrono::milliseconds(1000 / kBatchesPerSecond));
      commit(next_commits(per_batch));
      peak = std::max(peak, allocated_bytes(directory / kDataFile));
    }
    const StoreStats after = store->stats();
    const auto rate = [&](uint64_t StoreStats::* count) {
      return static_cast<double>(after.*count - before.*count) / seconds;
    };
    fmt::print("{:6.1f} {:13.2f} {:8.0f} {:8.0f} {:14.2f} {:8.0f} {:10.0f} {:10.1f} {:6.2f} {:8} {:8}\n",
               1.0 * report / kReportsPerShift, rate(&StoreStats::bytes_written) / 1e6,
               rate(&StoreStats::pages_written), rate(&StoreStats::pages_moved),
               rate(&StoreStats::checkpoints), static_cast<double>(device.reads) / seconds,
               static_cast<double>(device.upkeep_reads) / seconds,
               static_cast<double>(device.bytes_read) / 1e6 / seconds,
               (processor_seconds() - began) / seconds, after.used_bytes / 1'000'000, peak / 1'000'000);
    std::fflush(stdout);
  }
  const VerifyReport report = store->verify();
  fmt::print("{} MB of keys and values in {} MB of pages; {} problems\n", report.key_value_bytes / 1'000'000,
             store->stats().tree_bytes / 1'000'000, report.problems.size());
  store.reset();
  destroy_store(disk, directory);
}

}  // namespace
}  // namespace tidemark

int main(int count, char** arguments) try {
  if (count < 7) tidemark::fail(tidemark::Code::kInvalid, "see the top of tests/store/measure/churn.cpp");
  tidemark::measure({arguments + 1, arguments + count});
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
