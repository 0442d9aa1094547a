// `tidemark verify`: an archive, a backup, or a stopped node's directory.
#include "cli/archive/reading.h"
#include "cli/node/local.h"
#include "cli/shell/file_keys.h"
#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "group/member_files.h"
#include "history/witness.h"
#include "io/read_only_disk.h"
#include "library/local_store.h"
#include "replica/node_files.h"
#include "replica/offline/backup_file.h"

namespace tidemark::cli {
namespace {

bool is_backup(const Path& path) { return is_pipe(path) || std::filesystem::is_regular_file(path); }

DirectoryReport verify(const Local& local, const std::vector<FileKey>& keys) {
  const Environment environment = system_environment();
  Progress progress("Verifying");
  if (!is_backup(local.directory))
    return verify_directory(environment, replica_options(local), reporting_to(progress));
  return BackupFile(environment.disk, choose_backup(local.directory, {}, keys), system_spare_threads(),
                    reporting_to(progress))
      .verify();
}

// What the next start would find, though the store is sound in itself.
void require_nothing_lost(const ReplicaOptions& options, const DirectoryReport& report) {
  const Environment system = system_environment();
  const auto disk = make_read_only_disk(system.disk);
  const Path& directory = options.directory;
  Version held = report.version;
  Version shown = 0;
  if (report.database) {
    WitnessFile witness(*disk, options.state_directory, directory);
    shown = Standing(*report.database, witness.read()).record().shown.version;
    // A member's store may lag what it has shown, since its entries have the rest.
    if (disk->exists(directory / kMemberFile)) {
      const group::MemberFiles files({*disk, system.clock, system.random}, directory, witness.path(),
                                     options.store.log_segment_bytes);
      if (!files.damage().empty()) {
        fail(Code::kCorrupt, "{} is damaged: {}. Start the member to have it filled from its group",
             directory.string(), files.damage());
      }
      held = std::max(held, files.last_found().version);
    }
  } else if (is_library_directory(*disk, directory)) {
    shown = shown_by_library(*disk, options.state_directory, directory);
  } else if (const auto record = WitnessFile(*disk, options.state_directory, directory).read()) {
    shown = record->shown.version;  // an empty store names no database
  }
  if (held >= shown) return;
  fail(Code::kCorrupt,
       "{} has version {}, but once had {}: it is an old copy, or its log has lost commits. Put the right "
       "files back, or start the node to have them fetched from the fleet",
       directory.string(), held, shown);
}

}  // namespace

void run_verify(const VerifyCommand& command) {
  const Local& local = command.local;
  const std::vector<FileKey> keys = read_file_keys(command.decrypt_key_files);
  if (is_archive(local.directory)) return verify_archive(local.directory, keys);
  const DirectoryReport report = verify(local, keys);
  for (const std::string& problem : report.problems) fmt::print("{}\n", without_controls(problem));
  if (!report.key_problem.empty()) fmt::print("{}\n", without_controls(report.key_problem));
  if (!report.damaged_header.empty()) {
    fmt::print("{} is damaged or missing. The next start rewrites it from the other header\n",
               report.damaged_header);
  }
  if (!report.problems.empty()) {
    fail(Code::kCorrupt,
         "{} is damaged. Start the node to have it repaired from the fleet, or restore a backup",
         local.directory.string());
  }
  if (!is_backup(local.directory)) require_nothing_lost(replica_options(local), report);
  if (!report.key_problem.empty())
    fail(Code::kCorrupt, "the data in {} is sound, but {} is not", local.directory.string(), kKeyFile);
  fmt::print("{} is {}sound: version {}, {} keys, {} of keys and values, {} pages, root hash {}\n",
             local.directory.string(), report.damaged_header.empty() ? "" : "otherwise ", report.version,
             report.keys, size_text(report.key_value_bytes), report.pages,
             to_hex(bytes_of(report.root_hash)));
}

}  // namespace tidemark::cli
