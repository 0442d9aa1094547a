// What every kind of Node has: a replica, the executors of the fleet's logic, and the order in which they
// stop.
#pragma once

#include "fleet/context.h"
#include "fleet/keyed_network.h"
#include "fleet/source/source.h"
#include "node/open.h"

namespace tidemark {

// Throws kInvalid for options that no node can use.
ReplicaOptions replica_options(const NodeOptions& options);

std::shared_ptr<KeyedNetwork> keyed_network(Network& network, Clock& clock, Replica& replica);

class ReplicaNode : public Node {
 public:
  Replica& replica() final { return *replica_; }
  void backup(Done<std::unique_ptr<Download>> done) final;
  void make_delta(std::string ticket, TicketTerms terms, Done<std::unique_ptr<Download>> done) final;
  void back_up_slice(const std::string& name, Done<std::unique_ptr<Download>> done) final;
  void find_slice(const std::string& name, Done<SlicePtr> done) final;
  void list_slices(Done<std::vector<SlicePtr>> done) final;

 protected:
  ReplicaNode(Environment environment, Scheduler& scheduler, Network& network, const NodeOptions& options,
              const std::shared_ptr<Replica>& replica, uint64_t id);
  // For a node whose `network` is built on that one.
  ReplicaNode(Environment environment, Scheduler& scheduler, const std::shared_ptr<KeyedNetwork>& keyed,
              Network* network, const NodeOptions& options, std::shared_ptr<Replica> replica, uint64_t id);

  // It runs on the loop once the ring has a new list, before any link is dialled again.
  void after_new_keys(std::function<void()> work);
  void close_links() { keyed_->close_links(); }

  // A derived destructor calls this first, so that no task uses its members.
  void stop();
  [[nodiscard]] const FleetContext& context() const { return context_; }
  // Null while it is being promoted.
  virtual Source* source() = 0;
  // The fields that do not depend on the role.
  [[nodiscard]] NodeStatus common_status();

 private:
  // These three are for the loop.
  FileSource file_source();
  // Learns what the ticket knows of tokens and slices. Throws unless the gate and the terms let it pass.
  Ticket take_ticket(Bytes file, const TicketTerms& terms);
  // Throws if the gate refuses that receiver.
  void require_admitted(const Identity& receiver);
  Done<std::unique_ptr<Download>> through_gate(Identity receiver, Done<std::unique_ptr<Download>> done);

  const std::shared_ptr<Replica> replica_;
  const FleetTuning tuning_;
  const std::unique_ptr<Executor> loop_;
  const std::unique_ptr<Executor> steps_;
  const std::unique_ptr<Executor> workers_;
  const std::unique_ptr<Executor> saves_;
  const std::shared_ptr<KeyedNetwork> keyed_;
  const FleetContext context_;
};

std::vector<FollowerRow> by_name(std::vector<FollowerRow> rows);

}  // namespace tidemark
