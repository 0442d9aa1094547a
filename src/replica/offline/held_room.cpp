#include "replica/offline/held_room.h"

#include "io/allocating_file.h"
#include "store/directory.h"

namespace tidemark {
namespace {

// Both copies list every segment, and have the dictionaries.
constexpr uint64_t kLeastForHeader = uint64_t{512} << 10;
constexpr uint64_t kDataBytesPerHeaderByte = 8192;

void allocate(File& file, uint64_t bytes) {
  if (auto* const real = dynamic_cast<AllocatingFile*>(&file)) real->allocate(bytes);
}

}  // namespace

HeldRoom::HeldRoom(Disk& disk, const Path& directory, uint64_t bytes) : bytes_(bytes) {
  if (bytes == 0) return;
  const uint64_t for_header = kLeastForHeader + bytes / kDataBytesPerHeaderByte;
  for_header_ = disk.open(directory / kBallastFile, Open::kCreate);
  allocate(*for_header_, for_header);
  disk.remove(directory / kBallastFile);
  data_ = disk.open(directory / kDataFile, Open::kExisting);
  renew();
}

void HeldRoom::renew() {
  if (data_) allocate(*data_, bytes_);
}

bool HeldRoom::give_to_header() {
  if (!for_header_) return false;
  // Some file systems free a closed file only later.
  for_header_->truncate(0);
  for_header_->sync();
  for_header_.reset();
  return true;
}

void HeldRoom::release() {
  give_to_header();
  if (!data_) return;
  data_->truncate(data_->size());
  data_->sync();
}

}  // namespace tidemark
