#include <atomic>
#include <list>

#include "fleet/uplink/peer_catch_up.h"
#include "fleet/uplink/uplink.h"
#include "history/key_list.h"
#include "io/address.h"
#include "node/replica_node.h"
#include "replica/node_files.h"

namespace tidemark {
namespace {

Error read_only() { return {Code::kReadOnly, "this is a follower; send that to the primary"}; }

// The steps, leaf patches and chunks that a relay holds for its followers grow with its cache, and a
// follower's allowance has room for only a part of them: journal/a-relays-memory.md.
size_t kept_for_followers(size_t cache_bytes) {
  constexpr size_t kMiB = 1 << 20;
  const auto over = [&](size_t mb) { return cache_bytes - std::min(cache_bytes, mb * kMiB); };
  return std::clamp(over(64) / 3, std::min(over(32), 24 * kMiB), 96 * kMiB);
}

// It is fed by an uplink, or by peers before its promotion.
class FollowerNode final : public ReplicaNode {
 public:
  FollowerNode(Environment environment, Scheduler& scheduler, Network& network,
               const FollowerNodeOptions& options, const std::shared_ptr<Follower>& follower)
      : ReplicaNode(environment, scheduler, network, options, follower, follower->progress().follower_id),
        follower_(*follower),
        tokens_{Token::parse(options.token)} {}
  ~FollowerNode() override { stop(); }

  // Call one of these two, once.
  void follow(const UplinkOptions& options) {
    after_new_keys([this] { drop_what_retired_keys_said(); });
    uplink_.emplace(context(), follower_, options);
  }
  void catch_up(CatchUpOrder order, Task done) {
    context().loop.post([this, order = std::move(order), done = std::move(done)]() mutable {
      catch_up_.emplace(context(), follower_, std::move(order), std::move(done));
    });
  }

  void submit(CommitCall call) override { call.refuse(read_only()); }
  std::string ticket() override {
    return make_ticket(follower_, &own_token(), uplink_ ? uplink_->source().revocations().encoded() : "");
  }
  std::unique_ptr<Upload> apply_delta() override {
    return accept_delta_file(follower_, context().workers, context().environment.disk, context().directory,
                             std::bind_front(&FollowerNode::take_lists, this), &own_token());
  }
  void issue_token(TokenOrder /*order*/, Done<std::string> done) override {
    done(std::unexpected(read_only()));
  }
  void revoke_token(std::string /*name*/, Done<void> done) override { done(std::unexpected(read_only())); }

  const Identity* token() override { return &own_token().identity(); }
  std::unique_ptr<TunnelChannel> open_channel(std::string greeting) override {
    const auto state = std::make_shared<ChannelState>();
    context().loop.post([this, state, greeting = std::move(greeting)]() mutable {
      uplink_ ? uplink_->tunnels().open(state, std::move(greeting)) : state->end("it is being promoted");
    });
    return std::make_unique<TunnelChannel>(state);
  }

  void use_token(const Token& next) override {
    const KeyRing& keys = follower_.keys();
    if (next.text() == own_token().text()) return;
    if (next.database_key() != keys.database_key()) fail(Code::kInvalid, "the token is of another database");
    if (next.identity().slice != follower_.options().slice)
      fail(Code::kInvalid, "the token is for other keys, which takes a restart");
    if (KeyRing(next.database_key(), next.list()).root() != keys.root() &&
        !supersedes(next.list(), keys.list()))
      fail(Code::kInvalid, "the token is from before the database's root was replaced");
    context().network.use_token(next);
    token_ = &tokens_.emplace_back(next);
    follower_.learn_keys(next.list());
    close_links();
  }

  void set_limits(const LinkLimits& limits) override {
    if (uplink_) context().loop.post([this, limits] { uplink_->set_limits(limits); });
  }

  void hand_over(std::move_only_function<void(std::vector<std::string>)> done) override {
    if (!uplink_) return done({});
    context().loop.post([this, done = std::move(done)]() mutable {
      uplink_->finish([done = std::move(done)]() mutable { done({}); });
    });
  }

  bool doubts_step() override {
    return uplink_ && uplink_->view().checks_step && status(false).state == NodeState::kInStep;
  }
  void confirm_step(Task done) override {
    context().loop.post([this, done = std::move(done)]() mutable { uplink_->confirm_step(std::move(done)); });
  }
  Duration step_patience() override {
    return StepCheck::patience_for(uplink_->view().pace, context().tuning);
  }

  NodeStatus status(bool with_fleet) override {
    const Instant now = context().now();
    const LinkView link =
        uplink_ ? uplink_->view()
                : LinkView{.started = now, .last_contact = now, .trouble = "it is being promoted"};
    NodeStatus status = common_status();
    if (const Identity& own = own_token().identity(); !status.slice && own.slice != kWholeDatabase)
      status.slice = std::make_shared<const Slice>(own.slice, 0, own.slice_name, SliceRanges());
    add_link_status(status, link, context());
    if (!with_fleet || !uplink_) return status;
    status.fleet = by_name(uplink_->source().rows());
    uplink_->source().revocations().mark_revoked(status.fleet);
    return status;
  }

 private:
  Source* source() override { return uplink_ ? &uplink_->source() : nullptr; }

  [[nodiscard]] const Token& own_token() const { return *token_; }

  void drop_what_retired_keys_said() {
    source()->revocations().drop_overruled();
    source()->slice_file().drop_retired();
  }

  void take_lists(Version version, std::string revocations, std::vector<std::string> definitions,
                  Done<void> done) {
    context().loop.post([this, version, revocations = std::move(revocations),
                         definitions = std::move(definitions), done = std::move(done)]() mutable {
      RevocationFile& file = source()->revocations();
      const auto merged = attempt([&] {
        file.merge(revocations);
        source()->slice_file().merge(definitions);
      });
      if (!merged) return done(merged);
      file.trust_as_of(version);
      file.when_saved(std::move(done));
    });
  }

  Follower& follower_;
  std::list<Token> tokens_;  // other threads may still use the earlier ones
  std::atomic<const Token*> token_ = &tokens_.front();
  std::optional<Uplink> uplink_;
  std::optional<PeerCatchUp> catch_up_;
};

std::shared_ptr<Follower> prepare_follower(Environment environment, Scheduler& scheduler,
                                           const FollowerNodeOptions& options, Purpose purpose) {
  const Token token = Token::parse(options.token);
  ReplicaOptions replica = replica_options(options);
  if (!options.fleet_listen.empty())
    replica.store.cache_bytes -= kept_for_followers(replica.store.cache_bytes);
  replica.key_list = token.list();
  replica.slice = token.identity().slice;
  replica.converts =
      options.convert_to == (replica.slice == kWholeDatabase ? "everything" : token.identity().slice_name);
  return Follower::prepare(environment, scheduler, std::move(replica), token.database_key(), options.name,
                           purpose);
}

}  // namespace

std::unique_ptr<Node> open_follower(Environment environment, Scheduler& scheduler, Network& network,
                                    FollowerNodeOptions options) {
  if (options.primaries.empty() && options.source.empty()) {
    fail(Code::kInvalid, "a follower needs the fleet address of its primary");
  }
  if (options.advertise.size() > kMaxLabelBytes) fail(Code::kInvalid, "the advertised address is too long");
  // A bad one would be repeated in the log and the status, with any password in it.
  for (const std::string& address : options.primaries) Address::parse(address);
  if (!options.source.empty()) Address::parse(options.source);
  if (!options.advertise.empty()) options.advertise = Address::parse(options.advertise).text();
  if (options.name.empty()) options.name = options.directory.filename().string();
  require_no_member(environment.disk, options.directory);
  const auto follower = prepare_follower(environment, scheduler, options, Purpose::kFollowing);
  std::unique_ptr<FollowerNode> node;
  const auto follow = [&] {
    node = std::make_unique<FollowerNode>(environment, scheduler, network, options, follower);
    node->follow({.addresses = options.source.empty() ? options.primaries : std::vector{options.source},
                  .tied = !options.source.empty(),
                  .primaries = options.primaries,
                  .listen = options.fleet_listen,
                  .advertise = options.advertise,
                  .limits = options});
  };
  const auto follow_early = [&] {
    // Recovery would take kCorrupt for damage to its own files.
    if (const auto begun = attempt(follow); !begun) throw Error(Code::kInvalid, begun.error().what());
  };
  // A relay would draw followers that it cannot feed yet.
  follower->recover(options.fleet_listen.empty() ? follow_early : std::function<void()>());
  if (!node) follow();
  return node;
}

std::unique_ptr<Node> catch_up_from_peers(Environment environment, Scheduler& scheduler, Network& network,
                                          FollowerNodeOptions options, CatchUpOrder order, Task done) {
  if (options.name.empty()) options.name = "being promoted";
  const auto follower = prepare_follower(environment, scheduler, options, Purpose::kPromotion);
  follower->recover(nullptr);
  auto node = std::make_unique<FollowerNode>(environment, scheduler, network, options, follower);
  node->catch_up(std::move(order), std::move(done));
  return node;
}

}  // namespace tidemark
