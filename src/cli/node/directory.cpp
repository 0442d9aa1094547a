// The commands that work on a stopped node's directory.
#include <future>

#include "cli/node/local.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "net/tls_network.h"
#include "node/status.h"
#include "replica/offline/offline.h"

namespace tidemark::cli {
namespace {

auto reporting_to(Progress& progress) {
  return [&progress](uint64_t done, uint64_t total) {
    progress.update(done, total > 0 ? std::optional(static_cast<double>(done) / total) : std::nullopt);
  };
}

Version catch_up(const PromoteCommand& command, const PrimaryKey& key) {
  const Environment environment = system_environment();
  const Token token = key.issue(fmt::format("promotion-{:x}", environment.random.next()), environment.random);
  FollowerNodeOptions options;
  place_node(options, command.local);
  options.token = token.text();

  std::promise<std::expected<Version, Error>> reached;
  auto outcome = reached.get_future();
  const auto network = make_tls_network(token);
  const auto node = catch_up_from_peers(
      environment, system_scheduler(), *network, options, command.peers, command.patience,
      [&](std::expected<Version, Error> result) { reached.set_value(std::move(result)); });
  Progress progress("Catching up");
  while (outcome.wait_for(std::chrono::milliseconds(250)) != std::future_status::ready) {
    const TransferProgress transfer = node->status(false).transfer;
    progress.update(transfer.bytes_done, transfer.permille / 1000.0);
  }
  const auto version = outcome.get();
  if (!version) throw Error(version.error());
  return *version;
}

}  // namespace

void run_init(const InitCommand& command) {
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
  const DirectoryReport report = [&] {
    Progress progress("Verifying");
    return verify_directory(system_environment(), replica_options(local), reporting_to(progress));
  }();
  for (const std::string& problem : report.problems) fmt::print("{}\n", without_controls(problem));
  if (!report.problems.empty()) {
    fail(Code::kCorrupt,
         "{} is damaged. Start the node to have it repaired from the fleet, or restore a backup",
         local.directory.string());
  }
  fmt::print("{} is sound: version {}, {} keys, {} of keys and values, {} pages, root hash {}\n",
             local.directory.string(), report.version, report.keys, size_text(report.key_value_bytes),
             report.pages, to_hex(bytes_of(report.root_hash)));
}

void run_restore(const RestoreCommand& command) {
  const Restored restored = [&] {
    Progress progress("Restoring");
    const auto backup = command.from.empty() ? std::nullopt : std::optional(command.from);
    return restore_directory(system_environment(), replica_options(command.local), backup,
                             reporting_to(progress));
  }();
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
  const Environment environment = system_environment();
  const PrimaryKey key = read_primary_key(environment.disk, command.key_file);
  if (!Store::exists(environment.disk, command.local.directory)) {
    fail(Code::kInvalid, "{} holds no database: name a follower's directory",
         command.local.directory.string());
  }
  const ReplicaOptions options = replica_options(command.local);
  if (!command.peers.empty()) {
    if (promotion_began(environment, options, key.public_key())) {
      fmt::print(
          "An earlier promotion or restore has chosen the version, so the peers are not asked again.\n");
    } else {
      fmt::print("Caught up with the peers at version {}.\n", catch_up(command, key));
    }
  }
  const Restored promoted = promote_directory(environment, options, key);
  fmt::print(
      "Promoted {} at version {}. It goes on from version {}; later commits of the old primary are "
      "abandoned.\n"
      "Start it with 'tidemark primary', on a fleet address that the followers have in --primary.\n",
      command.local.directory.string(), promoted.from, promoted.version);
}

}  // namespace tidemark::cli
