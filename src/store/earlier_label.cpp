#include "store/earlier_label.h"

#include "store/directory.h"
#include "store/disk/manifest.h"

namespace tidemark {

void take_earlier_label(Disk& disk, const Path& directory, const Label& label) {
  const auto lock = lock_store(disk, directory);
  Manifest manifest = read_manifest(disk, directory);
  if (manifest.root.birth > label.version)
    fail(Code::kInvalid, "{} has changed since version {}", directory.string(), label.version);
  ++manifest.sequence;
  SavedIds& ids = manifest.commit_ids;
  ids = {ids.end, ids.end, std::max(ids.complete_since, manifest.label.version)};
  manifest.label = label;
  Health health;
  write_manifest(disk, health, directory, manifest);
}

}  // namespace tidemark
