#include "store/directory.h"

#include "page/page_writer.h"
#include "store/disk/manifest.h"
#include "store/disk/page_sink.h"
#include "store/scrub_note.h"

namespace tidemark {
namespace {

constexpr Bytes kDataMagic = "TIDEDATA";
// Once destroy_store() has begun. It tells what that left behind from a store that lost its headers.
constexpr Bytes kDiscardedMagic = "TIDEDATAGONE";
// The names that are replaced or removed in a directory of ours: the store's, and those of the layers above.
constexpr std::array kHeaderFiles{"header.0", "header.1"};
constexpr std::array kSideFiles{kStagingFile, kReceivedFile, kScrubFile, kBallastFile};
constexpr std::array kNodeFiles{"fleet",    "fleet.ids", "followers", "inbox",  "incoming.delta",
                                "leaving",  "member",    "path",      "proofs", "shared-ids",
                                "shortcut", "slice",     "traffic"};

// Or is the temporary file of one of them.
bool is_among(std::string_view name, std::span<const char* const> names) {
  if (name.ends_with(".new")) name.remove_suffix(4);
  return std::ranges::count(names, name) != 0;
}

void require_store(Disk& disk, const Path& directory) {
  if (!store_exists(disk, directory))
    fail(Code::kInvalid, "{} holds no Tidemark database", directory.string());
}

std::unique_ptr<File> lock_data(Disk& disk, const Path& directory, Open mode) {
  auto file = disk.open(directory / kDataFile, mode);
  if (!file->try_lock())
    fail(Code::kInvalid, "{} is locked by another process; stop that one first", directory.string());
  return file;
}

bool goes_with_data(std::string_view name) {
  return is_numbered(name, kLogStem) || is_numbered(name, kCommitIdsStem) || is_among(name, kSideFiles);
}

// The headers go first and durably, so that a crash leaves no store rather than a damaged one.
void remove_all_but_data(Disk& disk, const Path& directory) {
  for (const bool headers : {true, false}) {
    for (const std::string& name : disk.list(directory)) {
      if (headers ? is_among(name, kHeaderFiles) : goes_with_data(name)) disk.remove(directory / name);
    }
    disk.sync_directory(directory);
  }
}

// Once the headers are gone, only the mark says whose file this is.
void mark_discarded(File& data) {
  if (data.size() < kDataMagic.size()) return;
  data.write(0, kDiscardedMagic);
  data.sync();
}

std::string start_of(File& file, size_t bytes) {
  std::string start(bytes, '\0');
  start.resize(file.read(0, start));
  return start;
}

// An unfinished create_store() leaves a data file with all, part or none of its mark, and then nothing more.
bool is_our_data(File& data, Bytes start) {
  return start == kDataMagic ||
         (data.size() <= kDataMagic.size() &&
          std::ranges::equal(start, kDataMagic.substr(0, start.size()),
                             [](char found, char mark) { return found == mark || found == 0; }));
}

// For a directory with no store. Once it has been ours, any file but `data` may be a damaged one of ours.
void require_no_foreign_files(Disk& disk, const Path& directory) {
  const auto refuse = [&](const std::string& name) {
    fail(Code::kInvalid, "{} holds a file named '{}' that is not Tidemark's; choose an empty directory",
         directory.string(), name);
  };
  bool was_ours = false;
  std::string foreign;
  for (const std::string& name : disk.list(directory)) {
    if (name != kDataFile && !is_among(name, kHeaderFiles) && !is_among(name, kSideFiles) &&
        !is_among(name, kNodeFiles))
      continue;
    const auto file = disk.open(directory / name, Open::kRead);
    const std::string start = start_of(*file, kDataMagic.size());
    if (name == kDataFile && !is_our_data(*file, start)) refuse(name);
    if (start.starts_with("TIDE")) {
      was_ours = true;
    } else if (name != kDataFile && !start.empty()) {
      foreign = name;
    }
  }
  if (!was_ours && !foreign.empty()) refuse(foreign);
}

void write_new_store(Environment environment, const Path& directory, Geometry geometry, const Label& label) {
  if (!geometry.valid()) fail(Code::kInvalid, "the page size must be a power of two from 512 to 16384");
  Disk& disk = environment.disk;
  disk.make_directory(directory);
  const auto data = lock_data(disk, directory, Open::kCreate);
  if (store_exists(disk, directory)) fail(Code::kInvalid, "{} already holds a database", directory.string());
  remove_all_but_data(disk, directory);
  data->truncate(kDataMagic.size());
  data->write(0, kDataMagic);
  data->sync();

  Health health;
  PageFile file(*data, health, geometry, 0, SegmentUse(geometry));
  PageSink sink(file);
  const PageHandle leaf = make_empty_leaf(geometry.page_size);
  const Ref root{label.version, leaf->hash(), sink.add_whole(*leaf, label.version)};
  sink.flush();
  file.records().sync();
  disk.open(Log::segment_path(directory / kLogStem, 0), Open::kCreate);
  disk.sync_directory(directory);
  SegmentUse used = sink.added();
  file.records().salts().add_to(used);
  write_manifest(disk, health, directory,
                 {.geometry = geometry,
                  .log_salt = environment.random.next<uint32_t>(),
                  .label = label,
                  .root = root,
                  .commit_ids = {.complete_since = label.version},
                  .used = std::move(used)});
}

}  // namespace

bool is_numbered(std::string_view name, std::string_view stem) {
  const size_t digits = stem.size() + 1;
  return name.size() == digits + 16 && name.starts_with(stem) && name[stem.size()] == '.' &&
         name.find_first_not_of("0123456789abcdef", digits) == std::string_view::npos;
}

std::unique_ptr<File> lock_store(Disk& disk, const Path& directory) {
  require_store(disk, directory);
  if (!disk.exists(directory / kDataFile))
    fail(Code::kCorrupt, "{} is missing", (directory / kDataFile).string());
  return lock_data(disk, directory, Open::kExisting);
}

void unmark_discarded(File& data) {
  try {
    if (start_of(data, kDiscardedMagic.size()) != kDiscardedMagic) return;
  } catch (const Error&) {
    return;  // the store needs nothing of that sector
  }
  data.write(kDataMagic.size(), std::string(kDiscardedMagic.size() - kDataMagic.size(), '\0'));
  data.sync();
}

uint64_t occupied_by_store(Disk& disk, const Path& directory) {
  uint64_t bytes = 0;
  for (const std::string& name : disk.list(directory)) {
    if (name == kDataFile || goes_with_data(name))
      bytes += disk.open(directory / name, Open::kRead)->occupied_bytes();
  }
  return bytes;
}

bool store_exists(Disk& disk, const Path& directory) { return has_manifest(disk, directory); }

void require_no_remains(Disk& disk, const Path& directory) {
  if (!disk.exists(directory)) return;
  require_no_foreign_files(disk, directory);
  const Path data = directory / kDataFile;
  if (disk.exists(data) && start_of(*disk.open(data, Open::kRead), kDiscardedMagic.size()) == kDiscardedMagic)
    return;
  for (const std::string& name : disk.list(directory)) {
    if (name != kDataFile && !is_numbered(name, kLogStem)) continue;
    // An unfinished create_store() leaves one page and an empty log.
    if (disk.open(directory / name, Open::kRead)->size() >
        (name == kDataFile ? 2 * Geometry::kLargestPage : 0)) {
      fail(Code::kCorrupt,
           "{} has a database's '{}' but no header.0 or header.1; put those back, or empty the directory",
           directory.string(), name);
    }
  }
}

SavedStore peek_store(Disk& disk, const Path& directory) {
  require_store(disk, directory);
  const Manifest manifest = read_manifest(disk, directory);
  return {manifest.label, manifest.log_salt};
}

void create_store(Environment environment, const Path& directory, Geometry geometry, const Label& label) {
  if (!store_exists(environment.disk, directory)) require_no_remains(environment.disk, directory);
  write_new_store(environment, directory, geometry, label);
}

void recreate_store(Environment environment, const Path& directory, Geometry geometry) {
  destroy_store(environment.disk, directory);
  write_new_store(environment, directory, geometry, {});
}

void destroy_store(Disk& disk, const Path& directory) {
  if (!disk.exists(directory)) return;
  if (!store_exists(disk, directory)) require_no_foreign_files(disk, directory);
  const auto data = lock_data(disk, directory, Open::kCreate);
  mark_discarded(*data);
  remove_all_but_data(disk, directory);
  disk.remove(directory / kDataFile);
  disk.sync_directory(directory);
}

Path replacement_in(const Path& directory) { return directory / "unfinished-restore"; }

// It is destroy_store() backwards, so until a header has come the files pass for what that left.
void take_replacement(Disk& disk, const Path& directory) {
  const Path replacement = replacement_in(directory);
  const auto data = lock_store(disk, replacement);
  mark_discarded(*data);
  destroy_store(disk, directory);
  const auto move = [&](const auto& is_due) {
    for (const std::string& name : disk.list(replacement)) {
      if (is_due(name)) disk.rename(replacement / name, directory / name);
    }
    disk.sync_directory(directory);
    disk.sync_directory(replacement);
  };
  move([](Bytes name) { return name == kDataFile; });
  move([](Bytes name) { return !is_among(name, kHeaderFiles); });
  move([](Bytes name) { return is_among(name, kHeaderFiles); });
  unmark_discarded(*data);
  remove_replacement(disk, directory);
}

void remove_replacement(Disk& disk, const Path& directory) {
  const Path replacement = replacement_in(directory);
  if (!disk.exists(replacement)) return;
  for (const std::string& name : disk.list(replacement)) disk.remove(replacement / name);
  disk.remove(replacement);
  disk.sync_directory(directory);
}

}  // namespace tidemark
