// Bases for a file and a disk that change a few calls, and pass on the others that must be implemented.
#pragma once

#include "io/disk.h"

namespace tidemark {

class ForwardingFile : public File {
 public:
  explicit ForwardingFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  size_t read(uint64_t offset, std::span<char> into) override { return file_->read(offset, into); }
  size_t read_from_device(uint64_t offset, std::span<char> into) override { return read(offset, into); }
  void drop_cached_copy() override {}
  void write(uint64_t offset, Bytes bytes) override { file_->write(offset, bytes); }
  void sync() override { file_->sync(); }
  uint64_t size() override { return file_->size(); }
  void truncate(uint64_t size) override { file_->truncate(size); }
  bool discard(uint64_t offset, uint64_t size) override { return file_->discard(offset, size); }
  bool try_lock() override { return file_->try_lock(); }

 private:
  std::unique_ptr<File> file_;
};

class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& disk) : disk_(disk) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override { return disk_.open(path, mode); }
  bool exists(const Path& path) override { return disk_.exists(path); }
  FileTimes times(const Path& path) override { return disk_.times(path); }
  std::vector<std::string> list(const Path& directory) override { return disk_.list(directory); }
  void make_directory(const Path& directory) override { disk_.make_directory(directory); }
  void sync_directory(const Path& directory) override { disk_.sync_directory(directory); }
  void rename(const Path& from, const Path& to) override { disk_.rename(from, to); }
  void remove(const Path& path) override { disk_.remove(path); }
  Path canonical(const Path& path) override { return disk_.canonical(path); }
  std::optional<uint64_t> free_bytes(const Path& directory) override { return disk_.free_bytes(directory); }

 private:
  Disk& disk_;
};

}  // namespace tidemark
