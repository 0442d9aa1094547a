#include "archive/directory.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "archive/when.h"
#include "store/store.h"

namespace tidemark::archive {
namespace {

SignedFile open_file(Disk& disk, const Path& directory, const FileName& name, const SignedFile::Keys& keys) {
  return {disk, directory / name.text(), name.is_base ? BodyFileKind::kBackup : BodyFileKind::kDelta, keys};
}

std::string problem_with(const Path& directory, const FileName& name, const Error& error) {
  if (Bytes(error.what()).contains(name.text())) return error.what();
  return fmt::format("{}: {}", (directory / name.text()).string(), error.what());
}

// It is the last record, so only that one's checksum follows it.
Note read_note(const SignedFile& file) {
  std::string bytes = Note().encode();
  const uint64_t from_end = std::min(bytes.size() + sizeof(uint32_t), file.size());
  bytes.resize(file.file().read(file.size() - from_end, bytes));
  return Note::decode(bytes);
}

using Files = std::map<std::string, ArchivePoint>;  // by name

// A writer may add and drop files meanwhile. What it drops, its newest file no longer counts on.
Files read_files(Disk& disk, const Path& directory) {
  Files files;
  for (bool changed = true; std::exchange(changed, false);) {
    for (const std::string& text : disk.list(directory)) {
      if (const auto name = FileName::parse(text); name && !files.contains(text))
        files.emplace(text, read_point(disk, directory, *name));
    }
    const std::vector<std::string> names = disk.list(directory);
    changed = std::erase_if(files, [&](const auto& each) {
                return !std::ranges::binary_search(names, each.first);
              }) > 0;
  }
  return files;
}

// Ids give the order, unless they have started again. That shows as an id that comes twice, or as a point
// whose own past comes after it.
std::vector<ArchivePoint*> in_order_of_history(Files& files) {
  std::vector<ArchivePoint*> order;
  for (auto& [name, point] : files) order.push_back(&point);
  std::ranges::sort(order, {}, &ArchivePoint::id);
  bool started_again = std::ranges::adjacent_find(order, {}, &ArchivePoint::id) != order.end();
  const ArchivePoint* before = nullptr;
  for (const ArchivePoint* point : order) {
    if (before != nullptr && point->version < before->version)
      started_again |= !point->readable() || before->position.explains(point->position.point());
    if (point->readable()) before = point;
  }
  if (started_again) std::ranges::stable_sort(order, {}, &ArchivePoint::version);
  return order;
}

// Every parent, and each file that the newest says was kept.
void add_missing(Disk& disk, const Path& directory, Files& files) {
  const auto expect = [&](const FileName& name) {
    if (name.id != 0 && !files.contains(name.text()))
      files.emplace(name.text(), read_point(disk, directory, name));
  };
  std::optional<PointId> complete_from;
  PointId later = UINT64_MAX;
  const std::vector<ArchivePoint*> order = in_order_of_history(files);
  for (const ArchivePoint* point : order | std::views::reverse) {
    if (point->id >= std::exchange(later, point->id)) complete_from.reset();  // an earlier start's newest
    if (!point->readable()) continue;
    if (!complete_from)
      complete_from =
          disk.exists(directory / point->text().append(kFullMark)) ? point->id : point->complete_from;
    expect(point->parent);
    if (point->previous.id >= complete_from) expect(point->previous);
  }
}

void shift_ids(Files& files) {
  PointId last = 0;
  PointId last_written = 0;
  for (ArchivePoint* point : in_order_of_history(files)) {
    const PointId written = point->id;
    if (written <= last) point->id = last + (written > last_written ? written - last_written : 1);
    point->shift = point->id - written;
    last = point->id;
    last_written = written;
  }
  for (auto& [name, point] : files) {
    for (FileName* link : {&point.parent, &point.previous}) {
      const auto found = files.find(link->text());
      *link = found != files.end() ? static_cast<const FileName&>(found->second) : FileName();
    }
  }
}

}  // namespace

bool is_archive(Disk& disk, const Path& directory) {
  return !store_exists(disk, directory) &&
         std::ranges::any_of(disk.list(directory), [](const std::string& name) {
           return name == kLockFile || FileName::parse(name);
         });
}

ArchivePoint read_point(Disk& disk, const Path& directory, const FileName& name) try {
  const SignedFile file = open_file(disk, directory, name, SignedFile::kLabelOnly);
  const Note note = read_note(file);
  if (file.target().version() != name.version || file.header().offer.base.version != note.parent.version ||
      name.is_base != (note.parent.id == 0) || std::max(note.parent.id, note.previous.id) >= name.id ||
      note.parent.version > name.version)
    fail(Code::kCorrupt, "it is not the file that had this name");
  return {name,
          note,
          file.target(),
          file.size(),
          !file.revocations().empty(),
          {},
          file.header().offer.base,
          file.recipients()};
} catch (const Error& error) {
  ArchivePoint point{name};
  point.problem = problem_with(directory, name, error);
  return point;
}

Points read_points(Disk& disk, const Path& directory) {
  Files files = read_files(disk, directory);
  add_missing(disk, directory, files);
  shift_ids(files);
  Points points;
  for (const auto& [name, point] : files) points.emplace(point.id, point);
  const ArchivePoint* newest = last_readable(points);
  for (auto& [id, point] : points) {
    if (!point.readable()) continue;
    const std::string path = directory / point.text();
    const ArchivePoint* parent = point.is_base ? nullptr : &points.at(point.parent.id);
    if (point.position.header.database != newest->position.header.database) {
      point.problem = fmt::format("{} is of another database than {}", path, newest->text());
    } else if (parent != nullptr && parent->readable() && parent->position.point() != point.from) {
      point.problem = fmt::format("{} does not go on from {}", path, parent->text());
    }
  }
  return points;
}

std::string check_file(Disk& disk, const Path& directory, const FileName& name,
                       const SignedFile::BytesRead& progress, const std::vector<FileKey>& keys) try {
  open_file(disk, directory, name, keys.empty() ? SignedFile::kLabelOnly : SignedFile::Keys(keys))
      .check(progress);
  return read_point(disk, directory, name).problem;
} catch (const WrongKey&) {
  throw;
} catch (const Error& error) {
  return problem_with(directory, name, error);
}

BackupSource source_of(Disk& disk, const Path& directory, const Points& points, PointId id,
                       const std::vector<FileKey>& keys) {
  if (const std::string obstacle = obstacle_to(points, id); !obstacle.empty()) {
    fail(Code::kCorrupt,
         "{}, and {} needs it. Nothing was changed. 'tidemark verify' lists the points that are whole",
         obstacle, describe(points.at(id)));
  }
  const Chain chain = chain_of(points, id);
  open_file(disk, directory, *chain.back(), keys);  // so that a wrong key gets no warnings
  BackupSource source(directory / chain.front()->text());
  source.keys = keys;
  for (const ArchivePoint* delta : chain | std::views::drop(1))
    source.deltas.push_back(directory / delta->text());

  std::set<Digest> merged{chain.back()->lists};
  // Earlier points too, since a restored primary may have forgotten what they have.
  for (const ArchivePoint& point : std::views::values(points)) {
    if (!point.has_lists || merged.contains(point.lists)) continue;
    try {
      const SignedFile file = open_file(disk, directory, point, keys);
      if (file.target().header.database == chain.back()->position.header.database) {
        source.revocations.merge(file.revocations(), file.signers());
        file.add_slices_to(source.slices);
      }
      merged.insert(point.lists);
    } catch (const Error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  if (!merged.contains(points.rbegin()->second.lists))
    spdlog::warn(
        "a later file of the archive cannot be read, so repeat any 'tidemark token revoke' made since");
  return source;
}

}  // namespace tidemark::archive
