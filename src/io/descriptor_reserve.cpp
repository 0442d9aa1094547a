#include "io/descriptor_reserve.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <vector>

#include "io/forks.h"

namespace tidemark {
namespace {

constexpr size_t kReserved = 24;
constexpr std::chrono::seconds kShortageLasts{3};

std::atomic<std::chrono::steady_clock::time_point> shortage_ends;

struct SpareDescriptors {
  std::mutex& mutex = process_mutex<SpareDescriptors>();
  std::vector<Descriptor> spare;
};

SpareDescriptors& reserve() {
  static auto& instance = *new SpareDescriptors;
  return instance;
}

bool release_one() {
  const std::lock_guard lock(reserve().mutex);
  if (reserve().spare.empty()) return false;
  reserve().spare.pop_back();
  return true;
}

}  // namespace

Descriptor open_descriptor(const std::filesystem::path& path, int flags) {
  for (;;) {
    Descriptor opened(static_cast<int>(TEMP_FAILURE_RETRY(::open(path.c_str(), flags | O_CLOEXEC, 0600))));
    if (opened.get() > STDERR_FILENO) return opened;
    if (opened.get() >= 0) return Descriptor(::fcntl(opened.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    if ((errno != EMFILE && errno != ENFILE) || !release_one()) return opened;
  }
}

void note_out_of_descriptors() { shortage_ends = std::chrono::steady_clock::now() + kShortageLasts; }
bool lately_out_of_descriptors() { return std::chrono::steady_clock::now() < shortage_ends.load(); }

bool is_kept_for_files(int descriptor) {
  constexpr rlim_t kMostKept = 256;
  rlimit files{};
  checked(getrlimit(RLIMIT_NOFILE, &files), "read the open-file limit");
  return static_cast<rlim_t>(descriptor) + std::min(files.rlim_cur / 8, kMostKept) >= files.rlim_cur;
}

void fill_descriptor_reserve() {
  const std::lock_guard lock(reserve().mutex);
  while (reserve().spare.size() < kReserved) {
    Descriptor spare(::open("/", O_PATH | O_CLOEXEC));
    if (spare.get() < 0) return;
    reserve().spare.push_back(std::move(spare));
  }
}

}  // namespace tidemark
