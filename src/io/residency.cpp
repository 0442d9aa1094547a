#include "io/residency.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <span>

#include "io/descriptor_reserve.h"

namespace tidemark {
namespace {

constexpr uint64_t kStride = uint64_t{1} << 30;
constexpr size_t kMostPages = 256;

uint64_t page_bytes() { return static_cast<uint64_t>(getpagesize()); }
// Windows overlap, so that any range lies within one.
uint64_t window_bytes() { return kStride + kMostPages * page_bytes(); }

}  // namespace

Residency::~Residency() {
  for (const auto& [index, start] : windows_) {
    if (start != nullptr) ::munmap(start, window_bytes());
  }
}

char* Residency::window(uint64_t index) {
  {
    const std::shared_lock lock(mutex_);
    if (const auto found = windows_.find(index); found != windows_.end()) return found->second;
  }
  // A mapping keeps its open file, with any lock on that. It outlasts a killed process while another, such as
  // ps, is reading that one's files in /proc.
  const Descriptor unlocked = open_descriptor(fmt::format("/proc/self/fd/{}", descriptor_), O_RDONLY);
  if (unlocked.get() < 0) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto [entry, added] = windows_.try_emplace(index, nullptr);
  if (added) {
    void* start = ::mmap(nullptr, window_bytes(), PROT_NONE, MAP_SHARED, unlocked.get(),
                         static_cast<off_t>(index * kStride));
    if (start != MAP_FAILED) entry->second = static_cast<char*>(start);
  }
  return entry->second;
}

bool Residency::in_memory(uint64_t offset, uint64_t size) {
  const uint64_t first = offset / page_bytes() * page_bytes();
  const uint64_t pages = (offset + size - first + page_bytes() - 1) / page_bytes();
  char* start = pages <= kMostPages ? window(first / kStride) : nullptr;
  std::array<unsigned char, kMostPages> states{};
  return start != nullptr && ::mincore(start + first % kStride, pages * page_bytes(), states.data()) == 0 &&
         std::ranges::all_of(std::span(states).first(pages),
                             [](unsigned char state) { return (state & 1) != 0; });
}

}  // namespace tidemark
