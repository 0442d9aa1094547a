#include "sim/model/data_file.h"

#include "store/disk/manifest.h"
#include "store/disk/page_file.h"

namespace tidemark::sim {
namespace {

uint64_t patches_below(const PageFile& file, const Ref& ref) {
  uint64_t patches = ref.patch() ? 1 : 0;
  if (ref.childless()) return patches;
  const PageHandle page = file.load(ref, Access::kOnce);
  for (size_t i = 0; i < page->ref_count(); ++i) patches += patches_below(file, page->ref(i));
  return patches;
}

}  // namespace

uint64_t draw_stored_byte(const SimDisk& disk, const Path& directory, SeededRandom& random) {
  SimDisk copy;
  copy.copy_tree(disk, directory, "/copy");
  const std::string data = read_file(copy, "/copy/data");
  const size_t mark = std::min(data.find('\0'), data.size());
  const auto stored = std::count_if(data.begin() + mark, data.end(), [](char byte) { return byte != 0; });
  uint64_t offset = mark;
  for (uint64_t left = stored == 0 ? 0 : 1 + random.below(stored); left > 0; --left)
    offset = data.find_first_not_of('\0', offset + 1);
  return offset;
}

Version saved_version(const SimDisk& disk, const Path& directory) {
  SimDisk copy;
  copy.copy_tree(disk, directory, "/copy");
  Health health;
  return recover_manifest(copy, health, "/copy").label.version;
}

std::optional<ReplayStart> replay_start(const SimDisk& disk, const Path& directory,
                                        const Path& state_directory) try {
  SimDisk copy;
  copy.copy_tree(disk, "/", "/");
  const bool by_spare = mend_manifest(copy, directory, spare_header_in(copy, state_directory));
  return ReplayStart{read_manifest(copy, directory).log_start, by_spare};
} catch (const Error&) {
  return std::nullopt;
}

Path spare_header_in(const SimDisk& disk, const Path& state_directory) {
  const std::vector<Path> files = disk.files(state_directory);
  const auto spare = std::ranges::find(files, ".header", &Path::extension);
  return spare == files.end() ? Path() : *spare;
}

void tally_stored_forms(const SimDisk& disk, const Path& directory, Tally& tally) try {
  SimDisk copy;
  copy.copy_tree(disk, directory, "/copy");
  Health health;
  const Manifest header = recover_manifest(copy, health, "/copy");
  tally["dictionaries at the end"] += header.dictionaries.size();
  const auto data = copy.open("/copy/data", Open::kRead);
  PageFile file(*data, health, header.geometry, 0, header.used);
  file.records().codec().learn(header.dictionaries);
  tally["patched pages at the end"] += patches_below(file, header.root);
} catch (const Error&) {
  ++tally["stores damaged at the end"];
}

}  // namespace tidemark::sim
