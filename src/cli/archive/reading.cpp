#include "cli/archive/reading.h"

#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

const uint64_t kStartMs = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);

archive::Points read_and_check(const Path& directory, const std::vector<FileKey>& keys) {
  Disk& disk = system_environment().disk;
  const archive::Points listed = archive::read_points(disk, directory);
  double total = 1;
  for (const auto& [id, point] : listed) total += point.bytes;
  Progress progress("Verifying");
  uint64_t done = 0;
  std::map<archive::PointId, std::string> problems;
  for (const auto& [id, point] : listed) {
    problems[id] = archive::check_file(
        disk, directory, point, [&](uint64_t read) { progress.update(done + read, (done + read) / total); },
        keys);
    done += point.bytes;
  }
  // Again, since a file that the writer has dropped meanwhile is not missing.
  archive::Points points = archive::read_points(disk, directory);
  for (auto& [id, point] : points) {
    if (!point.problem.empty()) continue;
    point.problem = problems.contains(id)
                        ? problems[id]
                        : archive::check_file(disk, directory, point, [](uint64_t /*read*/) {}, keys);
  }
  return points;
}

BackupSource piped_backup(const Path& path) {
  const auto input = std::make_shared<InputFile>(path);
  BackupSource source(input->name());
  source.pipe = [input, block = std::make_shared<Bytes>()](std::span<char> into) {
    size_t given = 0;
    while (given < into.size() && !(block->empty() && (*block = input->next_block()).empty())) {
      const size_t size = block->copy(into.data() + given, into.size() - given);
      block->remove_prefix(size);
      given += size;
    }
    return given;
  };
  return source;
}

}  // namespace

bool is_pipe(const Path& path) { return path == "-" || std::filesystem::is_other(path); }

bool is_archive(const Path& path) {
  return !is_pipe(path) && std::filesystem::is_directory(path) &&
         archive::is_archive(system_environment().disk, path);
}

archive::When parse_when(const std::string& text) { return archive::When::parse(text, kStartMs); }

BackupSource choose_backup(const Path& path, const std::optional<std::string>& at,
                           const std::vector<FileKey>& keys) {
  if (!is_archive(path)) {
    if (at) fail(Code::kInvalid, "--at is for an archive, and {} is not one", path.string());
    if (!is_pipe(path) && std::filesystem::is_directory(path))
      fail(Code::kInvalid, "{} is neither a backup nor an archive", path.string());
    BackupSource source = is_pipe(path) ? piped_backup(path) : path;
    source.keys = keys;
    return source;
  }
  Disk& disk = system_environment().disk;
  const archive::When when = at ? parse_when(*at) : archive::When{true, kVersionLimit};
  const archive::Points points = archive::read_points(disk, path);
  const archive::ArchivePoint& point = archive::point_at(points, when);
  say(fmt::format("Taking the archive's point at {}.\n", describe(point)));
  return archive::source_of(disk, path, points, point.id, keys);
}

void verify_archive(const Path& directory, const std::vector<FileKey>& keys) {
  const archive::Points points = read_and_check(directory, keys);
  if (points.empty()) fail(Code::kInvalid, "the archive {} has no point yet", directory.string());
  const archive::ArchivePoint* newest = archive::last_readable(points);
  uint64_t bytes = 0;
  size_t lost = 0;
  for (const auto& [id, point] : points) {
    const bool whole = archive::obstacle_to(points, id).empty();
    const bool abandoned = whole && !newest->position.includes(point.position.point()) &&
                           !point.position.includes(newest->position.point());
    fmt::print("{}, {} of {}{}{}\n", describe(point), point.is_base ? "a base" : "a delta",
               size_text(point.bytes), abandoned ? ", abandoned" : "", whole ? "" : ", cannot be restored");
    bytes += point.bytes;
    lost += whole ? 0 : 1;
  }
  for (const auto& [id, point] : points) {
    if (!point.problem.empty()) fmt::print("{}\n", without_controls(point.problem));
  }
  if (lost > 0) {
    fail(Code::kCorrupt,
         "{} is damaged: {} of its {} points cannot be restored. Put the files back from a copy",
         directory.string(), lost, points.size());
  }
  fmt::print("{} is sound: {} points in {}, up to {}\n", directory.string(), points.size(), size_text(bytes),
             describe(*newest));
  if (keys.empty() &&
      std::ranges::any_of(points, [](const auto& each) { return !each.second.recipients.empty(); }))
    fmt::print("Its files were not decrypted. Give --decrypt-key-file to check that your key opens them.\n");
}

}  // namespace tidemark::cli
