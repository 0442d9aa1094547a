#include "cli/data/import_slot.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "io/environment.h"

namespace tidemark::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostPipeNotes = 1000;

Path lock_of(Path note) { return note += ".lock"; }

std::optional<ImportNote> load_if_sound(const Path& path) {
  try {
    return ImportNote::load(path);
  } catch (const Error&) {
    return {};
  }
}

// The notes of one pipe, whatever their first records, newest first.
std::vector<Path> notes_of_pipe(const Path& stem) {
  std::vector<std::pair<fs::file_time_type, Path>> notes;
  for (const std::string& name : system_environment().disk.list(stem.parent_path())) {
    if (!name.starts_with(stem.filename().native()) || name.contains('.')) continue;
    std::error_code just_removed;
    notes.emplace_back(fs::last_write_time(stem.parent_path() / name, just_removed),
                       stem.parent_path() / name);
  }
  std::ranges::sort(notes, std::greater());
  const auto paths = std::views::values(notes);
  return {paths.begin(), paths.end()};
}

}  // namespace

ImportSlot::ImportSlot(const Path& state_directory, Bytes database_id, const Path& input,
                       const RecordPrefix& first_record, bool resume) {
  Disk& disk = system_environment().disk;
  const Path source = input == "-" ? input : fs::absolute(input).lexically_normal();
  const Path stem =
      state_directory / "imports" / to_hex(bytes_of(sha256({database_id, source.native()}))).substr(0, 32);
  const bool is_pipe = input == "-" || !fs::is_regular_file(input) || source.parent_path() == "/dev";
  disk.make_directory(stem.parent_path());
  lock(is_pipe ? Path(fmt::format("{}-{:08x}", stem.native(), first_record.checksum)) : stem, resume);
  if (resume) earlier_ = ImportNote::load(path_).value_or(ImportNote{});
  if (!is_pipe) return;

  const std::vector<Path> notes = notes_of_pipe(stem);
  if (resume && !disk.exists(path_)) {
    const auto has_records = [](const Path& note) {
      return load_if_sound(note).value_or(ImportNote{}).version != 0;
    };
    // Earlier releases gave a pipe one note, whatever its first record.
    if (notes == std::vector{stem}) {
      earlier_ = ImportNote::load(stem);
    } else if (std::ranges::any_of(notes, has_records)) {
      earlier_.reset();
      disk.remove(lock_of(path_));
    }
  }
  for (const Path& note : notes | std::views::drop(kMostPipeNotes)) {
    if (const auto idle = disk.open(lock_of(note), Open::kCreate); idle->try_lock()) {
      disk.remove(note);
      disk.remove(lock_of(note));
    }
  }
}

// Imports of one input that run side by side number their notes.
void ImportSlot::lock(const Path& first, bool resume) {
  Disk& disk = system_environment().disk;
  for (unsigned number = 0;; ++number) {
    const Path path = number == 0 ? first : Path(fmt::format("{}.{}", first.native(), number));
    if (lock_ && !disk.exists(lock_of(path))) return;
    auto file = disk.open(lock_of(path), Open::kCreate);
    if (!file->try_lock()) {
      if (resume) fail(Code::kInvalid, "an import of this input is still running: stop it before --resume");
      continue;
    }
    if (const auto note = load_if_sound(path)) open_commits_.push_back(note->open);
    if (lock_) continue;
    lock_ = std::move(file);
    path_ = path;
  }
}

}  // namespace tidemark::cli
