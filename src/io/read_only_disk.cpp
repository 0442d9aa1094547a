#include "io/read_only_disk.h"

namespace tidemark {
namespace {

class ReadOnlyFile final : public File {
 public:
  // Null stands for one that was not created, which is empty.
  explicit ReadOnlyFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  size_t read(uint64_t offset, std::span<char> into) override {
    return file_ ? file_->read(offset, into) : 0;
  }
  size_t read_from_device(uint64_t offset, std::span<char> into) override {
    return file_ ? file_->read_from_device(offset, into) : 0;
  }
  void drop_cached_copy() override {
    if (file_) file_->drop_cached_copy();
  }
  void prefetch(uint64_t offset, uint64_t size) override {
    if (file_) file_->prefetch(offset, size);
  }
  uint64_t size() override { return file_ ? file_->size() : 0; }
  std::optional<FileTally> tally() override { return file_ ? file_->tally() : std::nullopt; }
  bool try_lock() override { return !file_ || file_->try_lock(); }

  void write(uint64_t /*offset*/, Bytes /*bytes*/) override {}
  void sync() override {}
  void truncate(uint64_t /*size*/) override {}
  bool discard(uint64_t /*offset*/, uint64_t /*size*/) override { return false; }

 private:
  std::unique_ptr<File> file_;
};

class ReadOnlyDisk final : public Disk {
 public:
  explicit ReadOnlyDisk(Disk& disk) : disk_(disk) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override {
    const bool is_new = mode == Open::kCreate && !exists(path);
    return std::make_unique<ReadOnlyFile>(is_new ? nullptr : disk_.open(path, Open::kRead));
  }
  bool exists(const Path& path) override { return disk_.exists(path); }
  FileTimes times(const Path& path) override { return disk_.exists(path) ? disk_.times(path) : FileTimes(); }
  uint64_t identity(const Path& path) override { return disk_.exists(path) ? disk_.identity(path) : 0; }
  std::string recall(const std::string& name) override { return disk_.recall(name); }
  std::vector<std::string> list(const Path& directory) override { return disk_.list(directory); }
  FileTally tally(const Path& directory) override { return disk_.tally(directory); }
  Path canonical(const Path& path) override { return disk_.canonical(path); }
  std::optional<uint64_t> free_bytes(const Path& directory) override { return disk_.free_bytes(directory); }

  void make_directory(const Path& /*directory*/) override {}
  void sync_directory(const Path& /*directory*/) override {}
  void rename(const Path& /*from*/, const Path& /*to*/) override {}
  void remove(const Path& /*path*/) override {}

 private:
  Disk& disk_;
};

}  // namespace

std::unique_ptr<File> make_empty_file() { return std::make_unique<ReadOnlyFile>(nullptr); }

std::unique_ptr<Disk> make_read_only_disk(Disk& disk) { return std::make_unique<ReadOnlyDisk>(disk); }

}  // namespace tidemark
