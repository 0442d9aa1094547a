#include "store/directory.h"

#include "page/page_writer.h"
#include "store/disk/manifest.h"
#include "store/disk/page_sink.h"
#include "store/scrub_note.h"
#include "store/store.h"

namespace tidemark {
namespace {

constexpr Bytes kDataMagic = "TIDEDATA";

std::unique_ptr<File> lock_data(Disk& disk, const Path& directory, Open mode) {
  auto file = disk.open(directory / kDataFile, mode);
  if (!file->try_lock())
    fail(Code::kInvalid, "{} is locked by another process; stop that one first", directory.string());
  return file;
}

bool is_numbered(std::string_view name, std::string_view stem) {
  const size_t digits = stem.size() + 1;
  return name.size() == digits + 16 && name.starts_with(stem) &&
         name.find_first_not_of("0123456789abcdef", digits) == std::string_view::npos;
}

// The headers go first and durably, so that a crash leaves no store rather than a damaged one.
void remove_all_but_data(Disk& disk, const Path& directory) {
  for (const bool headers : {true, false}) {
    for (const std::string& name : disk.list(directory)) {
      if (headers ? name.starts_with("header.0") || name.starts_with("header.1")
                  : is_numbered(name, kLogStem) || is_numbered(name, kCommitIdsStem) ||
                        Path(name).stem() == kStagingFile || name == kScrubFile) {
        disk.remove(directory / name);
      }
    }
    disk.sync_directory(directory);
  }
}

// An unfinished create() leaves a data file with all, part or none of its mark. Any other is not ours to
// overwrite.
void require_ours(File& data, const Path& directory) {
  std::string start(kDataMagic.size(), '\0');
  data.read(0, start);
  if (!std::ranges::equal(start, kDataMagic,
                          [](char found, char mark) { return found == mark || found == 0; })) {
    fail(Code::kInvalid, "{} holds a file named '{}' that is not Tidemark's; choose an empty directory",
         directory.string(), kDataFile);
  }
}

}  // namespace

std::unique_ptr<File> lock_store(Disk& disk, const Path& directory) {
  if (!Store::exists(disk, directory))
    fail(Code::kInvalid, "{} holds no Tidemark database", directory.string());
  if (!disk.exists(directory / kDataFile))
    fail(Code::kCorrupt, "{} is missing", (directory / kDataFile).string());
  return lock_data(disk, directory, Open::kExisting);
}

bool Store::exists(Disk& disk, const Path& directory) { return has_manifest(disk, directory); }

void Store::create(Environment environment, const Path& directory, Geometry geometry, const Label& label) {
  if (!geometry.valid()) fail(Code::kInvalid, "the page size must be a power of two from 512 to 16384");
  Disk& disk = environment.disk;
  disk.make_directory(directory);
  const auto data = lock_data(disk, directory, Open::kCreate);
  if (exists(disk, directory)) fail(Code::kInvalid, "{} already holds a database", directory.string());
  require_ours(*data, directory);
  remove_all_but_data(disk, directory);
  data->truncate(0);
  data->write(0, kDataMagic);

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

void Store::destroy(Disk& disk, const Path& directory) {
  if (!disk.exists(directory)) return;
  const auto data = lock_data(disk, directory, Open::kCreate);
  if (!exists(disk, directory)) {
    require_ours(*data, directory);
  } else if (data->size() >= kDataMagic.size()) {
    // Once the headers are gone, only the mark says whose file this is.
    data->write(0, kDataMagic);
    data->sync();
  }
  remove_all_but_data(disk, directory);
  disk.remove(directory / kDataFile);
  disk.sync_directory(directory);
}

}  // namespace tidemark
