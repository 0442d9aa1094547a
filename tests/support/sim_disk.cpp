#include "support/sim_disk.h"

#include <algorithm>
#include <atomic>

namespace tidemark {
namespace {

using Kind = DiskOperation::Kind;

std::string full(const Path& path) {
  const std::string& text = path.native();
  const bool plain = text.starts_with('/') && !text.contains("/.") && !text.contains("//");
  std::string result = plain ? text : ("/" / path).lexically_normal().native();
  if (result.size() > 1 && result.ends_with('/')) result.pop_back();
  return result;
}

std::string parent(const std::string& path) { return path.substr(0, std::max<size_t>(1, path.rfind('/'))); }

bool is_under(const std::string& path, const std::string& directory) {
  return directory == "/" ||
         (path.starts_with(directory) && (path.size() == directory.size() || path[directory.size()] == '/'));
}

}  // namespace

class SimDisk::Handle final : public File {
 public:
  Handle(SimDisk& disk, std::string path, std::shared_ptr<Inode> inode, bool writable)
      : disk_(disk), path_(std::move(path)), inode_(std::move(inode)), writable_(writable) {
    disk_.handles_.push_back(this);
  }
  ~Handle() override {
    const std::scoped_lock lock(disk_.mutex_);
    close();
    std::erase(disk_.handles_, this);
  }

  size_t read(uint64_t offset, std::span<char> into) override {
    const auto [lock, fault] = begin(Kind::kRead, offset, into.size());
    disk_.strike(fault, path_);
    const Bytes bytes = content().cached();
    return offset >= bytes.size() ? 0 : bytes.copy(into.data(), into.size(), offset);
  }

  size_t read_from_device(uint64_t offset, std::span<char> into) override {
    const auto [lock, fault] = begin(Kind::kRead, offset, into.size());
    disk_.strike(fault, path_);
    return content().uncached(offset, into.size()).copy(into.data(), into.size());
  }

  void drop_cached_copy() override {
    const std::scoped_lock lock(disk_.mutex_);
    content().evict();
  }

  // Unless all of it does, about half of the file counts as being in memory.
  bool read_if_in_memory(uint64_t offset, std::span<char> into) override {
    const std::scoped_lock lock(disk_.mutex_);
    if (disk_.halted_ || !inode_ || (!disk_.all_in_memory_ && std::popcount(offset) % 2 == 0)) return false;
    const Bytes bytes = content().cached();
    return offset < bytes.size() && bytes.copy(into.data(), into.size(), offset) == into.size();
  }

  void write(uint64_t offset, Bytes bytes) override {
    const auto [lock, fault] = begin(Kind::kWrite, offset, bytes.size());
    const uint64_t fits = content().part_that_fits(offset, bytes.size(), disk_.room());
    const bool fails = fault == DiskFault::kError || fault == DiskFault::kHalt || fault == DiskFault::kFull;
    const Bytes done = bytes.substr(0, fails ? disk_.random_.between(0, fits) : fits);
    content().write(offset, done);
    disk_.strike(fault, path_);
    if (fits < bytes.size() || fault == DiskFault::kFull)
      fail(Code::kNoSpace, "cannot write {}: No space left on device", path_);
    if (done.empty()) return;
    if (fault == DiskFault::kLostWrite) content().lose_last_write();
    if (fault == DiskFault::kMisdirectedWrite) content().misdirect_last_write(disk_.random_);
  }

  void sync() override {
    auto [lock, fault] = begin(Kind::kSync);
    if (fault == DiskFault::kError) content().sync_partly(disk_.random_.chance(0.5) ? 0 : 0.5, disk_.random_);
    disk_.strike(fault, path_);
    content().sync();
    lock.unlock();
    // What is written from here on is not covered.
    if (disk_.wait_) disk_.wait_(Kind::kSync);
  }

  bool raise_tally(const FileTally& tally) override {
    if (!disk_.keeps_tallies_) return false;
    auto [lock, fault] = begin(Kind::kSync);
    if (fault == DiskFault::kFull) return false;
    if ((fault != DiskFault::kError && fault != DiskFault::kHalt) || disk_.random_.chance(0.5))
      inode_->tally.cached = std::max(inode_->tally.cached, tally);
    if (fault == DiskFault::kError) content().sync_partly(0.5, disk_.random_);
    disk_.strike(fault, path_);
    content().sync();
    inode_->tally.durable = inode_->tally.cached;
    lock.unlock();
    if (disk_.wait_) disk_.wait_(Kind::kSync);
    return true;
  }

  bool raise_tally_unsynced(const FileTally& tally) override {
    if (!disk_.keeps_tallies_) return false;
    auto [lock, fault] = begin(Kind::kResize);
    if (fault == DiskFault::kFull) return false;
    if ((fault != DiskFault::kError && fault != DiskFault::kHalt) || disk_.random_.chance(0.5))
      inode_->tally.cached = std::max(inode_->tally.cached, tally);
    disk_.strike(fault, path_);
    return true;
  }

  std::optional<FileTally> tally() override {
    const std::scoped_lock lock(disk_.mutex_);
    content();  // throws after a crash
    return disk_.keeps_tallies_ ? std::optional(inode_->tally.cached) : std::nullopt;
  }

  uint64_t size() override {
    const std::scoped_lock lock(disk_.mutex_);
    return content().cached().size();
  }

  void truncate(uint64_t size) override {
    const auto [lock, fault] = begin(Kind::kResize, size);
    disk_.strike(fault, path_);
    content().truncate(size);
  }

  bool discard(uint64_t offset, uint64_t size) override {
    const auto [lock, fault] = begin(Kind::kDiscard, offset, size);
    disk_.strike(fault, path_);
    if (!disk_.makes_holes_) return false;
    content().discard(offset, size);
    return true;
  }

  void prefetch(uint64_t offset, uint64_t size) override {
    if (disk_.on_prefetch_) disk_.on_prefetch_(offset, size);
  }

  bool try_lock() override {
    const std::scoped_lock lock(disk_.mutex_);
    content();
    if (inode_->locked_by == nullptr) inode_->locked_by = this;
    return inode_->locked_by == this;
  }

  void close() {
    if (inode_ && inode_->locked_by == this) inode_->locked_by = nullptr;
    inode_.reset();
  }
  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] Inode* inode() const { return inode_.get(); }

 private:
  std::pair<std::unique_lock<std::recursive_mutex>, DiskFault> begin(Kind kind, uint64_t offset = 0,
                                                                     uint64_t size = 0) {
    if (!writable_ && kind != Kind::kRead && kind != Kind::kSync) {
      fail(Code::kIo, "{} is open only for reading", path_);
    }
    if ((kind == Kind::kWrite || kind == Kind::kResize) &&
        (offset > disk_.largest_file_ || size > disk_.largest_file_ - offset)) {
      fail(Code::kNoSpace, "cannot write {}: File too large", path_);
    }
    const DiskFault fault = disk_.fault_for({kind, path_, offset, size});
    return {std::unique_lock(disk_.mutex_), fault};
  }

  SimFile& content() {
    disk_.require_running();
    if (!inode_) fail(Code::kIo, "{} was opened before a crash", path_);
    return inode_->content;
  }

  SimDisk& disk_;
  const std::string path_;
  std::shared_ptr<Inode> inode_;
  const bool writable_;
};

std::unique_ptr<File> SimDisk::open(const Path& path, Open mode) {
  const std::string name = full(path);
  if (mode == Open::kCreate && !exists(name)) strike(fault_for({Kind::kCreate, name}), name);
  const std::scoped_lock lock(mutex_);
  require_running();
  if (!entries_.contains(name)) {
    if (mode != Open::kCreate) fail(Code::kIo, "cannot open {}: No such file or directory", name);
    require_directory(parent(name));
    change_entry({{}, name, std::make_shared<Inode>()});
  }
  return std::make_unique<Handle>(*this, name, entries_.at(name), mode != Open::kRead);
}

bool SimDisk::exists(const Path& path) {
  const std::scoped_lock lock(mutex_);
  require_running();
  const std::string name = full(path);
  return entries_.contains(name) || directories_.contains(name);
}

uint64_t SimDisk::next_stamp() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

FileTimes SimDisk::times(const Path& path) {
  const std::scoped_lock lock(mutex_);
  require_running();
  const auto found = entries_.find(full(path));
  if (found == entries_.end()) fail(Code::kIo, "cannot look at {}: No such file or directory", path.string());
  return {found->second->stamp, found->second->stamp};
}

void SimDisk::touch_tree(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  for (const Path& path : files(directory)) entries_.at(path)->stamp = next_stamp();
}

std::vector<std::string> SimDisk::list(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  const std::string name = full(directory);
  require_directory(name);
  std::vector<std::string> names;
  const auto add = [&](const std::string& path) {
    if (path != "/" && parent(path) == name) names.push_back(path.substr(path.rfind('/') + 1));
  };
  for (const auto& [path, inode] : entries_) add(path);
  std::ranges::for_each(directories_, add);
  std::ranges::sort(names);
  return names;
}

void SimDisk::make_directory(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  require_running();
  std::string name = full(directory);
  while (directories_.insert(name).second) name = parent(name);
}

void SimDisk::sync_directory(const Path& directory) {
  const std::string name = full(directory);
  strike(fault_for({Kind::kSyncDirectory, name}), name);
  const std::scoped_lock lock(mutex_);
  require_directory(name);
  std::erase_if(unsynced_entries_, [&](const EntryChange& change) {
    if (parent(change.to.empty() ? change.from : change.to) != name) return false;
    apply(change, durable_entries_);
    return true;
  });
}

bool SimDisk::raise_tally(const Path& directory, const FileTally& tally) {
  if (!keeps_tallies_) return false;
  const std::string name = full(directory);
  {
    const std::scoped_lock lock(mutex_);
    require_directory(name);
    directory_tallies_[name].cached = std::max(directory_tallies_[name].cached, tally);
  }
  sync_directory(name);
  const std::scoped_lock lock(mutex_);
  if (const auto found = directory_tallies_.find(name); found != directory_tallies_.end())
    found->second.durable = found->second.cached;
  return true;
}

FileTally SimDisk::tally(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  require_directory(full(directory));
  return directory_tallies_[full(directory)].cached;
}

void SimDisk::rename(const Path& from, const Path& to) {
  const std::string name = full(from);
  strike(fault_for({Kind::kRename, name}), name);
  const std::scoped_lock lock(mutex_);
  require_directory(parent(full(to)));
  if (!entries_.contains(name)) fail(Code::kIo, "cannot rename {}: No such file", name);
  change_entry({name, full(to), entries_.at(name)});
}

void SimDisk::remove(const Path& path) {
  const std::string name = full(path);
  if (!exists(name)) return;
  strike(fault_for({Kind::kRemove, name}), name);
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(name)) return change_entry({name, {}, entries_.at(name)});
  if (!directories_.contains(name)) return;
  if (!list(name).empty()) fail(Code::kIo, "cannot remove {}: Directory not empty", name);
  remove_tree(name);
}

Path SimDisk::canonical(const Path& path) { return full(path); }

std::optional<uint64_t> SimDisk::free_bytes(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  if (!tells_room_ || halted_ || !directories_.contains(full(directory))) return std::nullopt;
  return room();
}

void SimDisk::raise_flag(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  flags_.insert(name);
}

bool SimDisk::lower_flag(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return flags_.erase(name) != 0;
}

bool SimDisk::remember(const std::string& name, const std::string& words) {
  const std::scoped_lock lock(mutex_);
  if (halted()) return false;
  remembered_[name] = words;
  return true;
}

std::string SimDisk::recall(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return remembered_[name];
}

void SimDisk::crash(std::optional<double> chance_to_last) {
  const std::scoped_lock lock(mutex_);
  restart();
  flags_.clear();
  remembered_.clear();
  const auto draw_chance = [&] {
    return chance_to_last ? *chance_to_last : random_.pick(std::array{0.0, 0.0, 0.5, 0.5, 0.9, 1.0});
  };
  const double entry_chance = draw_chance();
  for (const EntryChange& change : std::exchange(unsynced_entries_, {})) {
    if (random_.chance(entry_chance)) apply(change, durable_entries_);
  }
  entries_ = durable_entries_;
  const auto settle = [&](Tally& tally) {
    if (tally.cached != tally.durable && random_.chance(entry_chance)) tally.durable = tally.cached;
    tally.cached = tally.durable;
  };
  for (const auto& [path, inode] : entries_) {
    inode->content.sync_partly(draw_chance(), random_);
    inode->content.evict();
    settle(inode->tally);
  }
  for (auto& [path, tally] : directory_tallies_) settle(tally);
}

void SimDisk::restart() {
  const std::scoped_lock lock(mutex_);
  for (Handle* handle : handles_) handle->close();
  planned_fault_.reset();
  halted_ = false;
}

void SimDisk::halt() {
  const std::scoped_lock lock(mutex_);
  halted_ = true;
}

bool SimDisk::halted() const {
  const std::scoped_lock lock(mutex_);
  return halted_;
}

void SimDisk::set_fault_hook(std::function<DiskFault(const DiskOperation&)> hook) {
  const std::scoped_lock lock(mutex_);
  hook_ = hook ? std::make_shared<decltype(hook)>(std::move(hook)) : nullptr;
}

void SimDisk::fault_after(uint64_t changes, DiskFault fault) {
  const std::scoped_lock lock(mutex_);
  planned_fault_ = {changes_ + changes, fault};
}

uint64_t SimDisk::changes() const {
  const std::scoped_lock lock(mutex_);
  return changes_;
}

void SimDisk::evict_cache() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [path, inode] : entries_) inode->content.evict();
}

void SimDisk::rot(const Path& file, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  entries_.at(full(file))->content.rot(offset, random_);
}

void SimDisk::set_capacity(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  capacity_ = bytes;
}

uint64_t SimDisk::bytes_in_use(const Path& directory) const {
  const std::scoped_lock lock(mutex_);
  const std::string name = full(directory);
  std::set<const Inode*> inodes;
  for (const auto& [path, inode] : entries_) {
    if (is_under(path, name)) inodes.insert(inode.get());
  }
  for (const Handle* handle : handles_) {
    if (handle->inode() != nullptr && is_under(handle->path(), name)) inodes.insert(handle->inode());
  }
  uint64_t bytes = 0;
  for (const Inode* inode : inodes) bytes += inode->content.allocated_bytes();
  return bytes;
}

std::vector<Path> SimDisk::files(const Path& directory) const {
  const std::scoped_lock lock(mutex_);
  const std::string name = full(directory);
  std::vector<Path> paths;
  for (const auto& [path, inode] : entries_) {
    if (is_under(path, name)) paths.emplace_back(path);
  }
  return paths;
}

void SimDisk::remove_tree(const Path& directory) {
  const std::scoped_lock lock(mutex_);
  const std::string name = full(directory);
  const auto inside = [&](const auto& entry) { return is_under(entry.first, name); };
  std::erase_if(entries_, inside);
  std::erase_if(durable_entries_, inside);
  std::erase_if(directory_tallies_, inside);
  std::erase_if(unsynced_entries_, [&](const EntryChange& change) {
    return is_under(change.to.empty() ? change.from : change.to, name);
  });
  std::erase_if(directories_, [&](const std::string& path) { return path != "/" && is_under(path, name); });
}

void SimDisk::copy_tree(const SimDisk& source, const Path& from, const Path& to) {
  Entries copies;
  std::map<std::string, Tally> tallies;
  {
    const std::scoped_lock lock(source.mutex_);
    for (const auto& [path, tally] : source.directory_tallies_) {
      if (is_under(path, full(from)))
        tallies[full(to / Path(path).lexically_relative(full(from)))] = {tally.cached, tally.cached};
    }
    for (const Path& path : source.files(from)) {
      auto inode = std::make_shared<Inode>();
      inode->content.write(0, source.entries_.at(path)->content.cached());
      inode->content.sync();
      inode->stamp = source.entries_.at(path)->stamp;
      inode->tally.cached = inode->tally.durable = source.entries_.at(path)->tally.cached;
      copies.emplace(full(to / path.lexically_relative(full(from))), std::move(inode));
    }
  }
  const std::scoped_lock lock(mutex_);
  const bool was_halted = std::exchange(halted_, false);
  remove_tree(to);
  make_directory(to);
  for (const auto& [path, inode] : copies) {
    make_directory(parent(path));
    entries_[path] = durable_entries_[path] = inode;
  }
  directory_tallies_.merge(tallies);
  halted_ = was_halted;
}

void SimDisk::apply(const EntryChange& change, Entries& entries) {
  const auto from = entries.find(change.from);
  if (from != entries.end() && from->second == change.inode) entries.erase(from);
  if (!change.to.empty()) entries[change.to] = change.inode;
}

DiskFault SimDisk::fault_for(const DiskOperation& operation) {
  if (wait_) wait_(operation.kind);
  std::unique_lock lock(mutex_);
  require_running();
  if (operation.kind != Kind::kRead) {
    const bool planned = planned_fault_ && planned_fault_->first == changes_;
    ++changes_;
    if (planned) return std::exchange(planned_fault_, {})->second;
  }
  const auto hook = hook_;
  lock.unlock();
  return hook ? (*hook)(operation) : DiskFault::kNone;
}

void SimDisk::strike(DiskFault fault, std::string_view path) {
  if (fault == DiskFault::kHalt) halt();
  if (fault == DiskFault::kHalt || fault == DiskFault::kError)
    fail(Code::kIo, "{}: Input/output error", path);
}

void SimDisk::require_running() const {
  if (halted_) fail(Code::kIo, "the disk has stopped");
}

void SimDisk::require_directory(const std::string& directory) const {
  require_running();
  if (!directories_.contains(directory)) fail(Code::kIo, "{}: No such directory", directory);
}

void SimDisk::change_entry(EntryChange change) {
  apply(change, entries_);
  unsynced_entries_.push_back(std::move(change));
}

uint64_t SimDisk::room() const {
  constexpr uint64_t kPlenty = uint64_t{1} << 50;
  return capacity_ ? *capacity_ - std::min(*capacity_, bytes_in_use()) : kPlenty;
}

}  // namespace tidemark
