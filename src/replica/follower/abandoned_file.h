// One file of JSON Lines in DIR/abandoned.
#pragma once

#include "io/disk.h"
#include "page/cell.h"
#include "text/encodings.h"

namespace tidemark {

// Takes its name only once it is whole and synced, and is never made if it would be empty.
class AbandonedFile {
 public:
  static constexpr std::string_view kFolder = "abandoned";
  static constexpr std::string_view kEnding = ".jsonl";

  AbandonedFile(Disk& disk, Path path)
      : disk_(disk), path_(std::move(path)), partial_(path_.parent_path() / "partial") {}

  void add(Bytes key, std::optional<Bytes> value) {
    value ? append_json_record(pending_, key, *value) : append_json_deletion(pending_, key);
    end_line();
  }

  void add_gap(const KeyRange& gap) {
    append_json_gap(pending_, gap.low, gap.high);
    end_line();
  }

  // For a value whose start is not known.
  void add_suffix(Bytes key, Bytes suffix) {
    append_json_member(pending_ += '{', "key", key);
    append_json_member(pending_ += ',', "appended", suffix);
    pending_ += '}';
    end_line();
  }

  // Returns the number of records.
  uint64_t finish() {
    if (records_ == 0) return 0;
    flush();
    file_->sync();
    file_.reset();
    disk_.rename(partial_, path_);
    disk_.sync_directory(path_.parent_path());
    return records_;
  }

  void discard() {
    if (std::exchange(file_, nullptr)) disk_.remove(partial_);
  }

 private:
  static constexpr size_t kWriteBytes = size_t{1} << 20;

  void end_line() {
    pending_ += '\n';
    ++records_;
    if (pending_.size() >= kWriteBytes) flush();
  }

  void flush() {
    if (!file_) {
      disk_.make_directory(path_.parent_path());
      disk_.remove(partial_);
      file_ = disk_.open(partial_, Open::kCreate);
    }
    file_->write(size_, pending_);
    size_ += pending_.size();
    pending_.clear();
  }

  Disk& disk_;
  const Path path_;
  const Path partial_;
  std::unique_ptr<File> file_;
  std::string pending_;
  uint64_t size_ = 0;
  uint64_t records_ = 0;
};

}  // namespace tidemark
