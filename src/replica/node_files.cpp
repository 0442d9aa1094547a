#include "replica/node_files.h"

#include <spdlog/spdlog.h>

#include "history/signed_header.h"
#include "store/store.h"

namespace tidemark {

std::array<Path, 2> both_copies(Disk& disk, const ReplicaOptions& options, const PublicKey& key,
                                std::string_view name) {
  // Nodes share a state directory, and a path can hold one database after another.
  const Digest node =
      sha256({(disk.canonical(options.directory) / "").string(), bytes_of(database_id_of(key))});
  return {options.directory / name,
          options.state_directory / fmt::format("{}.{}", to_hex(bytes_of(node).substr(0, 16)), name)};
}

void require_database(Disk& disk, const Path& directory) {
  if (!disk.exists(directory) || !store_exists(disk, directory)) {
    fail(Code::kInvalid, "{} holds no database; check the path, or make one with `tidemark init`",
         directory.string());
  }
}

void require_no_member(Disk& disk, const Path& directory) {
  if (!disk.exists(directory / kMemberFile)) return;
  fail(Code::kInvalid,
       "{} is a member's of a group, so start it with --group; `tidemark takeover` then makes it the "
       "primary. `tidemark group dissolve` takes out a group's last member. If too many are gone for a "
       "takeover, `tidemark restore --force` does",
       directory.string());
}

void remove_spools(Disk& disk, const Path& directory) {
  const Path folder = directory / kSpoolDirectory;
  if (!disk.exists(folder)) return;
  for (const std::string& name : disk.list(folder)) {
    if (name.size() == 16 && name.find_first_not_of("0123456789abcdef") == std::string::npos)
      disk.remove(folder / name);
  }
}

PrimaryKey read_primary_key(Disk& disk, const Path& file) {
  if (!disk.exists(file)) fail(Code::kInvalid, "the key file {} is missing", file.string());
  try {
    return PrimaryKey::parse(read_file(disk, file));
  } catch (const Error& error) {
    fail(error.code(), "{}: {}", file.string(), error.what());
  }
}

void report_lost_ids(const Error& damage) {
  spdlog::error("some commit IDs are lost: {}. No commit is, and a resend gets UNKNOWN; check the disk",
                damage.what());
}

}  // namespace tidemark
