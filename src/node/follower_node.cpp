#include "fleet/uplink/promotion_check.h"
#include "fleet/uplink/uplink.h"
#include "io/address.h"
#include "node/replica_node.h"
#include "replica/node_files.h"

namespace tidemark {
namespace {

Error read_only() { return {Code::kReadOnly, "this is a follower; send that to the primary"}; }

std::shared_ptr<Follower> open_engine(Environment environment, Scheduler& scheduler,
                                      const FollowerNodeOptions& options, Purpose purpose) {
  require_no_member(environment.disk, options.directory);
  const Token token = Token::parse(options.token);
  return Follower::open(environment, scheduler, replica_options(options), token.database_key(), options.name,
                        purpose);
}

// A follower's engine, whatever feeds it.
class CopyNode : public ReplicaNode {
 public:
  void commit(std::vector<Commit> commits,
              std::move_only_function<void(std::vector<CommitResult>)> done) final {
    done(std::vector(commits.size(), CommitResult{.error = read_only()}));
  }
  std::string ticket() final { return make_ticket(follower_); }
  std::unique_ptr<Upload> apply_delta() final {
    return accept_delta_file(follower_, context().workers, context().environment.disk, context().directory);
  }
  void issue_token(std::string /*name*/, Done<std::string> done) final { done(std::unexpected(read_only())); }
  void revoke_token(std::string /*name*/, Done<void> done) final { done(std::unexpected(read_only())); }

 protected:
  CopyNode(Environment environment, Scheduler& scheduler, Network& network,
           const FollowerNodeOptions& options, const std::shared_ptr<Follower>& follower)
      : ReplicaNode(environment, scheduler, network, options, follower, follower->progress().follower_id),
        follower_(*follower) {}

  [[nodiscard]] Follower& follower() const { return follower_; }

  [[nodiscard]] NodeStatus status_with(const LinkView& link, const Source* source) const {
    const ReplicaHealth health = follower_.health();
    FollowerCondition condition = condition_of(link, health, context());
    NodeStatus status = common_status(health, source);
    status.role = Role::kFollower;
    status.state = condition.state;
    status.state_reason = std::move(condition.reason);
    status.lag_ms = condition.lag_ms;
    status.last_contact_ms = to_millis(context().now() - link.last_contact);
    status.source = link.source;
    status.depth = link.depth;
    status.transfer = link.transfer;
    if (!link.source.empty()) status.link = link.figures;
    status.transfers_refused += link.refusals;
    return status;
  }

 private:
  Follower& follower_;
};

class FollowerNode final : public CopyNode {
 public:
  FollowerNode(Environment environment, Scheduler& scheduler, Network& network,
               const FollowerNodeOptions& options)
      : CopyNode(environment, scheduler, network, options,
                 open_engine(environment, scheduler, options, Purpose::kFollowing)),
        uplink_(context(), follower(),
                {.addresses = options.source.empty() ? options.primaries : std::vector{options.source},
                 .tied = !options.source.empty(),
                 .listen = options.fleet_listen,
                 .advertise = options.advertise,
                 .pace = options.pace,
                 .max_bytes_per_second = options.max_bytes_per_second}) {}
  ~FollowerNode() override { stop(); }

  NodeStatus status(bool with_fleet) override {
    NodeStatus status = status_with(uplink_.view(), &uplink_.source());
    if (with_fleet) status.fleet = by_name(uplink_.source().rows());
    return status;
  }

 private:
  Uplink uplink_;
};

class CandidateNode final : public CopyNode {
 public:
  CandidateNode(Environment environment, Scheduler& scheduler, Network& network,
                const FollowerNodeOptions& options, std::vector<std::string> peers, Duration patience,
                Done<Version> done)
      : CopyNode(environment, scheduler, network, options,
                 open_engine(environment, scheduler, options, Purpose::kPromotion)),
        promotion_check_(context(), follower(), std::move(peers), patience, std::move(done)) {}
  ~CandidateNode() override { stop(); }

  NodeStatus status(bool /*with_fleet*/) override {
    return status_with(
        {.started = context().now(), .last_contact = context().now(), .trouble = "it is being promoted"},
        nullptr);
  }

 private:
  PromotionCheck promotion_check_;
};

}  // namespace

std::unique_ptr<Node> open_follower(Environment environment, Scheduler& scheduler, Network& network,
                                    FollowerNodeOptions options) {
  if (options.primaries.empty() && options.source.empty()) {
    fail(Code::kInvalid, "a follower needs the fleet address of its primary");
  }
  if (options.advertise.size() > kMaxLabelBytes) fail(Code::kInvalid, "the advertised address is too long");
  if (!options.advertise.empty()) options.advertise = Address::parse(options.advertise).text();
  if (options.name.empty()) options.name = options.directory.filename().string();
  return std::make_unique<FollowerNode>(environment, scheduler, network, options);
}

std::unique_ptr<Node> catch_up_from_peers(Environment environment, Scheduler& scheduler, Network& network,
                                          FollowerNodeOptions options, std::vector<std::string> peers,
                                          Duration patience, Done<Version> done) {
  if (options.name.empty()) options.name = "being promoted";
  return std::make_unique<CandidateNode>(environment, scheduler, network, options, std::move(peers), patience,
                                         std::move(done));
}

}  // namespace tidemark
