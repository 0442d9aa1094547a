#include "node/replica_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/key_list.h"
#include "io/cores.h"
#include "node/gated_download.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// Workers wait for the disk and for each other about a third of the time, so a primary's take about half of
// its cores. A follower's machine is mostly for its readers.
unsigned workers_for(unsigned cores, bool is_primary) {
  return is_primary ? std::clamp(cores * 3 / 4, 1U, 12U) : std::clamp(cores / 2, 1U, 2U);
}

// Half of what the manual asks for beside a primary's cache. A relay shares far less with its own updates.
uint64_t memory_for_transfers(uint64_t cache_bytes, bool is_primary) {
  constexpr uint64_t kMiB = 1 << 20;
  return is_primary ? 256 * kMiB : std::clamp(cache_bytes / 2, 48 * kMiB, 160 * kMiB);
}

FleetTuning fleet_tuning(const NodeOptions& options, bool is_primary) {
  FleetTuning tuning = options.fleet;
  if (tuning.memory_bytes == 0)
    tuning.memory_bytes = memory_for_transfers(options.store.cache_bytes, is_primary);
  if (tuning.workers == 0) tuning.workers = workers_for(usable_cores(), is_primary);
  if (tuning.backlog_bytes == 0) tuning.backlog_bytes = options.store.cache_bytes / 8;
  return tuning;
}

Identity receiver_of(const Ticket& ticket) { return ticket.signer.value_or(Identity{.slice = ticket.slice}); }

}  // namespace

ReplicaOptions replica_options(const NodeOptions& options) {
  if (options.name.size() > kMaxLabelBytes)
    fail(Code::kInvalid, "a name may have {} bytes at most", kMaxLabelBytes);
  if (options.fleet.max_children == 0) fail(Code::kInvalid, "a source must be allowed at least one follower");
  return {options.directory, options.state_directory, options.store, options.replica};
}

std::shared_ptr<KeyedNetwork> keyed_network(Network& network, Clock& clock, Replica& replica) {
  return std::make_shared<KeyedNetwork>(network, clock, replica.keys(),
                                        [&replica](const KeyListPtr& list) { replica.learn_keys(list); });
}

ReplicaNode::ReplicaNode(Environment environment, Scheduler& scheduler, Network& network,
                         const NodeOptions& options, const std::shared_ptr<Replica>& replica, uint64_t id)
    : ReplicaNode(environment, scheduler, keyed_network(network, environment.clock, *replica), nullptr,
                  options, replica, id) {}

ReplicaNode::ReplicaNode(Environment environment, Scheduler& scheduler,
                         const std::shared_ptr<KeyedNetwork>& keyed, Network* network,
                         const NodeOptions& options, std::shared_ptr<Replica> replica, uint64_t id)
    : replica_(std::move(replica)),
      tuning_(fleet_tuning(options, id == 0)),
      loop_(scheduler.make_executor("fleet", 1)),
      steps_(scheduler.make_executor("fleet-steps", 1)),
      workers_(scheduler.make_executor("fleet-work", tuning_.workers)),
      saves_(scheduler.make_executor("fleet-save", 4)),
      keyed_(keyed),
      context_{environment, tuning_,     network != nullptr ? *network : *keyed_,
               *replica_,   *loop_,      *steps_,
               *workers_,   *saves_,     options.directory,
               id,          options.name} {
  after_new_keys([] {});
}

void ReplicaNode::after_new_keys(std::function<void()> work) {
  replica_->on_new_keys([this, work = std::move(work)] {
    loop_->post(work);
    keyed_->close_links();
  });
}

FileSource ReplicaNode::file_source() {
  return {context_.revoked, context_.slices,
          [this](SliceId id, Done<SealedPtr> done) {
            // So that it has every commit that was acknowledged before.
            replica_->seal_current(
                [this, id, done = std::move(done)](const std::expected<SealedPtr, Error>& sealed) mutable {
                  if (!sealed) return done(sealed);
                  loop_->post([this, id, done = std::move(done)]() mutable {
                    source()->seal_slice(id, std::move(done));
                  });
                });
          },
          source()->token_gate().shut()};
}

void ReplicaNode::require_admitted(const Identity& receiver) {
  // The client is the operator, who has logged in, and for whom waiting will not end a hold.
  if (const auto refusal = source()->token_gate().refusal(receiver))
    throw Error(refusal->code == Code::kNoAuth ? Code::kInvalid : Code::kConflict, refusal->reason);
}

Done<std::unique_ptr<Download>> ReplicaNode::through_gate(Identity receiver,
                                                          Done<std::unique_ptr<Download>> done) {
  return [this, receiver = std::move(receiver),
          done = std::move(done)](std::expected<std::unique_ptr<Download>, Error> file) mutable {
    if (!file) return done(std::move(file));
    done(std::make_unique<GatedDownload>(std::move(*file), std::move(receiver), source()->token_gate(),
                                         *loop_));
  };
}

Ticket ReplicaNode::take_ticket(Bytes file, const TicketTerms& terms) {
  Ticket ticket = Ticket::decode(file, replica_->keys());
  if (!ticket.revocations.empty()) source()->revocations().merge(ticket.revocations);
  if (ticket.want.base) source()->learn_slice_from(*ticket.want.base);
  // An archive is the operator's own, like a backup of everything.
  if (!ticket.archived || !terms.trusted || ticket.slice != kWholeDatabase)
    require_admitted(receiver_of(ticket));
  require_terms(ticket, terms, context_.slices, context_.revoked);
  if (terms.plain) ticket.encrypt = false;
  return ticket;
}

void ReplicaNode::back_up_slice(const std::string& name, Done<std::unique_ptr<Download>> done) {
  find_slice(name, [this, done = std::move(done)](const std::expected<SlicePtr, Error>& slice) mutable {
    if (!slice) return done(std::unexpected(slice.error()));
    const Identity receiver{.slice = (*slice)->id()};
    if (const auto admitted = attempt([&] { require_admitted(receiver); }); !admitted)
      return done(std::unexpected(admitted.error()));
    start_backup(*replica_, *workers_, file_source(), through_gate(receiver, std::move(done)),
                 receiver.slice);
  });
}

void ReplicaNode::backup(Done<std::unique_ptr<Download>> done) {
  loop_->post([this, done = std::move(done)]() mutable {
    start_backup(*replica_, *workers_, file_source(), std::move(done));
  });
}

void ReplicaNode::make_delta(std::string ticket, TicketTerms terms, Done<std::unique_ptr<Download>> done) {
  loop_->post([this, ticket = std::move(ticket), terms = std::move(terms), done = std::move(done)]() mutable {
    const auto asked = attempt([&] { return take_ticket(ticket, terms); });
    if (!asked) return done(std::unexpected(asked.error()));
    start_delta_file(*replica_, *workers_, *asked, file_source(),
                     through_gate(receiver_of(*asked), std::move(done)));
  });
}

void ReplicaNode::find_slice(const std::string& name, Done<SlicePtr> done) {
  loop_->post([this, name, done = std::move(done)]() mutable {
    done(attempt([&] { return require_slice(context_.slices, name); }));
  });
}

void ReplicaNode::list_slices(Done<std::vector<SlicePtr>> done) {
  loop_->post([this, done = std::move(done)]() mutable {
    std::vector<SlicePtr> slices;
    for (const auto& [id, definition] : context_.slices.all()) slices.push_back(definition.slice);
    done(std::move(slices));
  });
}

void ReplicaNode::stop() {
  replica_->on_new_keys({});
  loop_->stop();
  steps_->stop();
  workers_->stop();
  saves_->stop();
  try {
    replica_->stop();
  } catch (const Error& error) {
    spdlog::warn("the last checkpoint failed, so the next start will replay the log: {}", error.what());
  }
}

NodeStatus ReplicaNode::common_status() {
  const WireBytes bytes = context_.network.wire_bytes();
  NodeStatus status = replica_->status();
  status.name = context_.name;
  status.slice = slice_in(status.label);
  status.database_id = to_hex(bytes_of(database_id_of(replica_->database_key())));
  status.key_number = rank_of(replica_->keys().list()).first;
  status.fleet_bytes_received = bytes.received;
  status.fleet_bytes_sent = bytes.sent;
  status.fleet_buffered_bytes = bytes.held;
  if (const SealedPtr newest = replica_->newest()) {
    status.sealed_version = newest->position.version();
    status.root_hash = to_hex(bytes_of(newest->position.header.root_hash));
  }
  if (const Source* source = this->source()) {
    const std::string_view hold = source->token_gate().why_shut();
    status.tokens_held = !hold.empty();
    if (status.tokens_held) status.state_reason.append(status.state_reason.empty() ? "" : "; ").append(hold);
    status.slices = source->slice_file().count();
    status.direct_followers = source->counts().followers;
    status.bodies_encoded = source->counts().bodies_encoded;
    status.bodies_copied = source->counts().bodies_copied;
    status.spool_bytes = source->counts().spool_bytes;
  }
  return status;
}

std::vector<FollowerRow> by_name(std::vector<FollowerRow> rows) {
  std::ranges::sort(rows, {}, [](const FollowerRow& row) { return std::tie(row.name, row.id); });
  return rows;
}

}  // namespace tidemark
