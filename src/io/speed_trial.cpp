#include "io/speed_trial.h"

#include <ctime>
#include <thread>

namespace tidemark {
namespace {

// Both are longer than the 100 ms by which Linux rations a control group, so that no burst flatters one.
constexpr auto kProcessorTrial = std::chrono::milliseconds(200);
constexpr auto kDiskTrial = std::chrono::milliseconds(300);
constexpr int kMostTrialSyncs = 128;

Duration time_since(Instant start) { return std::chrono::steady_clock::now() - start; }

uint64_t thousandths_used_during(const auto& wait) {
  const Instant start = std::chrono::steady_clock::now();
  const std::clock_t before = std::clock();
  wait(start);
  const std::chrono::duration<double> used(static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC);
  return static_cast<uint64_t>(1000 * std::min(1.0, used / time_since(start)));
}

// A process that is busy enough has shown what it gets, and has better uses for it.
uint64_t try_processor() {
  constexpr uint64_t kBusyEnough = 800;
  const uint64_t used =
      thousandths_used_during([](Instant /*start*/) { std::this_thread::sleep_for(kProcessorTrial); });
  if (used >= kBusyEnough) return used;
  return thousandths_used_during([](Instant start) {
    while (time_since(start) < kProcessorTrial) {
    }
  });
}

uint64_t try_disk(File& file) {
  const std::string block(4096, '.');
  const auto write = [&] {
    file.write(0, block);
    file.sync();
  };
  write();  // which also finds the file its room
  const Instant start = std::chrono::steady_clock::now();
  int syncs = 0;
  for (; syncs == 0 || (syncs < kMostTrialSyncs && time_since(start) < kDiskTrial); ++syncs) write();
  return time_since(start) / syncs / std::chrono::microseconds(1);
}

}  // namespace

MachineSpeed try_speed(Disk& disk, const Path& file) {
  const uint64_t thousandths = try_processor();
  const std::unique_ptr<File> scratch = disk.open(file, Open::kCreate);
  disk.remove(file);
  return {thousandths, try_disk(*scratch)};
}

}  // namespace tidemark
