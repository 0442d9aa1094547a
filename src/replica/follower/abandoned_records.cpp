#include "replica/follower/abandoned_records.h"

#include <spdlog/spdlog.h>

#include "store/changes.h"
#include "store/tree/cell_diff.h"
#include "text/encodings.h"

namespace tidemark {
namespace {

constexpr std::string_view kFolder = "abandoned";
constexpr std::string_view kEnding = ".jsonl";
constexpr size_t kWriteBytes = size_t{1} << 20;

// A stamp also moves when a neighbour is deleted.
Version put_at(const Cell& cell) {
  if (cell.large()) return cell.ref.birth;
  return cell.written != 0 ? cell.written : cell.stamp;
}

// Takes its name only once it is whole and synced, and is never made if it would be empty.
class RecordFile {
 public:
  RecordFile(Disk& disk, Path path)
      : disk_(disk), path_(std::move(path)), partial_(path_.parent_path() / "partial") {}

  void add(Bytes key, std::optional<Bytes> value) {
    value ? append_json_record(pending_, key, *value) : append_json_deletion(pending_, key);
    end_line();
  }

  void add_gap(const KeyRange& gap) {
    append_json_gap(pending_, gap.low, gap.high);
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

// The gaps between a tree's keys from which a key may have been deleted after `since`, asked for in key
// order.
class ChangedGaps {
 public:
  ChangedGaps(const Snapshot& snapshot, Version since) : snapshot_(snapshot), since_(since) {}

  // The rest of the gap that an absent key lies in, once for each gap.
  std::optional<KeyRange> from(const std::string& key) try {
    if (!next_ || key < *next_) return std::nullopt;
    next_ = list_changes(snapshot_, {since_, {key, {}}, 0}, Access::kOnce).next;
    if (next_ != key) return std::nullopt;
    const std::string end = list_changes(snapshot_, {since_, {key, {}}, 1}, Access::kOnce).list.at(0).value;
    next_ = end.empty() ? std::nullopt : std::optional(end);
    return KeyRange{key, end};
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    return std::nullopt;  // the caller meets that page too, and reports it
  }

 private:
  const Snapshot& snapshot_;
  const Version since_;
  std::optional<std::string> next_ = "";  // no new gap begins before this
};

}  // namespace

void save_abandoned_records(Disk& disk, const Path& directory, const Draft& draft, const Position& held,
                            const Ref& root, const Position& target) {
  const Path folder = directory / kFolder;
  // What is abandoned depends on the jump too.
  const Path path = folder / fmt::format("{:016}-{:016x}-{:016}{}", held.version(), held.point().epoch,
                                         target.lineage->latest_jump(), kEnding);
  // An earlier try got this far, though perhaps not to the sync.
  if (disk.exists(path)) return disk.sync_directory(folder);

  const Version parted = last_common_version(held, target);
  const PageSource& pages = draft.pages();
  RecordFile file(disk, path);
  ChangedGaps gaps(draft.base(), parted);
  std::string own_buffer;
  std::string new_buffer;
  uint64_t unreadable = 0;
  const auto visit = [&](const Cell* own, const Cell* other) {
    if (own == nullptr) {
      // The new history can define a slice with keys that this node never had.
      if (held.slice && !held.slice->ranges().contains(other->key.str())) return;
      if (put_at(*other) <= parted) return file.add(other->key.str(), std::nullopt);
      // Neither tree can tell whether the new history's key existed when they parted.
      if (const auto gap = gaps.from(other->key.str())) file.add_gap(*gap);
      return;
    }
    if (put_at(*own) <= parted) return;
    Bytes value;
    try {
      value = pages.value(*own, own_buffer, Access::kOnce);
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      ++unreadable;
      return;
    }
    if (other == nullptr || pages.value(*other, new_buffer, Access::kOnce) != value)
      file.add(own->key.str(), value);
  };

  uint64_t records = 0;
  try {
    const uint64_t damaged_pages = diff_cells(pages, draft.base().root(), root, visit);
    unreadable += damaged_pages;
    records = file.finish();
  } catch (const Error&) {
    file.discard();
    throw;
  }
  if (records > 0) {
    spdlog::warn(
        "giving up versions {} to {}; what they changed is in the {} lines of {}, for 'tidemark import'",
        parted + 1, held.version(), records, path.string());
  }
  if (unreadable > 0)
    spdlog::error("{} damaged pages of the abandoned versions could not be saved", unreadable);
}

Path newest_abandoned_file(Disk& disk, const Path& directory) try {
  const Path folder = directory / kFolder;
  if (!disk.exists(folder)) return {};
  Path newest;
  for (const std::string& name : disk.list(folder)) {
    if (name.ends_with(kEnding)) newest = disk.canonical(folder) / name;
  }
  return newest;
} catch (const Error&) {
  return {};  // a node's status answers on a failing disk too
}

}  // namespace tidemark
