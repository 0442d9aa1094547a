#include "io/file_guard.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "io/file_marks.h"
#include "io/posix_disk.h"

namespace tidemark {
namespace {

constexpr auto kBackUpFirst =
    "this process may hold the only whole copy, so run `tidemark backup` before you stop it";
constexpr auto kWaitForCopy = "leave this node running while it puts the file back";
constexpr auto kRestart = "every file has been put back, so restart this node";

struct Facts {
  FileGuard::Identity identity;
  uint64_t size = 0;
  uint32_t names = 0;
};

// Never the times: asking for them makes Linux update them finely, so every later sync writes the inode.
std::optional<Facts> facts_of(int descriptor, const Path& path = {}) {
  struct statx found{};
  if (::statx(descriptor, path.c_str(), AT_EMPTY_PATH, STATX_INO | STATX_SIZE | STATX_NLINK, &found) != 0)
    return std::nullopt;
  return Facts{{uint64_t{found.stx_dev_major} << 32 | found.stx_dev_minor, found.stx_ino},
               found.stx_size,
               found.stx_nlink};
}

// Durably, and with holes where it has zeros.
void copy_to(const Path& path, int source) {
  Disk& disk = posix_disk();
  const Path temporary = Path(path) += ".rescue";
  disk.make_directory(path.parent_path());
  disk.remove(temporary);
  try {
    const auto copy = disk.open(temporary, Open::kCreate);
    // First, so that it is not ahead of the content.
    if (const auto tally = tally_of(source, path); tally && *tally != FileTally()) copy->raise_tally(*tally);
    std::string block(size_t{1} << 20, '\0');
    off_t size = 0;
    for (ssize_t count = 0; (count = ::pread(source, block.data(), block.size(), size)) != 0; size += count) {
      if (count < 0) fail(Code::kIo, "cannot read it: {}", std::generic_category().message(errno));
      const Bytes part = Bytes(block).substr(0, count);
      if (part.find_first_not_of('\0') != Bytes::npos) copy->write(size, part);
    }
    copy->truncate(size);
    copy->sync();
    if (disk.exists(path)) fail(Code::kIo, "another file has taken its name");
    disk.rename(temporary, path);
  } catch (const Error&) {
    disk.remove(temporary);
    throw;
  }
  disk.sync_directory(path.parent_path());
}

}  // namespace

bool FileGuard::covers(const Path& path) const {
  return path.lexically_normal().parent_path() == (directory_ == "." ? "" : directory_);
}

bool FileGuard::guards(const Path& path) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(path);
}

FileGuard::EntryPtr FileGuard::keep(const Path& path, bool in_directory) {
  auto entry = std::make_shared<Entry>();
  // If no descriptor is free, the file's loss can be noticed but not mended.
  entry->kept = Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto facts = facts_of(AT_FDCWD, path);
  if (!facts) fail(Code::kIo, "cannot look at {}: {}", path.string(), std::generic_category().message(errno));
  entry->identity = facts->identity;
  entry->least_size = facts->size;
  entry->in_directory = in_directory;
  return entry;
}

FileGuard::Fate FileGuard::fate_of(const Path& path, const Entry& entry) {
  // The node raises it after a write and lowers it before a cut, so the lesser of the two holds throughout.
  const uint64_t least_before = entry.least_size;
  if (const auto named = facts_of(AT_FDCWD, path)) {
    if (named->identity != entry.identity) return Fate::kReplaced;
    const auto is_short = [&](const Facts& facts) {
      return facts.size < std::min<uint64_t>(least_before, entry.least_size);
    };
    return is_short(*named) && is_short(facts_of(entry.kept.get()).value_or(*named)) ? Fate::kShortened
                                                                                     : Fate::kInPlace;
  }
  // Any other error says nothing of where the file is.
  if (errno != ENOENT && errno != ENOTDIR) return Fate::kInPlace;
  const auto own = facts_of(entry.kept.get());
  return own && own->names == 0 ? Fate::kDeleted : Fate::kMoved;
}

FileGuard::Fate FileGuard::check(const Path& path, const Entry& entry) {
  const Fate fate = fate_of(path, entry);
  // A copy of a file that the node no longer writes is as good as the original.
  if (fate == Fate::kInPlace || (fate == Fate::kDeleted && entry.writers == 0)) return fate;
  const std::lock_guard lock(text_mutex_);
  if (!failed_.exchange(true)) {
    constexpr std::array kWords{"", "deleted", "moved", "replaced", "cut short"};
    cause_ = fmt::format("{} was {} while in use", path.string(), kWords.at(static_cast<size_t>(fate)));
  }
  if (fate != Fate::kDeleted) {
    advice_ = fate == Fate::kMoved ? "move it back, then restart this node" : kBackUpFirst;
  } else if (advice_.empty()) {
    advice_ = kWaitForCopy;
  }
  return fate;
}

void FileGuard::check_files_in_use() {
  for (const auto& [path, entry] : entries_) {
    if (entry->writers > 0) check(path, *entry);
  }
}

void FileGuard::require_intact() const {
  if (!failed_) return;
  const std::lock_guard lock(text_mutex_);
  fail(Code::kIo, "{} ({})", cause_, writers_advice_);
}

std::string FileGuard::failure() const {
  const std::lock_guard lock(text_mutex_);
  return failed_ ? fmt::format("writes have stopped: {}; {}", cause_, advice_) : "";
}

void FileGuard::put_back_if_deleted(const Path& path) {
  const auto found = entries_.find(path);
  if (found == entries_.end() || check(path, *found->second) != Fate::kDeleted || failed_) return;
  copy_to(path, found->second->kept.get());
  found->second = keep(path, found->second->in_directory);
}

FileGuard::EntryPtr FileGuard::open(const Path& path, bool changes, const std::function<void()>& open) {
  const std::lock_guard lock(mutex_);
  check_files_in_use();
  put_back_if_deleted(path);
  if (changes) require_intact();
  open();
  auto found = entries_.find(path);
  if (found == entries_.end()) found = entries_.emplace(path, keep(path, covers(path))).first;
  if (changes) ++found->second->writers;
  return found->second;
}

void FileGuard::move(const Path& from, const Path& to, const std::function<void()>& move) {
  // Declared first, so that the last close of a large file, which frees its blocks, holds no lock.
  decltype(entries_)::node_type moved;
  decltype(entries_)::node_type overwritten;
  const std::lock_guard lock(mutex_);
  check_files_in_use();
  if (!to.empty()) put_back_if_deleted(from);
  require_intact();
  move();
  moved = entries_.extract(from);
  overwritten = entries_.extract(to);
  if (moved && !to.empty()) entries_.emplace(to, moved.mapped());
}

void FileGuard::before_write(const Entry& entry) {
  // The write may make a file that was cut short long again, with a hole.
  if (::lseek(entry.kept.get(), 0, SEEK_END) < static_cast<off_t>(entry.least_size)) {
    const std::lock_guard lock(mutex_);
    check_files_in_use();
  }
  if (entry.in_directory) require_intact();
}

void FileGuard::after_sync(const Entry& entry) {
  const std::lock_guard lock(mutex_);
  check_files_in_use();
  if (entry.in_directory) require_intact();
}

std::vector<Path> FileGuard::review(bool last) {
  std::unique_lock lock(mutex_);
  std::vector<std::pair<Path, EntryPtr>> due;
  bool all_due = true;
  for (const auto& [path, entry] : entries_) {
    const Fate fate = check(path, *entry);
    // Ours must not be mixed with someone else's files.
    if (fate != Fate::kInPlace && fate != Fate::kDeleted) return {};
    const bool seen = std::exchange(entry->seen_deleted, fate == Fate::kDeleted);
    if (entry->seen_deleted) due.emplace_back(path, entry);
    all_due &= seen || last || !entry->seen_deleted;
  }
  if (!all_due || due.empty()) return {};
  // Nothing changes the directory any more, and reads must not wait for a long copy.
  if (failed_) lock.unlock();
  std::vector<Path> restored;
  std::string advice = kRestart;
  for (const auto& [path, entry] : due) {
    try {
      copy_to(path, entry->kept.get());
      EntryPtr copy = keep(path, entry->in_directory);
      const auto relock = lock ? std::unique_lock<std::mutex>() : std::unique_lock(mutex_);
      entries_[path] = std::move(copy);
      restored.push_back(path);
    } catch (const Error& error) {
      advice = fmt::format("it cannot be put back yet ({}); {}", error.what(), kBackUpFirst);
      const std::lock_guard text(text_mutex_);
      if (!failed_.exchange(true)) cause_ = fmt::format("{} was deleted while in use", path.string());
      break;
    }
  }
  const std::lock_guard text(text_mutex_);
  if (failed_) advice_ = std::move(advice);
  return restored;
}

}  // namespace tidemark
