#include "replica/offline/held_room.h"

#include "io/allocating_file.h"
#include "store/directory.h"

namespace tidemark {
namespace {

// Both copies list every segment, and have the dictionaries.
constexpr uint64_t kLeastForHeader = uint64_t{512} << 10;
constexpr uint64_t kDataBytesPerHeaderByte = 8192;

// Some file systems free a closed file only later.
void give_back(File& file) {
  file.truncate(0);
  file.sync();
}

bool allocate(File& file, uint64_t bytes) {
  auto* const real = dynamic_cast<AllocatingFile*>(&file);
  return real != nullptr && real->allocate(bytes);
}

// Only a trial tells what the file system can do, and whether a quota allows that much more.
bool can_hold(Disk& disk, const Path& directory, uint64_t more_bytes) {
  const auto trial = open_nameless(disk, directory / "room-for-a-restore");
  const bool held =
      allocate(*trial, std::max<uint64_t>(more_bytes, 1)) && trial->occupied_bytes() >= more_bytes;
  give_back(*trial);
  return held;
}

}  // namespace

std::unique_ptr<File> open_nameless(Disk& disk, const Path& path) {
  auto file = disk.open(path, Open::kCreate);
  disk.remove(path);
  return file;
}

bool may_erase_first(Disk& disk, const Path& directory, uint64_t needed) {
  const uint64_t old_bytes = occupied_by_store(disk, directory);
  const uint64_t free = room_in(disk.free_bytes(directory));
  if (free + old_bytes < needed) {
    fail(Code::kNoSpace,
         "the backup needs about {} MB, and the disk has {} MB for it, even in place of the data in {}. "
         "Nothing was restored. Free some room, and try again",
         needed / 1'000'000 + 1, (free + old_bytes) / 1'000'000, directory.string());
  }
  if (can_hold(disk, directory, needed - std::min(needed, old_bytes))) return true;
  if (free >= needed) return false;
  fail(Code::kNoSpace,
       "the backup needs about {} MB beside the old data, since this file system cannot set room aside for "
       "it, "
       "and the disk has {} MB. Nothing was restored. Free some room, or give the old data up by deleting "
       "{}, and "
       "try again",
       needed / 1'000'000 + 1, free / 1'000'000, (directory / kDataFile).string());
}

HeldRoom::HeldRoom(Disk& disk, const Path& directory, uint64_t bytes) : bytes_(bytes) {
  if (bytes == 0) return;
  const uint64_t for_header = kLeastForHeader + bytes / kDataBytesPerHeaderByte;
  for_header_ = open_nameless(disk, directory / kBallastFile);
  allocate(*for_header_, for_header);
  data_ = disk.open(directory / kDataFile, Open::kExisting);
  renew();
}

void HeldRoom::renew() {
  if (data_) allocate(*data_, bytes_);
}

bool HeldRoom::give_to_header() {
  if (!for_header_) return false;
  give_back(*for_header_);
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
