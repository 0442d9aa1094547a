#include "fleet/source/spool_file.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace tidemark {
namespace {

constexpr uint64_t kLargestBlock = 128 << 10;

}  // namespace

SpoolFile::~SpoolFile() {
  try {
    if (file_) disk_.remove(path_);
  } catch (const Error& error) {
    spdlog::warn("a spool file stays until the next start: {}", error.what());
  }
}

std::optional<uint64_t> SpoolFile::append(Bytes bytes) try {
  std::unique_lock lock(mutex_);
  if (!file_) {
    disk_.make_directory(path_.parent_path());
    file_ = disk_.open(path_, Open::kCreate);
  }
  const uint64_t offset = std::exchange(size_, size_ + bytes.size());
  kept_.emplace(offset, size_);
  lock.unlock();
  file_->write(offset, bytes);
  return offset;
} catch (const Error&) {
  return std::nullopt;
}

bool SpoolFile::used() {
  const std::scoped_lock lock(mutex_);
  return file_ != nullptr;
}

std::string SpoolFile::read(uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  if (file_->read(offset, bytes) != size) fail(Code::kIo, "its spool file is cut short");
  return bytes;
}

void SpoolFile::discard(uint64_t offset, uint64_t size) {
  // A block that two ranges share is freed only by a hole that covers it.
  std::unique_lock lock(mutex_);
  kept_.erase(offset);
  const auto next = kept_.lower_bound(offset);
  const uint64_t start =
      std::max(next == kept_.begin() ? 0 : std::prev(next)->second, offset / kLargestBlock * kLargestBlock);
  const uint64_t end = std::min(next == kept_.end() ? size_ : next->first,
                                ((offset + size) / kLargestBlock + 1) * kLargestBlock);
  lock.unlock();
  try {
    if (file_->discard(start, end - start)) return;
  } catch (const Error& error) {
    spdlog::debug("part of a spool stays on disk for now: {}", error.what());
  }
  unreturned_.add(size);
}

}  // namespace tidemark
