// A file system in memory that keeps no promise beyond those of io/disk.h. Thread-safe.
// Relative paths start at the root. It must outlive its open files.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "io/disk.h"
#include "support/seeded_random.h"
#include "support/sim_file.h"

namespace tidemark {

struct DiskOperation {
  enum class Kind : uint8_t {
    kRead,
    kWrite,
    kResize,
    kDiscard,
    kSync,
    kCreate,
    kRename,
    kRemove,
    kSyncDirectory
  };
  Kind kind;
  std::string_view path;
  uint64_t offset = 0;
  uint64_t size = 0;
};

enum class DiskFault : uint8_t {
  kNone,
  // Throws kIo. A write has done any part. After a sync, the unsynced bytes are readable but some never last.
  kError,
  // Throws kIo, as does every later call, until crash() or restart(). A write has done any part.
  kHalt,
  // A write does any part and throws kNoSpace, even over old bytes, as on a copy-on-write file system.
  kFull,
  // These two affect only writes, report success, and show after evict_cache() or crash().
  kLostWrite,
  kMisdirectedWrite,
};

class SimDisk final : public Disk {
 public:
  explicit SimDisk(uint64_t seed = 1) : random_(seed) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override;
  bool exists(const Path& path) override;
  FileTimes times(const Path& path) override;
  std::vector<std::string> list(const Path& directory) override;
  void make_directory(const Path& directory) override;
  void sync_directory(const Path& directory) override;
  bool raise_tally(const Path& directory, const FileTally& tally) override;
  FileTally tally(const Path& directory) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  Path canonical(const Path& path) override;
  std::optional<uint64_t> free_bytes(const Path& directory) override;
  void raise_flag(const std::string& name) override;
  bool lower_flag(const std::string& name) override;
  bool remember(const std::string& name, const std::string& words) override;
  std::string recall(const std::string& name) override;

  // Power loss. Each unsynced sector and directory entry lasts with the chance given (by default, one drawn
  // from none, all and some), and sectors tear. Files that were open throw from now on, and hold no lock.
  void crash(std::optional<double> chance_to_last = {});
  // The process dies and the machine stays up: as crash(), but unsynced bytes stay readable and unsynced.
  void restart();
  // As if kHalt had struck.
  void halt();
  [[nodiscard]] bool halted() const;

  // Asked before each operation, with no lock held, so it may also call this disk or block.
  void set_fault_hook(std::function<DiskFault(const DiskOperation&)> hook);
  // Called with no lock held before each operation, and again after a sync has taken effect. Set it first.
  void set_wait(std::function<void(DiskOperation::Kind)> wait) { wait_ = std::move(wait); }
  // Called with the offset and size of each hint, which otherwise does nothing. Set it first.
  void set_prefetch_hook(std::function<void(uint64_t, uint64_t)> hook) { on_prefetch_ = std::move(hook); }
  // Strikes once, after `changes` more operations other than reads have passed.
  void fault_after(uint64_t changes, DiskFault fault);
  // Operations other than reads, so far.
  [[nodiscard]] uint64_t changes() const;

  // No read has to wait, as on a machine with memory to spare.
  void keep_all_in_memory() { all_in_memory_ = true; }
  // Reads now see what is really stored.
  void evict_cache();
  // Inverts some bits of one stored byte.
  void rot(const Path& file, uint64_t offset);
  // Likewise for more bytes in a row than a log record can correct.
  void ruin(const Path& file, uint64_t offset) {
    for (uint64_t at = offset; at < offset + 16; ++at) rot(file, at);
  }
  // Writes that need more than this in all throw kNoSpace, having done the part that fits.
  void set_capacity(uint64_t bytes);
  // Otherwise free_bytes() cannot say.
  void set_tells_room(bool tells) { tells_room_ = tells; }
  // Otherwise discard() gives nothing back, as on NFS 3. Set it first.
  void set_makes_holes(bool makes_holes) { makes_holes_ = makes_holes; }
  // Otherwise it has no extended attributes. Set it first.
  void set_keeps_tallies(bool keeps) { keeps_tallies_ = keeps; }
  // As set_capacity(), for a file's size. Holes take memory here, so there is always a limit.
  void set_largest_file(uint64_t bytes) { largest_file_ = bytes; }
  // Allocated by the files under a directory, with those that are removed but still open.
  [[nodiscard]] uint64_t bytes_in_use(const Path& directory = "/") const;
  // Every file under a directory, as full paths.
  [[nodiscard]] std::vector<Path> files(const Path& directory = "/") const;

  // An operator's commands. They are durable at once, and never fail.
  void remove_tree(const Path& directory);
  // Replaces `to` with what reads see in `from`, which is on `source` (this disk or another). The files keep
  // their times, as in a snapshot of a volume.
  void copy_tree(const SimDisk& source, const Path& from, const Path& to);
  // Gives the files under a directory new times, as copying them one by one does.
  void touch_tree(const Path& directory);

 private:
  class Handle;
  static uint64_t next_stamp();
  struct Tally {
    FileTally cached{};
    FileTally durable{};
  };
  struct Inode {
    SimFile content;
    const Handle* locked_by = nullptr;
    uint64_t stamp = next_stamp();  // both of its times, which only touch_tree() moves
    Tally tally{};
  };
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;
  // Creating has no `from`, and removing has no `to`.
  struct EntryChange {
    std::string from;
    std::string to;
    std::shared_ptr<Inode> inode;
  };

  static void apply(const EntryChange& change, Entries& entries);
  DiskFault fault_for(const DiskOperation& operation);
  // Throws for kError and kHalt.
  void strike(DiskFault fault, std::string_view path);
  void require_running() const;
  void require_directory(const std::string& directory) const;
  void change_entry(EntryChange change);
  [[nodiscard]] uint64_t room() const;

  std::function<void(DiskOperation::Kind)> wait_;
  std::function<void(uint64_t, uint64_t)> on_prefetch_;
  bool makes_holes_ = true;
  bool tells_room_ = true;
  bool keeps_tallies_ = true;
  mutable std::recursive_mutex mutex_;  // guards all below, and every inode
  SeededRandom random_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<EntryChange> unsynced_entries_;
  std::set<std::string> directories_{"/"};
  std::map<std::string, Tally> directory_tallies_;
  std::set<std::string> flags_;
  std::map<std::string, std::string> remembered_;
  std::vector<Handle*> handles_;
  std::shared_ptr<std::function<DiskFault(const DiskOperation&)>> hook_;
  std::optional<std::pair<uint64_t, DiskFault>> planned_fault_;
  std::optional<uint64_t> capacity_;
  uint64_t largest_file_ = uint64_t{4} << 30;
  uint64_t changes_ = 0;
  bool halted_ = false;
  bool all_in_memory_ = false;
};

}  // namespace tidemark
