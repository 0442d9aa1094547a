#include "io/reserve.h"

#include <random>

#include "base/error.h"

namespace tidemark {
namespace {

// As far as the disk has room. With noise, since a file system that compresses would keep no room for zeros.
void grow(File& file, uint64_t bytes) try {
  std::string block(4096, '\0');
  for (uint64_t size = file.size(); size < bytes; size += block.size()) {
    std::mt19937_64 noise(size);
    for (char& byte : block) byte = static_cast<char>(noise());
    file.write(size, block);
  }
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
}

}  // namespace

void Reserve::fill() try {
  if (whole_) return;
  const auto file = disk_.open(path_, Open::kCreate);
  const uint64_t before = file->size();
  grow(*file, bytes_);
  if (file->size() != before) file->sync();
  if (before == 0 && file->size() != 0) disk_.sync_directory(path_.parent_path());
  whole_ = file->size() >= bytes_;
} catch (const Error&) {
  whole_ = false;
}

bool Reserve::give(uint64_t bytes, uint64_t kept) try {
  whole_ = false;
  const auto file = disk_.open(path_, Open::kExisting);
  const uint64_t size = file->size();
  if (size <= kept) return false;
  file->truncate(size - std::min(bytes, size - kept));
  // Some file systems hand room on only once its release is durable.
  file->sync();
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace tidemark
