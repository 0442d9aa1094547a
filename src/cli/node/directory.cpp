// The commands that work on a stopped node's directory.
#include <thread>

#include "cli/node/local.h"
#include "cli/node/owner.h"
#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "group/leave.h"
#include "library/local_store.h"
#include "net/tls_network.h"
#include "node/succession.h"
#include "replica/offline/backup_file.h"
#include "replica/saved_revocations.h"
#include "status/node_status.h"

namespace tidemark::cli {
namespace {

auto reporting_to(Progress& progress) {
  return [&progress](uint64_t done, uint64_t total) {
    progress.update(done, total > 0 ? std::optional(static_cast<double>(done) / total) : std::nullopt);
  };
}

auto reporting_transfer_to(Progress& progress) {
  return [&progress](const TransferProgress& transfer) {
    progress.update(transfer.bytes_done, transfer.permille / 1000.0);
  };
}

Token passing_token(const PrimaryKey& key, std::string_view purpose) {
  Random& random = system_environment().random;
  return key.issue(fmt::format("{}-{:x}", purpose, random.next()), random);
}

FleetAccess access_by(Network& network, Duration patience) {
  return {system_environment(), system_scheduler(), network, patience, [](const auto& condition) {
            while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
          }};
}

Prepared prepare(const PromoteCommand& command, const FleetAccess& fleet, const Token& token) try {
  FollowerNodeOptions node;
  place_node(node, command.local);
  node.token = token.text();
  Progress progress("Catching up");
  return prepare_promotion(fleet, node, {command.peers, command.force, reporting_transfer_to(progress)});
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;
  fail(Code::kConflict,
       "{}. Nothing was promoted. With the primary stopped, start those followers with --fleet-listen and "
       "try again, naming in --peers any that have moved; or give --force to abandon those commits",
       error.what());
}

void approve_restore(const RestoreCommand& command, const JumpPlan& plan) {
  const PrimaryKey key = read_primary_key(system_environment().disk, command.local.directory / kKeyFile);
  const auto network = make_tls_network(passing_token(key, "restore"));
  SavedRevocations(system_environment().disk, replica_options(command.local), plan.key)
      .add(check_restore(access_by(*network, command.patience), plan, command.peers, command.force));
}

void gather_from_followers(const RestoreCommand& command) {
  const PrimaryKey key = read_primary_key(system_environment().disk, command.local.directory / kKeyFile);
  const Token token = passing_token(key, "restore");
  const auto network = make_tls_network(token);
  FollowerNodeOptions node;
  place_node(node, command.local);
  node.token = token.text();
  Progress progress("Catching up");
  const std::string left = gather_for_survivor(access_by(*network, command.patience), node,
                                               reporting_transfer_to(progress), command.peers);
  if (!left.empty()) fmt::print("Going on, although {}.\n", without_controls(left));
}

DirectoryReport verify(const Local& local) {
  const Environment environment = system_environment();
  const bool is_backup = std::filesystem::is_regular_file(local.directory);
  Progress progress("Verifying");
  if (!is_backup) return verify_directory(environment, replica_options(local), reporting_to(progress));
  return BackupFile(environment.disk, local.directory, system_spare_threads(), reporting_to(progress))
      .verify(environment, temp_directory_or_default({}));
}

Restored restore(const RestoreCommand& command) try {
  const Environment environment = system_environment();
  Progress progress("Restoring");
  RestoreChecks checks{.accept_damaged_pages = command.accept_damage};
  checks.approve = [&](const JumpPlan& plan) { approve_restore(command, plan); };
  const auto backup = command.from.empty() ? std::nullopt : std::optional(command.from);
  const ReplicaOptions options = replica_options(command.local);
  if (!command.force || !environment.disk.exists(options.directory / kMemberFile))
    return restore_directory(environment, options, backup, reporting_to(progress), checks);
  if (!backup) {
    gather_from_followers(command);
    checks.approve = nullptr;  // the fleet has just been asked
  }
  const Restored restored =
      group::restore_member(environment, options, backup, reporting_to(progress), checks);
  fmt::print("It has left its group. Never start the other members on their old directories.\n");
  return restored;
} catch (const Error& error) {
  if (error.code() != Code::kConflict) throw;
  fail(error.code(),
       "{}. Nothing was restored. Start any follower of which there is no word, and try again. To keep later "
       "commits, start the primary or promote a follower; to abandon them, give --force",
       error.what());
}

void restore_for_library(const RestoreCommand& command) {
  const ReplicaOptions options = replica_options(command.local);
  const LocalStore local(options.directory, {.cache_bytes = options.store.cache_bytes,
                                             .state_directory = options.state_directory,
                                             .accept_loss = command.accept_damage,
                                             .presume_loss = command.accept_damage});
  if (local.lost_after() == 0)
    return fmt::print("{} has lost no commit that its log or {} knows of.\n", options.directory.string(),
                      options.state_directory.string());
  fmt::print("Restored {} to version {}. Later commits are abandoned, and it goes on from version {}.\n",
             options.directory.string(), local.lost_after(), local.store().current()->version());
}

}  // namespace

void run_init(const InitCommand& command) {
  create_files_as_owner(command.local);
  const Path& directory = command.local.directory;
  const DatabaseId id =
      init_database(system_environment(), replica_options(command.local), {command.page_size});
  fmt::print(
      "Created database {} in {}.\n"
      "Keep a copy of {} somewhere else: without it, no follower can become the primary.\n"
      "Followers join with {}. Keep both files secret.\n",
      to_hex(bytes_of(id)), directory.string(), (directory / kKeyFile).string(),
      (directory / kFirstTokenFile).string());
}

void run_verify(const Local& local) {
  const DirectoryReport report = verify(local);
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
  if (!report.key_problem.empty())
    fail(Code::kCorrupt, "the data in {} is sound, but {} is not", local.directory.string(), kKeyFile);
  fmt::print("{} is {}sound: version {}, {} keys, {} of keys and values, {} pages, root hash {}\n",
             local.directory.string(), report.damaged_header.empty() ? "" : "otherwise ", report.version,
             report.keys, size_text(report.key_value_bytes), report.pages,
             to_hex(bytes_of(report.root_hash)));
}

void run_restore(const RestoreCommand& command) {
  create_files_as_owner(command.local);
  if (command.from.empty() && is_library_directory(system_environment().disk, command.local.directory))
    return restore_for_library(command);
  const Restored restored = restore(command);
  fmt::print("Restored {} to version {}, with restore id {}.\n", command.local.directory.string(),
             restored.from, restored.restore_id);
  if (restored.primary) {
    fmt::print("It is the primary, and goes on from version {}. Commits after version {} are abandoned.\n",
               restored.version, restored.from);
  } else {
    fmt::print("Start it with 'tidemark follower'. It serves at once, and catches up when it has a link.\n");
  }
}

void run_promote(const PromoteCommand& command) {
  create_files_as_owner(command.local);
  const Environment environment = system_environment();
  const PrimaryKey key = read_primary_key(environment.disk, command.key_file);
  if (!Store::exists(environment.disk, command.local.directory)) {
    fail(Code::kInvalid, "{} holds no database: name a follower's directory",
         command.local.directory.string());
  }
  const Token token = passing_token(key, "promotion");
  const auto network = make_tls_network(token);
  const FleetAccess fleet = access_by(*network, command.patience);
  const Prepared prepared = prepare(command, fleet, token);
  if (prepared.overruled) {
    fmt::print("Going on, although {}.\n", without_controls(prepared.overruled->what()));
  } else {
    fmt::print("Caught up with the peers at version {}.\n", prepared.reached);
  }
  const Restored promoted = complete_promotion(fleet, replica_options(command.local), key, prepared);
  fmt::print(
      "Promoted {} at version {}. It goes on from version {}; later commits of the old primary are "
      "abandoned.\n"
      "Start it with 'tidemark primary', on a fleet address that the followers have in --primary.\n",
      command.local.directory.string(), promoted.from, promoted.version);
}

}  // namespace tidemark::cli
