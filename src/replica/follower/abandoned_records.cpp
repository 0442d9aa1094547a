#include "replica/follower/abandoned_records.h"

#include <spdlog/spdlog.h>

#include "replica/follower/abandoned_file.h"
#include "store/changes.h"
#include "store/disk/failed_reads.h"
#include "store/tree/cell_diff.h"

namespace tidemark {
namespace {

// A stamp also moves when a neighbour is deleted.
Version put_at(const Cell& cell) {
  if (cell.large()) return cell.ref.birth;
  return cell.written != 0 ? cell.written : cell.stamp;
}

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

// There the target has no keys by which to find those that were deleted.
std::vector<KeyRange> dropped_ranges(const Position& held, const Position& target) {
  if (!target.slice) return {};
  return (held.slice ? held.slice->ranges() : SliceRanges({KeyRange()})).without(target.slice->ranges());
}

void visit_changed_gaps(const Snapshot& snapshot, Version since, const KeyRange& range,
                        const std::function<void(const KeyRange&)>& visit) try {
  constexpr size_t kPageBytes = size_t{1} << 20;
  for (std::optional<std::string> from = range.low; from;) {
    Changes page = list_changes(
        snapshot, {.since = since, .range = {*from, range.high}, .most_bytes = kPageBytes}, Access::kOnce);
    for (const Change& change : page.list) {
      if (change.kind == Change::Kind::kEraseRange) visit({change.key, change.value});
    }
    from = std::move(page.next);
  }
} catch (const Error& error) {
  if (error.code() != Code::kCorrupt) throw;  // the caller has met that page too, and reports it
}

// A thief, or a primary that was resumed from an image, can make a second history within one epoch. The two
// may then have parted anywhere in it.
Version last_sure_in_common(const Position& held, const Position& target) {
  const uint64_t epoch = held.point().epoch;
  const bool has_two_histories =
      target.includes(held.point()) ? !supersedes(held.slice, target.slice) : target.point().epoch == epoch;
  if (!has_two_histories) return last_common_version(held, target);
  // Version 1 has no records.
  return std::max<Version>(1, std::ranges::find(held.lineage->epochs(), epoch, &Epoch::id)->after);
}

}  // namespace

void save_abandoned_records(Disk& disk, const Path& directory, const Draft& draft, const Position& held,
                            const Ref& root, const Position& target) {
  const Path folder = directory / AbandonedFile::kFolder;
  // What is abandoned depends on the jump too.
  const Path path =
      folder / fmt::format("{:016}-{:016x}-{:016}{}{}", held.version(), held.point().epoch,
                           target.lineage->latest_jump(), held.slice ? "-slice-" + held.slice->name() : "",
                           AbandonedFile::kEnding);
  // An earlier try got this far, though perhaps not to the sync.
  if (disk.exists(path)) return disk.sync_directory(folder);

  const Version parted = last_sure_in_common(held, target);
  const PageSource& pages = draft.pages();
  AbandonedFile file(disk, path);
  ChangedGaps gaps(draft.base(), parted);
  std::string own_buffer;
  std::string new_buffer;
  uint64_t unreadable = 0;
  const auto wait_for_disk = [&](const Ref& unread) {
    if (unread.birth <= parted) return;
    fail(
        Code::kIo,
        "versions {} to {} are abandoned, and the disk fails to read some of what they changed, which may be "
        "the only copy; check the disk, or move {} away and start with an empty one",
        parted + 1, held.version(), directory.string());
  };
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
    const FailedReads failed_reads;
    try {
      value = pages.value(*own, own_buffer, Access::kOnce);
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      if (failed_reads.any()) wait_for_disk(own->ref);
      ++unreadable;
      return;
    }
    if (other == nullptr || pages.value(*other, new_buffer, Access::kOnce) != value)
      file.add(own->key.str(), value);
  };

  uint64_t records = 0;
  try {
    const uint64_t damaged_pages = diff_cells(pages, draft.base().root(), root, visit, wait_for_disk);
    unreadable += damaged_pages;
    for (const KeyRange& range : dropped_ranges(held, target))
      visit_changed_gaps(draft.base(), parted, range, [&](const KeyRange& gap) { file.add_gap(gap); });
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
  const Path folder = directory / AbandonedFile::kFolder;
  if (!disk.exists(folder)) return {};
  Path newest;
  for (const std::string& name : disk.list(folder)) {
    if (name.ends_with(AbandonedFile::kEnding)) newest = disk.canonical(folder) / name;
  }
  return newest;
} catch (const Error&) {
  return {};  // a node's status answers on a failing disk too
}

}  // namespace tidemark
