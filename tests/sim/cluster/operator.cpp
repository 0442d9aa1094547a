#include "sim/cluster/operator.h"

#include "history/standing.h"
#include "replica/offline/offline.h"
#include "sim/cluster/rotator.h"
#include "support/witnessed.h"

namespace tidemark::sim {
namespace {

using namespace std::chrono_literals;

// Runs the cluster until a call on the machine's node has its result. Nothing if it fails or the node stops.
template <class T>
std::optional<std::expected<T, Error>> await(Cluster& cluster, Machine& machine,
                                             const std::function<void(Done<T>)>& call) {
  const auto slot = std::make_shared<std::optional<std::expected<T, Error>>>();
  const uint64_t life = machine.life();
  call([slot](std::expected<T, Error> result) { slot->emplace(std::move(result)); });
  const bool ended = cluster.run_until([&] { return *slot || machine.life() != life; });
  expect(ended, "a call on {} never ended:{}", machine.name, cluster.describe());
  if (machine.life() != life) return {};
  if (**slot) return std::move(*slot);
  cluster.note("calls refused", (*slot)->error().what());
  return {};
}

std::optional<std::string> download(Cluster& cluster, Machine& from,
                                    const std::function<void(Done<std::unique_ptr<Download>>)>& begin) {
  if (from.node() == nullptr) return {};
  // The machine owns it from the first moment, since the node may stop at any.
  const auto begun = await<void>(cluster, from, [&](Done<void> done) {
    begin([&from, life = from.life(), done = std::move(done)](auto result) mutable {
      if (!result) return done(std::unexpected(result.error()));
      if (from.life() == life) from.download = std::move(*result);
      done({});
    });
  });
  if (!begun) return {};
  std::optional<std::string> file = "";
  for (bool last = false; file && !last;) {
    const auto piece =
        await<Download::Piece>(cluster, from, [&](auto done) { from.download->next(std::move(done)); });
    if (!piece) {
      file.reset();
    } else {
      *file += (*piece)->bytes;
      last = (*piece)->last;
    }
  }
  from.download.reset();
  return file;
}

Version highest_witnessed(Cluster& cluster, Machine& machine) {
  const PublicKey key = Founding::of(cluster.settings.geometry).key.public_key();
  return Standing(database_id_of(key), witnessed_on(machine.disk, kStateDirectory, kDataDirectory, key))
      .highest_version();
}

}  // namespace

std::optional<std::string> take_backup(Cluster& cluster, Machine& from) {
  auto file = download(cluster, from, [&](auto done) { from.node()->backup(std::move(done)); });
  if (file) cluster.note("backups", from.name);
  return file;
}

std::optional<std::string> make_delta_file(Cluster& cluster, Machine& from, const std::string& ticket,
                                           const TicketTerms& terms) {
  return download(cluster, from, [&](auto done) { from.node()->make_delta(ticket, terms, std::move(done)); });
}

std::optional<Version> carry_delta(Cluster& cluster, Machine& from, Machine& to) {
  if (to.node() == nullptr) return {};
  const std::string ticket = to.node()->ticket();
  TicketTerms receiver{to.slice_token ? to.slice_token->identity().slice_name : "everything"};
  if (const auto signer = Ticket::decode(ticket, to.node()->replica().keys()).signer)
    receiver.token = signer->name;
  const auto file = make_delta_file(cluster, from, ticket, receiver);
  if (!file || to.node() == nullptr) return {};
  try {
    to.upload = to.node()->apply_delta();
  } catch (const Error& error) {
    cluster.note("calls refused", error.what());
    return {};
  }
  bool going = true;
  for (size_t at = 0, size = 0; going && at < file->size(); at += size) {
    size = cluster.random.between(1, file->size());
    going = await<void>(cluster, to, [&](auto done) {
              to.upload->write(file->substr(at, size), std::move(done));
            }).has_value();
  }
  std::optional<std::expected<Version, Error>> reached;
  if (going) reached = await<Version>(cluster, to, [&](auto done) { to.upload->finish(std::move(done)); });
  to.upload.reset();
  if (!reached) return {};
  cluster.note("delta files applied", to.name);
  return **reached;
}

bool restore(Cluster& cluster, Machine& machine, const std::optional<std::string>& backup) {
  cluster.note(machine.is_primary ? "restores of a primary" : "restores of a follower", machine.name);
  cluster.auditor.node_restored(machine.name);
  const Path file = "/usb/backup";
  const bool done = cluster.excusing(machine, [&] {
    const Version knew = machine.is_primary ? highest_witnessed(cluster, machine) : 0;
    const uint64_t clock = machine.clock.unix_micros();
    if (backup) {
      machine.disk.make_directory(file.parent_path());
      replace_file(machine.disk, file, *backup);
    }
    machine.put_key_back();
    const Restored restored = restore_directory(machine.environment(), machine.replica_options(),
                                                backup ? std::optional(file) : std::nullopt);
    // A copy of a running directory can hold commits that were never durable, under numbers since used again.
    const bool known = backup || !machine.may_hold_lost_commits;
    if (restored.jump)
      cluster.auditor.history_jumped(known ? std::optional(restored.from) : std::nullopt, *restored.jump,
                                     std::max(knew, restored.from), clock);
    machine.may_hold_lost_commits = false;
  });
  machine.disk.remove_tree(file.parent_path());
  return done;
}

std::optional<Version> vouch_for_primary(Cluster& cluster) {
  Machine& primary = cluster.primary();
  const auto wait_until = [&](const std::function<bool()>& condition) {
    expect(cluster.run_until(condition, 10min), "a restore never ended:{}", cluster.describe());
  };
  cluster.auditor.node_restored(primary.name);
  cluster.auditor.log_harmed();
  std::optional<Version> kept;
  cluster.excusing(primary, [&] {
    try {
      const Succeeded done =
          restore_primary(primary.start_command(wait_until), primary.options, primary.primary_key(), {});
      cluster.note(done.fetched ? "restores that fetched" : "restores without force", primary.name);
      kept = done.from;
    } catch (const Error& error) {
      if (error.code() != Code::kConflict) throw;
      cluster.note("restores that might have lost commits", error.what());
    }
  });
  cluster.stop(primary, Stop::kClean);
  return kept;
}

bool confirm_tokens(Cluster& cluster) {
  Machine& primary = cluster.primary();
  if (primary.node() == nullptr) return false;
  if (!primary.node()->status(false).tokens_held) return true;
  const auto confirm = [&](auto done) { primary.node()->confirm_tokens(std::move(done)); };
  return await<void>(cluster, primary, confirm).has_value();
}

bool promote(Cluster& cluster, Machine& successor, const std::optional<std::vector<std::string>>& peers) {
  const PrimaryKey& key = successor.primary_key();
  const auto wait_until = [&](const std::function<bool()>& condition) {
    expect(cluster.run_until(condition, 10min), "a promotion never ended:{}", cluster.describe());
  };
  std::optional<Restored> promoted;
  Version knew = 0;
  cluster.excusing(successor, [&] { knew = highest_witnessed(cluster, successor); });
  const uint64_t clock = successor.clock.unix_micros();
  try {
    if (peers) {
      const Succeeded done =
          tidemark::promote(successor.start_command(wait_until), successor.options, key, {*peers});
      promoted = done;
      for (Machine& each : cluster.machines) {
        const bool answered =
            std::ranges::count(*peers, each.address()) != 0 && !done.unheard.contains(each.name);
        if (answered && &each != &successor) knew = std::max(knew, cluster.version(each));
      }
    } else {
      promoted = promote_directory(successor.environment(), successor.replica_options(), key);
    }
  } catch (const Error& error) {
    cluster.note(
        error.code() == Code::kConflict ? "promotions that might have lost commits" : "promotions refused",
        error.what());
    if (peers && error.code() != Code::kConflict) cluster.excusing(successor, [&] { throw error; });
  }
  if (peers) cluster.stop(successor, Stop::kClean);
  if (!promoted) return false;
  cluster.note("promotions", successor.name);
  successor.is_primary = true;
  cluster.set_primary(successor);
  cluster.auditor.history_jumped(promoted->from, promoted->jump.value(), std::max(knew, promoted->from),
                                 clock);
  return true;
}

void rotate_key(Cluster& cluster, bool abandon) {
  Machine& primary = cluster.primary();
  bool switching = false;
  Rotator rotator(cluster);
  rotator.abandons = abandon;
  rotator.before_switch = [&](const PrimaryKey& next) {
    switching = true;
    cluster.note(abandon ? "rotations that abandon" : "rotations", primary.name);
    cluster.excuses_refusals = true;  // of what was on its way
    for (Machine& machine : cluster.machines) machine.rotated_key = next;
  };
  // If it is in doubt, the operator finishes it by hand.
  if (!rotator.rotate({&primary}) && switching) cluster.restart(primary, Stop::kKill, 10ms);
}

bool define_slice(Cluster& cluster, const std::string& name, const SliceRanges& ranges) {
  Machine& primary = cluster.primary();
  if (primary.node() == nullptr) return false;
  cluster.note("slices defined", name);
  return await<void>(cluster, primary,
                     [&](auto done) { primary.node()->define_slice(name, ranges, std::move(done)); })
      .has_value();
}

Token issue_token(Cluster& cluster, const std::string& slice) {
  Machine& primary = cluster.primary();
  const auto token = await<std::string>(
      cluster, primary, [&](auto done) { primary.node()->issue_token({slice, slice}, std::move(done)); });
  return Token::parse(token.value().value());
}

bool knows_slice_of(Cluster& cluster, const Machine& ship) {
  Machine& primary = cluster.primary();
  const auto slices = await<std::vector<SlicePtr>>(
      cluster, primary, [&](auto done) { primary.node()->list_slices(std::move(done)); });
  return std::ranges::count(slices.value().value(), ship.slice_token.value().identity().slice, &Slice::id) >
         0;
}

Machine& add_ship(Cluster& cluster, const std::string& slice) {
  Token token = issue_token(cluster, slice);
  Machine& ship = cluster.add_machine();
  ship.slice_token = std::move(token);
  return ship;
}

void replace_data(Cluster& cluster, Machine& machine, const SimDisk& copy) {
  cluster.note("old disks", machine.name);
  if (machine.is_primary) cluster.auditor.log_harmed();
  machine.flush(kStateDirectory);
  machine.disk.copy_tree(copy, kDataDirectory, kDataDirectory);
}

void wipe_data(Cluster& cluster, Machine& machine) {
  cluster.note("wiped directories", machine.name);
  machine.flush(kStateDirectory);
  machine.disk.remove_tree(kDataDirectory);
  machine.has_copy = false;
}

void wipe_machine(Cluster& cluster, Machine& machine) {
  cluster.note("wiped machines", machine.name);
  machine.disk.remove_tree("/");
  machine.is_primary = machine.has_copy = machine.damaged = false;
  cluster.auditor.forget(machine.name, cluster.auditor.newest_acknowledged());
}

}  // namespace tidemark::sim
