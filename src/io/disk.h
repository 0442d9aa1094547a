// The file system, passed in so that production logic also runs on a simulated disk.
// Every call is thread-safe, and throws Error: kNoSpace for a full disk, otherwise kIo.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/envelope.h"

namespace tidemark {

using Path = std::filesystem::path;

// Tallies are ordered by their first number, then by the second, then by the third.
using FileTally = std::array<uint64_t, 3>;

class File {
 public:
  virtual ~File() = default;
  // Fills `into`, except at the end of the file. Returns the bytes read.
  virtual size_t read(uint64_t offset, std::span<char> into) = 0;
  // Fills `into` only if that needs no wait for the device. False, for whatever reason, means use read().
  virtual bool read_if_in_memory(uint64_t /*offset*/, std::span<char> /*into*/) { return false; }
  // That call may start to read from the device what it does not find. This one never does.
  virtual bool may_be_in_memory(uint64_t /*offset*/, uint64_t /*size*/) { return true; }
  // As read(), but past the system's cache, which keeps a sound copy of bytes that have rotted on the device.
  virtual size_t read_from_device(uint64_t offset, std::span<char> into) = 0;
  // Makes later reads of what has been synced go to the device once.
  virtual void drop_cached_copy() = 0;
  // Writes all of it. After a failure any part may have been written.
  virtual void write(uint64_t offset, Bytes bytes) = 0;
  // As write(), for one aligned sector of 512 bytes. Where it can, it writes no more than that to the device.
  // No other thread may use the file meanwhile.
  virtual void write_sector(uint64_t offset, Bytes sector) { write(offset, sector); }
  // Makes the content and size durable. After a failure, earlier writes may be readable yet never reach
  // the disk, even if a later sync succeeds.
  virtual void sync() = 0;
  // A hint that sync() follows. It sends what was written on its way, so that two files' syncs overlap.
  virtual void begin_sync() {}
  virtual uint64_t size() = 0;
  // What removing it would give back to the file system, which holes and other links to it lessen.
  virtual uint64_t occupied_bytes() { return size(); }
  // Where the first hole at or after the offset begins, or the file ends.
  virtual uint64_t next_hole(uint64_t offset) { return std::max(offset, size()); }
  virtual void truncate(uint64_t size) = 0;
  // Gives a range back to the file system, and returns whether that could take it. The range then
  // reads as zeros.
  virtual bool discard(uint64_t offset, uint64_t size) = 0;
  // A hint, which does not wait, that the range will be read soon.
  virtual void prefetch(uint64_t offset, uint64_t size) = 0;
  // It only grows, and stays when the file is overwritten, even by a tool that copies its attributes. It is
  // nothing on a file system that has no extended attributes. Raising it makes it durable along with the
  // content, in no order. That returns false, and syncs nothing, where there is no room or right for one.
  virtual bool raise_tally(const FileTally& /*tally*/) { return false; }
  // The same, but a power loss may undo it until the next raise_tally().
  virtual bool raise_tally_unsynced(const FileTally& tally) { return raise_tally(tally); }
  virtual std::optional<FileTally> tally() { return std::nullopt; }
  // Takes the file's exclusive lock until it is closed. False if another holder has it. Readers share it.
  virtual bool try_lock() = 0;
};

enum class Open : uint8_t { kRead, kExisting, kCreate /* if missing, with mode 0600; never truncates */ };

// In nanoseconds.
struct FileTimes {
  uint64_t born = 0;     // no tool can set it; 0 if the file system does not keep it
  uint64_t changed = 0;  // written, made, renamed, or given another owner, mode or time; no tool can set it
};

// A disk that cannot say is not full: only a write can tell. The result is one that can be added to.
constexpr uint64_t room_in(std::optional<uint64_t> free_bytes) {
  return std::min(free_bytes.value_or(UINT64_MAX), UINT64_MAX / 2);
}

// Creating, renaming or removing a file is durable only after sync_directory.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual std::unique_ptr<File> open(const Path& path, Open mode) = 0;
  virtual bool exists(const Path& path) = 0;
  virtual FileTimes times(const Path& path) = 0;
  // A number that a file keeps whatever is done to its owner, mode or times, or 0 if the system gives none.
  // On most file systems no later file has it again.
  virtual uint64_t identity(const Path& /*path*/) { return 0; }
  // Whether its file system gives the time of modification for the time of change. It may alter both.
  virtual bool can_set_change_time(const Path& /*path*/) { return false; }
  virtual void let_all_read(const Path& /*path*/) {}
  // The names in a directory, sorted.
  virtual std::vector<std::string> list(const Path& directory) = 0;
  // With its parents, durably.
  virtual void make_directory(const Path& directory) = 0;
  virtual void sync_directory(const Path& directory) = 0;
  // As with a File, but it is durable along with the directory's entries. Where there is none, it reads as 0.
  virtual bool raise_tally(const Path& /*directory*/, const FileTally& /*tally*/) { return false; }
  virtual FileTally tally(const Path& /*directory*/) { return {}; }
  virtual void rename(const Path& from, const Path& to) = 0;
  // Does nothing if the file is missing.
  virtual void remove(const Path& path) = 0;
  // Absolute and free of links, whether or not it exists.
  virtual Path canonical(const Path& path) = 0;
  // Nothing if the file system cannot say, for whatever reason. It never throws.
  virtual std::optional<uint64_t> free_bytes(const Path& directory) = 0;
  // A flag in the machine's memory. It outlasts the process, but not a reboot, and no snapshot of a volume
  // brings it back. Raising may fail in silence. Of all who lower it, at most one is told that it was up.
  virtual void raise_flag(const std::string& /*name*/) {}
  virtual bool lower_flag(const std::string& /*name*/) { return false; }
  // A few words in the same memory, in place of any under that name. False if they could not be put there.
  virtual bool remember(const std::string& /*name*/, const std::string& /*words*/) { return false; }
  virtual std::string recall(const std::string& /*name*/) { return {}; }
  // Why it refuses all changes to the node's files, and what to do about it. Empty while it does not.
  [[nodiscard]] virtual std::string failure() const { return {}; }
};

// Leaves zeros in the range: as a hole, if the file system has those.
void erase_range(File& file, uint64_t offset, uint64_t size);

std::string read_file(Disk& disk, const Path& path);
// Atomic and durable: after a crash the file has its old content or the new.
void replace_file(Disk& disk, const Path& path, Bytes content);
// Nothing if the file is missing or damaged. Throws as Envelope::unwrap does.
std::optional<std::string> read_wrapped(Disk& disk, const Path& path, const Envelope& envelope);

}  // namespace tidemark
