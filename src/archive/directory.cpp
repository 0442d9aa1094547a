#include "archive/directory.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "archive/when.h"
#include "store/store.h"

namespace tidemark::archive {
namespace {

SignedFile open_file(Disk& disk, const Path& directory, const FileName& name) {
  return {disk, directory / name.text(), name.is_base ? BodyFileKind::kBackup : BodyFileKind::kDelta};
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

}  // namespace

bool is_archive(Disk& disk, const Path& directory) {
  return !store_exists(disk, directory) &&
         std::ranges::any_of(disk.list(directory), [](const std::string& name) {
           return name == kLockFile || FileName::parse(name);
         });
}

ArchivePoint read_point(Disk& disk, const Path& directory, const FileName& name) try {
  const SignedFile file = open_file(disk, directory, name);
  const Note note = read_note(file);
  if (file.target().version() != name.version || file.header().offer.base.version != note.parent.version ||
      name.is_base != (note.parent.id == 0) || std::max(note.parent.id, note.previous.id) >= name.id)
    fail(Code::kCorrupt, "it is not the file that had this name");
  return {name, note, file.target(), file.size(), !file.revocations().empty()};
} catch (const Error& error) {
  ArchivePoint point{name};
  point.problem = problem_with(directory, name, error);
  return point;
}

Points read_points(Disk& disk, const Path& directory) {
  Points points;
  // A writer may add and drop files meanwhile. What it drops, its newest file no longer counts on.
  for (bool changed = true; std::exchange(changed, false);) {
    for (const std::string& text : disk.list(directory)) {
      if (const auto name = FileName::parse(text); name && !points.contains(name->id))
        points.emplace(name->id, read_point(disk, directory, *name));
    }
    const std::vector<std::string> names = disk.list(directory);
    changed = std::erase_if(points, [&](const auto& each) {
                return !std::ranges::binary_search(names, each.second.text());
              }) > 0;
  }
  const ArchivePoint* newest = last_readable(points);
  const auto expect = [&](const FileName& name) {
    if (name.id != 0 && !points.contains(name.id)) points.emplace(name.id, read_point(disk, directory, name));
  };
  for (auto each = points.end(); newest != nullptr && each != points.begin();) {
    ArchivePoint& point = (--each)->second;
    expect(point.parent);
    if (point.previous.id >= newest->complete_from) expect(point.previous);
    if (point.readable() && point.position.header.database != newest->position.header.database)
      point.problem = fmt::format("{} is of another database than {}", (directory / point.text()).string(),
                                  newest->text());
  }
  return points;
}

std::string check_file(Disk& disk, const Path& directory, const FileName& name,
                       const SignedFile::BytesRead& progress) try {
  open_file(disk, directory, name).check(progress);
  return read_point(disk, directory, name).problem;
} catch (const Error& error) {
  return problem_with(directory, name, error);
}

BackupSource source_of(Disk& disk, const Path& directory, const Points& points, PointId id) {
  if (const std::string obstacle = obstacle_to(points, id); !obstacle.empty()) {
    fail(Code::kCorrupt,
         "{}, and {} needs it. Nothing was changed. 'tidemark verify' lists the points that are whole",
         obstacle, describe(points.at(id)));
  }
  const Chain chain = chain_of(points, id);
  BackupSource source(directory / chain.front()->text());
  for (const ArchivePoint* delta : chain | std::views::drop(1))
    source.deltas.push_back(directory / delta->text());

  std::set<Digest> merged{chain.back()->lists};
  for (const auto& [later, point] : std::ranges::subrange(points.upper_bound(id), points.end())) {
    if (!point.has_lists || merged.contains(point.lists)) continue;
    try {
      const SignedFile file = open_file(disk, directory, point);
      if (file.target().header.database == chain.back()->position.header.database) {
        source.revocations.merge(file.revocations(), file.header().key);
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
