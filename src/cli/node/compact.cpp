#include "group/compact.h"

#include "cli/node/local.h"
#include "cli/node/owner.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "library/local_store.h"
#include "replica/follower/abandoned_records.h"
#include "replica/node_files.h"

namespace tidemark::cli {
namespace {

Compacted compact(Environment environment, const ReplicaOptions& options) try {
  Progress progress("Compacting");
  const auto report = [&](uint64_t done, uint64_t total) {
    progress.update(done, static_cast<double>(done) / static_cast<double>(total));
  };
  if (is_library_directory(environment.disk, options.directory)) {
    return compact_directory(environment, options, report, {},
                             shown_by_library(environment.disk, options.state_directory, options.directory));
  }
  return environment.disk.exists(options.directory / kMemberFile)
             ? group::compact_member(environment, options, report)
             : compact_directory(environment, options, report);
} catch (const Error& error) {
  if (error.code() == Code::kNoSpace)
    fail(error.code(), "{}. Nothing is lost. Free as much room as the data takes, and try again",
         error.what());
  if (error.code() != Code::kCorrupt) throw;
  fail(error.code(),
       "{}. Put the right files back, or start the node to have that mended and stop it cleanly. Then try "
       "again",
       error.what());
}

}  // namespace

void run_compact(const Local& local) {
  create_files_as_owner(local);
  const Environment environment = system_environment();
  const ReplicaOptions options = replica_options(local);
  const Compacted done = compact(environment, options);
  fmt::print("Compacted {} from {} to {}: version {}, root hash {}\n", local.directory.string(),
             size_text(done.bytes_before), size_text(done.bytes_after), done.version,
             to_hex(bytes_of(done.root_hash)));
  if (done.lacks_witness) {
    fmt::print(
        "{} has no witness of it. If its state directory is another, run this again with --state-dir.\n",
        options.state_directory.string());
  }
  if (const Path file = newest_abandoned_file(environment.disk, local.directory); !file.empty())
    fmt::print("The records in {} stay until you remove them.\n", file.parent_path().string());
}

}  // namespace tidemark::cli
