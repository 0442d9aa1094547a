#include "replica/saved_slices.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr Envelope kSlicesEnvelope{"TIDESLIC"};

std::string name_of(SliceId id) { return fmt::format("{:016x}", id); }

}  // namespace

SavedSlices::SavedSlices(Disk& disk, const ReplicaOptions& options, const KeyRing& keys)
    : disk_(disk),
      keys_(keys.with_retired()),
      folders_(both_copies(disk, options, keys.database_key(), kSlicesDirectory)) {}

std::vector<std::string> SavedSlices::names_in(const Path& folder) const {
  return disk_.exists(folder) ? disk_.list(folder) : std::vector<std::string>();
}

SavedSlices::Found SavedSlices::read() const {
  Found found;
  for (const Path& folder : folders_) {
    for (const std::string_view name : names_in(folder)) {
      SliceId id = 0;
      std::from_chars(name.begin(), name.end(), id, 16);
      if (name == name_of(id)) found.uneven.insert(id);
    }
  }
  const auto take = [&](const Path& file) -> std::optional<std::string> {
    try {
      if (!disk_.exists(file)) return std::nullopt;
      auto content = read_wrapped(disk_, file, kSlicesEnvelope);
      if (!content) fail(Code::kCorrupt, "it is damaged");
      found.catalog.take(*content, keys_);
      return content;
    } catch (const Error& error) {
      spdlog::error("the slice in {} cannot be read, and must come from its copy or a peer: {}",
                    file.string(), error.what());
      return std::nullopt;
    }
  };
  std::erase_if(found.uneven, [&](SliceId id) {
    const auto first = take(folders_[0] / name_of(id));
    return take(folders_[1] / name_of(id)) == first && first;
  });
  for (const SliceId id : found.uneven) {
    if (!found.catalog.find(id)) found.lost.insert(id);
  }
  return found;
}

void SavedSlices::write(const Changes& changes) const {
  if (changes.empty()) return;
  for (const Path& folder : folders_) {
    disk_.make_directory(folder);
    for (const auto& [id, definition] : changes) {
      if (definition) {
        replace_file(disk_, folder / name_of(id), kSlicesEnvelope.wrap(definition->encode()));
      } else {
        // If a crash brings it back, its revocation still holds.
        disk_.remove(folder / name_of(id));
      }
    }
  }
}

void SavedSlices::add(const SliceCatalog& more) const {
  if (more.all().empty()) return;
  const SliceCatalog held = read().catalog;
  Changes changes;
  for (const auto& [id, definition] : more.all()) {
    if (held.lacks(definition)) changes.emplace(id, definition);
  }
  write(changes);
}

void SavedSlices::erase() const {
  for (const Path& folder : folders_) {
    if (!disk_.exists(folder)) continue;
    for (const std::string& name : disk_.list(folder)) disk_.remove(folder / name);
    disk_.sync_directory(folder);
    disk_.remove(folder);
  }
}

}  // namespace tidemark
