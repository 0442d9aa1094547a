#include "io/posix_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <cerrno>
#include <system_error>

#include "io/allocating_file.h"
#include "io/descriptor_reserve.h"
#include "io/file_guard.h"
#include "io/file_marks.h"
#include "io/forks.h"
#include "io/note_times.h"
#include "io/prefetcher.h"
#include "io/residency.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail_to(std::string_view action, const Path& path, int number = errno) {
  const bool no_descriptor = number == EMFILE || number == ENFILE;
  if (no_descriptor) note_out_of_descriptors();
  const bool full = number == ENOSPC || number == EDQUOT || number == EFBIG;
  fail(full || no_descriptor ? Code::kNoSpace : Code::kIo, "cannot {} {}: {}", action, path.string(),
       std::generic_category().message(number));
}

// The result of a std::filesystem call that reports through the error code it is given.
template <class Call>
auto checked(std::string_view action, const Path& path, const Call& call) {
  std::error_code error;
  auto result = call(error);
  if (error) fail_to(action, path, error.value());
  return result;
}

Path or_current(const Path& directory) { return directory.empty() ? "." : directory; }

off_t to_offset(uint64_t value) { return static_cast<off_t>(value); }

class PosixFile final : public AllocatingFile {
 public:
  PosixFile(Path path, int flags, FileGuard* guard = nullptr)
      : path_(std::move(path)), guard_(guard), descriptor_(open(flags)) {}
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override {
    prefetcher_.stop();
    // A child that is about to exec shares the lock, so closing alone would not free it.
    if (locked_) ::flock(fd_, LOCK_UN);
    if (guarded_) --guarded_->writers;
  }

  size_t read(uint64_t offset, std::span<char> into) override {
    const bool patient = PatientReads::active();
    std::optional<uint64_t> turn;
    if (patient && !into.empty() && !residency_.in_memory(offset, into.size()))
      turn = prefetcher_.take_turn(offset, into.size());
    const Instant began = std::chrono::steady_clock::now();
    size_t done = 0;
    while (done < into.size()) {
      const auto count =
          TEMP_FAILURE_RETRY(::pread(fd_, into.data() + done, into.size() - done, to_offset(offset + done)));
      if (count < 0) fail_to("read", path_);
      if (count == 0) break;
      done += static_cast<size_t>(count);
    }
    if (turn) prefetcher_.end_turn(*turn);
    if (!patient) prefetcher_.note_wait(std::chrono::steady_clock::now() - began);
    return done;
  }

  bool read_if_in_memory(uint64_t offset, std::span<char> into) override {
    if (!refuses_nowait_.load(std::memory_order_relaxed)) {
      const iovec buffer{into.data(), into.size()};
      const ssize_t count = ::preadv2(fd_, &buffer, 1, to_offset(offset), RWF_NOWAIT);
      if (count >= 0 || errno != EOPNOTSUPP) return count == std::ssize(into);
      refuses_nowait_ = true;
    }
    return residency_.in_memory(offset, into.size()) &&
           ::pread(fd_, into.data(), into.size(), to_offset(offset)) == std::ssize(into);
  }

  bool may_be_in_memory(uint64_t offset, uint64_t size) override {
    return residency_.in_memory(offset, size);
  }

  size_t read_from_device(uint64_t offset, std::span<char> into) override {
    const Descriptor direct = open_descriptor(fmt::format("/proc/self/fd/{}", fd_), O_RDONLY | O_DIRECT);
    // A file system that has no device, such as tmpfs, may refuse. That is no damage.
    if (direct.get() < 0) return read(offset, into);
    constexpr size_t kAlignment = 4096;
    const size_t skipped = offset % kAlignment;
    const size_t size = (skipped + into.size() + kAlignment - 1) / kAlignment * kAlignment;
    std::vector<char, boost::alignment::aligned_allocator<char, kAlignment>> blocks(size);
    const auto count =
        TEMP_FAILURE_RETRY(::pread(direct.get(), blocks.data(), size, to_offset(offset - skipped)));
    if (count < 0 && errno == EINVAL) return read(offset, into);
    if (count < 0) fail_to("read", path_);
    const Bytes got(blocks.data(), static_cast<size_t>(count));
    return got.copy(into.data(), into.size(), std::min(skipped, got.size()));
  }

  void drop_cached_copy() override { ::posix_fadvise(fd_, 0, 0, POSIX_FADV_DONTNEED); }

  void write(uint64_t offset, Bytes bytes) override {
    if (bytes.empty()) return;
    before_write();
    while (!bytes.empty()) {
      const auto count = TEMP_FAILURE_RETRY(::pwrite(fd_, bytes.data(), bytes.size(), to_offset(offset)));
      if (count <= 0) fail_to("write", path_, count == 0 ? EIO : errno);
      offset += static_cast<uint64_t>(count);
      bytes.remove_prefix(static_cast<size_t>(count));
    }
    if (guarded_) guarded_->grew_to(offset);
  }

  void write_sector(uint64_t offset, Bytes sector) override {
    alignas(512) std::array<char, 512> aligned{};
    TIDEMARK_CHECK(sector.copy(aligned.data(), aligned.size()) == sector.size());
    before_write();
    const bool direct = ::fcntl(fd_, F_SETFL, O_DIRECT) == 0 &&
                        TEMP_FAILURE_RETRY(::pwrite(fd_, aligned.data(), sector.size(), to_offset(offset))) ==
                            std::ssize(sector);
    const int refusal = errno;
    ::fcntl(fd_, F_SETFL, 0);
    if (direct) return;
    // As from a device with larger sectors, or a file system with no device.
    if (refusal != EINVAL) fail_to("write", path_, refusal);
    write(offset, sector);
  }

  void sync() override {
    check_sync(TEMP_FAILURE_RETRY(::fdatasync(fd_)));
    if (guarded_) guard_->after_sync(*guarded_);
  }
  // With no flag that waits, it leaves a failed write for sync() to report.
  void begin_sync() override { ::sync_file_range(fd_, 0, 0, SYNC_FILE_RANGE_WRITE); }
  void sync_entries() { check_sync(TEMP_FAILURE_RETRY(::fsync(fd_))); }

  // Not fstat: asking for a file's times makes Linux update them finely, so every later sync writes the
  // inode.
  uint64_t size() override {
    const off_t end = ::lseek(fd_, 0, SEEK_END);
    if (end < 0) fail_to("get the size of", path_);
    return static_cast<uint64_t>(end);
  }

  uint64_t occupied_bytes() override {
    struct stat status{};
    if (::fstat(fd_, &status) != 0) fail_to("get the size of", path_);
    return status.st_nlink > 1 ? 0 : static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
  }

  uint64_t next_hole(uint64_t offset) override {
    const off_t hole = ::lseek(fd_, to_offset(offset), SEEK_HOLE);
    if (hole < 0 && errno != ENXIO) fail_to("look for holes in", path_);
    return hole < 0 ? offset : static_cast<uint64_t>(hole);
  }

  void truncate(uint64_t size) override {
    before_write();
    if (guarded_) guarded_->least_size = std::min<uint64_t>(guarded_->least_size, size);
    if (TEMP_FAILURE_RETRY(::ftruncate(fd_, to_offset(size))) != 0) fail_to("resize", path_);
  }

  bool allocate(uint64_t bytes) override {
    before_write();
    if (TEMP_FAILURE_RETRY(::fallocate(fd_, FALLOC_FL_KEEP_SIZE, 0, to_offset(bytes))) != 0)
      return errno == ENOSPC || errno == EDQUOT;
    // ZFS reports success and takes nothing.
    return occupied_bytes() >= bytes;
  }

  bool discard(uint64_t offset, uint64_t size) override {
    if (size == 0) return true;
    before_write();
    constexpr int kPunch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (TEMP_FAILURE_RETRY(::fallocate(fd_, kPunch, to_offset(offset), to_offset(size))) == 0) return true;
    // Splitting an extent can itself need room.
    if (errno != EOPNOTSUPP && errno != ENOSPC) fail_to("give back space in", path_);
    return false;
  }

  void prefetch(uint64_t offset, uint64_t size) override {
    // A size of zero would mean the rest of the file.
    if (size != 0) prefetcher_.add(offset, size);
  }

  bool raise_tally(const FileTally& tally) override {
    if (!raise_tally_unsynced(tally)) return false;
    sync_entries();
    return true;
  }

  bool raise_tally_unsynced(const FileTally& tally) override {
    return tidemark::raise_tally(fd_, path_, tally);
  }

  std::optional<FileTally> tally() override { return tally_of(fd_, path_); }

  bool try_lock() override {
    // NFS gives an exclusive lock only to a writer.
    const int kind = (::fcntl(fd_, F_GETFL) & O_ACCMODE) == O_RDONLY ? LOCK_SH : LOCK_EX;
    if (TEMP_FAILURE_RETRY(::flock(fd_, kind | LOCK_NB)) == 0) {
      locked_.emplace(fd_);
      if (guard_ != nullptr && !guarded_) guarded_ = guard_->open(path_, true, [] {});
      return true;
    }
    if (errno != EWOULDBLOCK) fail_to("lock", path_);
    return false;
  }

  [[nodiscard]] bool is_at(const Path& path) const {
    struct stat own{};
    struct stat named{};
    return ::fstat(fd_, &own) == 0 && ::stat(path.c_str(), &named) == 0 && own.st_dev == named.st_dev &&
           own.st_ino == named.st_ino;
  }

  void stop_read_ahead() const { ::posix_fadvise(fd_, 0, 0, POSIX_FADV_RANDOM); }

 private:
  Descriptor open(int flags) {
    Descriptor opened;
    const auto open_it = [&] {
      opened = open_descriptor(path_, flags);
      if (opened.get() < 0) fail_to("open", path_);
    };
    if (guard_ == nullptr || !guard_->covers(path_)) {
      open_it();
    } else if ((flags & O_ACCMODE) == O_RDONLY) {
      guard_->open(path_, false, open_it);
    } else {
      guarded_ = guard_->open(path_, true, open_it);
    }
    return opened;
  }

  void before_write() const {
    if (guarded_) guard_->before_write(*guarded_);
  }

  // Never kNoSpace, which callers take as safe to retry: the kernel may have dropped the unwritten bytes.
  void check_sync(long result) const {
    if (result == 0) return;
    fail(Code::kIo, "cannot sync {}: {}", path_.string(), std::generic_category().message(errno));
  }

  Path path_;
  FileGuard* guard_;
  FileGuard::EntryPtr guarded_;  // only if it is open for writing
  Descriptor descriptor_;
  const int fd_ = descriptor_.get();
  Prefetcher prefetcher_{fd_};
  std::atomic<bool> refuses_nowait_ = false;
  Residency residency_{fd_};
  std::optional<KeptFromChildren> locked_;
};

constexpr auto kSharedMemory = "/dev/shm";

// Whether a directory's sync can stand in for that of a file's attribute which was set before it. FUSE may
// not pass that sync on, and Btrfs saves only the directory.
bool directory_sync_suffices(const Path& path) {
  struct statfs found{};
  return ::statfs(path.c_str(), &found) == 0 &&
         (found.f_type == EXT4_SUPER_MAGIC || found.f_type == XFS_SUPER_MAGIC || found.f_type == TMPFS_MAGIC);
}

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(FileGuard* guard = nullptr) : guard_(guard) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override {
    if (mode == Open::kRead) return std::make_unique<PosixFile>(path, O_RDONLY, guard_);
    auto file = std::make_unique<PosixFile>(path, mode == Open::kCreate ? O_RDWR | O_CREAT : O_RDWR, guard_);
    // A page's neighbours in the file are rarely the next ones wanted. Walks name those with prefetch().
    file->stop_read_ahead();
    return file;
  }

  bool exists(const Path& path) override {
    return checked("look for", path, [&](auto& error) { return fs::exists(path, error); });
  }

  FileTimes times(const Path& path) override {
    struct statx found{};
    if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_CTIME, &found) != 0) fail_to("look at", path);
    const auto nanoseconds = [](const statx_timestamp& time) {
      return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
    };
    return {(found.stx_mask & STATX_BTIME) != 0 ? nanoseconds(found.stx_btime) : 0,
            nanoseconds(found.stx_ctime)};
  }

  uint64_t identity(const Path& path) override { return identity_of(path); }

  void let_all_read(const Path& path) override {
    if (is_dated_ahead(path)) return;
    // Others can write to its folder, and could have put a link or a pipe there.
    const Descriptor file = open_descriptor(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    if (file.get() < 0) fail_to("open", path);
    if (::fchmod(file.get(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH) != 0) fail_to("set the mode of", path);
    freeze_access_time(file.get());
    if (!date_ahead(path)) fail_to("set the times of", path);
    // A sync of the data alone would leave all that out.
    if (::fsync(file.get()) != 0) fail_to("sync", path);
  }

  std::vector<std::string> list(const Path& directory) override {
    return checked("list", directory, [&](auto& error) {
      std::vector<std::string> names;
      for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
        names.push_back(entry->path().filename());
      }
      std::ranges::sort(names);
      return names;
    });
  }

  void make_directory(const Path& directory) override {
    const Path full = canonical(directory);
    if (!exists(full.parent_path())) make_directory(full.parent_path());
    const bool made = checked("create the directory", directory,
                              [&](auto& error) { return fs::create_directory(full, error); });
    // One that is already there may be from a process that died before this sync.
    if (made || ::access(full.parent_path().c_str(), R_OK | W_OK) == 0) sync_directory(full.parent_path());
  }

  void sync_directory(const Path& directory) override {
    open_directory(or_current(directory))->sync_entries();
  }

  bool raise_tally(const Path& directory, const FileTally& tally) override {
    return directory_sync_suffices(directory) && open_directory(directory)->raise_tally(tally);
  }

  FileTally tally(const Path& directory) override {
    return open_directory(directory)->tally().value_or(FileTally());
  }

  void rename(const Path& from, const Path& to) override {
    move(from, to, [&] {
      if (::rename(from.c_str(), to.c_str()) != 0) fail_to("rename", from);
    });
  }

  void remove(const Path& path) override {
    move(path, {}, [&] { checked("remove", path, [&](auto& error) { return fs::remove(path, error); }); });
  }

  Path canonical(const Path& path) override {
    const Path absolute =
        checked("resolve", path, [&](auto& error) { return fs::absolute(or_current(path), error); });
    const Path full =
        checked("resolve", path, [&](auto& error) { return fs::weakly_canonical(absolute, error); });
    // A path that does not exist yet keeps its trailing slash, and would get another name once it does.
    return full.has_filename() ? full : full.parent_path();
  }

  std::optional<uint64_t> free_bytes(const Path& directory) override {
    struct statvfs figures{};
    if (TEMP_FAILURE_RETRY(::statvfs(or_current(directory).c_str(), &figures)) != 0) return std::nullopt;
    return free_bytes_by(figures);
  }

  void raise_flag(const std::string& name) override {
    if (const int flag = ::shm_open(name.c_str(), O_CREAT | O_EXCL | O_RDONLY, 0600); flag >= 0)
      ::close(flag);
  }
  bool lower_flag(const std::string& name) override { return ::shm_unlink(name.c_str()) == 0; }

  // A symbolic link takes no descriptor, and no page of a memory that may be full.
  bool remember(const std::string& name, const std::string& words) override {
    const std::string link = kSharedMemory + name;
    const std::string next = link + ".new";
    const auto make = [&] { return ::symlink(words.c_str(), next.c_str()) == 0; };
    if ((make() || (::unlink(next.c_str()) == 0 && make())) && ::rename(next.c_str(), link.c_str()) == 0) {
      date_ahead(link);
      return true;
    }
    ::unlink(link.c_str());
    return false;
  }
  std::string recall(const std::string& name) override {
    std::error_code missing;
    return fs::read_symlink(kSharedMemory + name, missing).string();
  }

  bool can_set_change_time(const Path& path) override {
    constexpr time_t kLongAgo = 1'000'000'000;
    const std::array<timespec, 2> set{{{.tv_sec = kLongAgo}, {.tv_sec = kLongAgo}}};
    if (::utimensat(AT_FDCWD, path.c_str(), set.data(), 0) != 0) return false;
    const bool follows = times(path).changed / 1'000'000'000 == kLongAgo;
    ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
    return follows;
  }

  [[nodiscard]] std::string failure() const override { return guard_ != nullptr ? guard_->failure() : ""; }

 private:
  void move(const Path& from, const Path& to, const std::function<void()>& change) {
    if (guard_ != nullptr && (guard_->covers(from) || guard_->guards(from))) {
      guard_->move(from, to, change);
    } else {
      change();
    }
  }

  // A store's own stays open. Its sync follows changes that cannot be taken back, so it must not fail for
  // want of a descriptor.
  std::shared_ptr<PosixFile> open_directory(const Path& directory) {
    const auto open_it = [&] { return std::make_shared<PosixFile>(directory, O_RDONLY | O_DIRECTORY); };
    if (guard_ == nullptr || !guard_->covers(directory / "file")) return open_it();
    const std::lock_guard lock(directory_mutex_);
    if (!own_directory_ || !own_directory_->is_at(directory)) own_directory_ = open_it();
    return own_directory_;
  }

  FileGuard* guard_;
  std::mutex directory_mutex_;
  std::shared_ptr<PosixFile> own_directory_;
};

}  // namespace

// ramfs, tmpfs without a size and some network mounts give zeros, and others -1 or a token size.
std::optional<uint64_t> free_bytes_by(const struct statvfs& figures) {
  constexpr uint64_t kSmallestDisk = uint64_t{64} << 10;
  uint64_t total = 0;
  if (__builtin_mul_overflow(figures.f_blocks, figures.f_frsize, &total) || total < kSmallestDisk ||
      total > UINT64_MAX / 2 || figures.f_bavail > figures.f_blocks || figures.f_bfree > figures.f_blocks)
    return std::nullopt;
  return figures.f_bavail * figures.f_frsize;
}

Disk& posix_disk() {
  static auto& disk = *new PosixDisk;
  return disk;
}

std::unique_ptr<Disk> make_guarded_disk(FileGuard& guard) { return std::make_unique<PosixDisk>(&guard); }

}  // namespace tidemark
