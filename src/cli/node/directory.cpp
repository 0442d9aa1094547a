// The commands that work on a stopped node's directory.
#include <spdlog/spdlog.h>

#include <thread>

#include "cli/archive/reading.h"
#include "cli/node/local.h"
#include "cli/node/owner.h"
#include "cli/shell/file_keys.h"
#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "history/witness_file.h"
#include "io/address.h"
#include "library/local_store.h"
#include "net/tls_network.h"
#include "node/succession.h"
#include "replica/offline/backup_file.h"
#include "replica/token_hold.h"

namespace tidemark::cli {
namespace {

// The marks that stayed in its real state directory would keep it from founding a group.
void require_members_state(const Local& local) {
  const Path state = replica_options(local).state_directory;
  if (WitnessFile(system_environment().disk, state, local.directory).read()) return;
  // One that is named may stand in for one that was lost.
  if (local.state_directory.empty()) {
    fail(Code::kInvalid,
         "{} knows nothing of this member, so give the --state-dir with which it runs. Nothing was restored",
         state.string());
  }
  spdlog::warn(
      "{} knows nothing of this member. Start it with that --state-dir, or restore it again with its own",
      state.string());
}

// Runs promote() or restore_primary(), and says what it found. `advice` follows a refusal.
Succeeded succeed(decltype(promote)& procedure, const SuccessionCommand& command, const PrimaryKey& key,
                  SuccessionOptions options, std::string_view advice) {
  if (!command.fleet_listen.empty()) options.listen = Address::parse(command.fleet_listen).text();
  options.peers = command.peers;
  spdlog::set_level(spdlog::level::warn);  // the fetch would speak as a follower that starts
  NodeOptions node;
  place_node(node, command.local);
  const auto network = make_tls_network(key.own_token());
  const FleetAccess fleet{system_environment(), system_scheduler(), *network, command.patience,
                          [](const auto& condition) {
                            while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
                          }};
  Succeeded done;
  try {
    Progress verifying("Restoring");
    Progress fetching("Catching up");
    options.verified = reporting_to(verifying);
    options.fetched = [&](uint64_t bytes) { fetching.update(bytes, std::nullopt); };
    done = procedure(fleet, node, key, options);
  } catch (const Error& error) {
    if (error.code() != Code::kConflict) throw;
    fail(error.code(), "{}. {}", error.what(), advice);
  }
  if (done.fetched) fmt::print("Caught up with the fleet, to version {}.\n", done.from);
  if (!done.overruled.empty()) fmt::print("Going on, although {}.\n", without_controls(done.overruled));
  if (!done.unheard.empty())
    fmt::print("There is no word of {}, which may have later commits.\n", without_controls(done.unheard));
  if (done.key_is_unchecked) {
    fmt::print(
        "No node answered, so this primary.key may have been retired by a rotation. If it was, the first "
        "follower that "
        "calls stops this primary, which keeps its commits.\n");
  }
  if (done.back_after != 0) {
    fmt::print(
        "This brings back the commits after version {}, which had been abandoned. A client that repeats one "
        "now applies it twice.\n",
        done.back_after);
  }
  return done;
}

void require_new_root_file(const Path& file, std::string_view option) {
  if (std::filesystem::exists(file) || !OutputFile::is_regular(file))
    fail(Code::kInvalid, "{} must name a new file", option);
}

void say_restored(const Path& directory, const Restored& restored) {
  fmt::print("Restored {} to version {}, with restore id {}.\n", directory.string(), restored.from,
             restored.restore_id);
}

void say_tokens_are_held() { fmt::print("For now {}.\n", kTokenHoldReason); }

void restore_as_primary(const RestoreCommand& command, const std::optional<BackupSource>& backup) {
  Disk& disk = system_environment().disk;
  const Path& directory = command.local.directory;
  const bool was_member = disk.exists(directory / kMemberFile);
  const Succeeded done =
      succeed(restore_primary, command, read_primary_key(disk, directory / kKeyFile),
              {.abandon = command.force, .backup = backup, .accept_damage = command.accept_damage},
              "Nothing was restored. To keep those commits, start the primary that has them or promote a "
              "follower; to abandon them, give --force");
  say_restored(directory, done);
  if (was_member)
    fmt::print("It has left its group. Never start the other members on their old directories.\n");
  if (command.force) {
    fmt::print("It is the primary, and goes on from version {}. Commits after version {} are abandoned.\n",
               done.version, done.from);
  } else {
    fmt::print(
        "It is the primary. You vouch that this copy is the newest, and that no other will run. Nothing is "
        "abandoned: a follower that turns up with later commits keeps them, and fences this primary.\n");
  }
  say_tokens_are_held();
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
  const Path& root_file = command.root_key_file;
  if (!root_file.empty()) require_new_root_file(root_file, "--root-key-file");
  std::function<void(const RootKey&)> keep_root;
  if (!root_file.empty()) keep_root = [&](const RootKey& root) { write_whole_file(root_file, root.text()); };
  const DatabaseId id =
      init_database(system_environment(), replica_options(command.local), {command.page_size}, keep_root);
  fmt::print(
      "Created database {} in {}.\n"
      "Keep a copy of {} somewhere else: without it, no follower can become the primary.\n"
      "Followers join with {}. Keep both files secret.\n",
      to_hex(bytes_of(id)), directory.string(), (directory / kKeyFile).string(),
      (directory / kFirstTokenFile).string());
}

void run_restore(const RestoreCommand& command) {
  if (is_archive(command.local.directory))
    fail(Code::kInvalid, "{} is an archive: give it as --from, and name a node's directory",
         command.local.directory.string());
  create_files_as_owner(command.local);
  if (command.from.empty() && is_library_directory(system_environment().disk, command.local.directory))
    return restore_for_library(command);
  const Environment environment = system_environment();
  const auto backup =
      command.from.empty()
          ? std::nullopt
          : std::optional(choose_backup(command.from, command.at, read_file_keys(command.decrypt_key_files)));
  const auto has = [&](std::string_view file) {
    return environment.disk.exists(command.local.directory / file);
  };
  if (command.force && has(kMemberFile)) require_members_state(command.local);
  if (has(kKeyFile) || (command.force && has(kMemberFile))) return restore_as_primary(command, backup);
  const Restored restored = [&] {
    Progress progress("Restoring");
    return restore_directory(environment, replica_options(command.local), backup, reporting_to(progress),
                             {.abandon = command.force, .accept_damaged_pages = command.accept_damage});
  }();
  say_restored(command.local.directory, restored);
  fmt::print("Start it with 'tidemark follower'. It serves at once, and catches up when it has a link.\n");
}

void run_promote(const PromoteCommand& command) {
  if (command.key_file.empty() && command.new_root_file.empty())
    fail(Code::kInvalid, "--key-file is required");
  if (!command.force) {
    fail(Code::kConflict,
         "a promotion may lose acknowledged commits, so it needs --force. Nothing was promoted. To replace a "
         "primary and lose nothing, run a pair, and use 'tidemark takeover' or 'tidemark switchover'");
  }
  create_files_as_owner(command.local);
  const Environment environment = system_environment();
  std::optional<PrimaryKey> key;
  if (command.new_root_file.empty()) key = read_primary_key(environment.disk, command.key_file);
  if (!store_exists(environment.disk, command.local.directory)) {
    fail(Code::kInvalid, "{} holds no database: name a follower's directory",
         command.local.directory.string());
  }
  if (!key) {
    require_new_root_file(command.new_root_file, "--new-root");
    const RootKey root = RootKey::generate(environment.random);
    key = key_under_new_root(environment, replica_options(command.local), root);
    write_whole_file(command.new_root_file, root.text());
  }
  const Succeeded promoted = succeed(
      promote, command, *key, {.abandon = command.abandon},
      "Nothing was promoted. Stop any primary, and promote the node that has those commits or name it "
      "in --peers; or give --abandon to go on without them");
  fmt::print(
      "Promoted {} at version {}. It goes on from version {}. Acknowledged commits may be lost: any later "
      "ones of the old primary are abandoned.\n"
      "Start it with 'tidemark primary', on a fleet address that the followers have in --primary.\n",
      command.local.directory.string(), promoted.from, promoted.version);
  say_tokens_are_held();
}

}  // namespace tidemark::cli
