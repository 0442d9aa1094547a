#include "cli/data/import_slot.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "cli/data/import_attempt.h"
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

}  // namespace

ImportSlot::ImportSlot(const Path& state_directory, Bytes address, Bytes database_id, const Path& input,
                       const RecordPrefix& first_record, bool resume) {
  Disk& disk = system_environment().disk;
  const Path source = source_of(input);
  const Path stem =
      state_directory / "imports" / to_hex(bytes_of(sha256({database_id, source.native()}))).substr(0, 32);
  const bool is_pipe = input == "-" || !fs::is_regular_file(input) || source.parent_path() == "/dev";
  disk.make_directory(stem.parent_path());
  lock(is_pipe ? Path(fmt::format("{}-{:08x}", stem.native(), first_record.checksum)) : stem, resume);
  if (resume) earlier_ = ImportNote::load(path_).value_or(ImportNote{});
  if (resume && starts_over(ImportAttempt::since(path_, state_directory, input), address,
                            is_pipe ? std::optional(first_record) : std::nullopt)) {
    earlier_ = ImportNote{};
    return;
  }
  if (!is_pipe) return;

  const std::vector<Path> notes = notes_named(stem);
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

// Whether the import to resume is one of `attempts`, which sent nothing. A file needs no `first_record`.
bool ImportSlot::starts_over(const std::vector<AttemptNote>& attempts, Bytes address,
                             const std::optional<RecordPrefix>& first_record) const {
  const ImportNote earlier = earlier_.value_or(ImportNote{});
  return std::ranges::any_of(attempts, [&](const AttemptNote& attempt) {
    const bool is_this_input = !first_record || first_record->matches(attempt.first_record);
    return is_this_input && (attempt.address == address || earlier.version == 0);
  });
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
    if (const auto note = load_if_sound(path)) ended_.push_back(*note);
    if (lock_) continue;
    lock_ = std::move(file);
    path_ = path;
  }
}

}  // namespace tidemark::cli
