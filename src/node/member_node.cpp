#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "group/group_member.h"
#include "io/address.h"
#include "node/root_node.h"
#include "replica/saved_keys.h"

namespace tidemark {
namespace {

using group::FleetPort;
using group::MemberEngine;

NodeState member_state(const NodeStatus& status, const group::MemberView& view, const FleetTuning& tuning) {
  if (view.fenced) return NodeState::kFenced;
  if (status.state == NodeState::kFailed || status.state == NodeState::kNoSpace) return status.state;
  if (view.failed) return NodeState::kFailed;
  if (!status.ready) return NodeState::kLoading;
  if (view.primary) return view.refuses ? NodeState::kWaiting : NodeState::kServing;
  if (!view.group.has_majority) return NodeState::kOffline;
  return view.lag > tuning.in_step_lag ? NodeState::kCatchingUp : NodeState::kInStep;
}

group::Contact contact_of(const MemberNodeOptions& options, const std::string& listening) {
  const std::string& address = options.advertise.empty() ? listening : options.advertise;
  return {.name = options.name.empty() ? address : options.name,
          .fleet_address = address,
          .client_address = options.client_address,
          .http_address = options.http_address};
}

// Many systems give a machine's own name a loopback address in /etc/hosts.
std::string loopback_warning(const MemberNodeOptions& options, const std::string& listening) {
  const auto is_loopback = [](const std::string& address) {
    const std::string host = Address::parse(address).host;
    return host.starts_with("127.") || host == "::1" || host == "localhost";
  };
  if (options.advertise != options.fleet_listen || is_loopback(options.fleet_listen) ||
      !is_loopback(listening))
    return {};
  return fmt::format(
      "here {0} is the loopback address {1}, which no other machine can reach; listen on 0.0.0.0, and give "
      "--advertise {0}",
      options.fleet_listen, listening);
}

// Each spelled as a member advertises it.
std::vector<std::string> checked_members(const MemberNodeOptions& options) {
  std::vector<std::string> members;
  for (const std::string& given : options.members) {
    const Address address = Address::parse(given);
    if (address.is_wildcard() || address.port == 0)
      fail(Code::kInvalid, "--members has {}, which nobody can dial", given);
    if (std::ranges::count(members, address.text()) != 0)
      fail(Code::kInvalid, "--members has {} twice", given);
    members.push_back(address.text());
  }
  if (members.size() < 2 || members.size() > group::kMostMembers)
    fail(Code::kInvalid, "--members needs 2 to {} fleet addresses, this member's among them",
         group::kMostMembers);
  const std::string own = contact_of(options, options.fleet_listen).fleet_address;
  if (std::ranges::count(members, own) == 0) {
    fail(Code::kInvalid,
         "--members lacks this member's fleet address, {}; add it, or give --advertise as the list has it",
         own);
  }
  std::ranges::sort(members);
  return members;
}

class MemberNode final : public RootNode {
 public:
  MemberNode(Environment environment, Scheduler& scheduler, const std::shared_ptr<KeyedNetwork>& keyed,
             std::unique_ptr<FleetPort> port, Coordinator* coordinator, const MemberNodeOptions& options,
             const std::shared_ptr<MemberEngine>& engine)
      : RootNode(environment, scheduler, keyed, port.get(), options, engine, 0),
        engine_(*engine),
        has_coordinator_(coordinator != nullptr),
        port_(std::move(port)),
        root_(context(), engine_, options.fleet_listen),
        member_({context(), options.group_tuning, options.group, options.members, options.speed_trial},
                engine_, coordinator, *port_, root_, contact_of(options, port_->address())),
        loopback_warning_(loopback_warning(options, port_->address())) {
    if (!loopback_warning_.empty()) spdlog::warn("{}", loopback_warning_);
    const Duration interval = options.group_tuning.fleet_interval;
    context().repeat(interval, [this] { forget_followers_that_joined(); }, interval);
    watch_slices();
    watch_keys();
  }
  ~MemberNode() override { stop(); }

  void submit(CommitCall call) override { engine_.submit(std::move(call)); }

  std::string ticket() override {
    fail(Code::kInvalid, "this is a member of a group; make the ticket on the follower");
  }
  std::unique_ptr<Upload> apply_delta() override {
    fail(Code::kInvalid, "this is a member of a group; apply the delta on the follower that made the ticket");
  }

  void revoke_token(std::string name, Done<void> done) override {
    context().loop.post([this, name = std::move(name), done = std::move(done)]() mutable {
      member_.revoke(name, std::move(done));
    });
  }
  void forget_follower(const std::string& name_or_id, Done<void> done) override {
    context().loop.post([this, name = name_or_id, done = std::move(done)]() mutable {
      member_.forget_follower(name, std::move(done));
    });
  }
  // Each member has its own addresses to dial.
  void forget_old_primary(Done<void> done) override {
    context().loop.post(
        [this, done = std::move(done)]() mutable { root_.forget_old_primary(std::move(done)); });
  }
  void switchover(const std::string& to, Done<std::string> done) override {
    context().loop.post(
        [this, to, done = std::move(done)]() mutable { member_.switchover(to, std::move(done)); });
  }
  void takeover(bool force, Done<void> done) override {
    spdlog::warn("an operator asks this member to take over{}", force ? ", by force" : "");
    context().loop.post([this, force, done = std::move(done)]() mutable {
      member_.takeover(force, [this, done = std::move(done)](std::expected<void, Error> taken) mutable {
        if (!taken) spdlog::warn("this member did not take over: {}", taken.error().what());
        if (taken) forget_followers_that_joined();  // the pair may be about to be dissolved
        done(std::move(taken));
      });
    });
  }
  void remove_member(const std::string& name, Done<void> done) override {
    context().loop.post([this, name, done = std::move(done)]() mutable {
      forget_followers_that_joined();  // while it can still be told
      member_.remove(name, std::move(done));
    });
  }
  void confirm_lead(Done<void> done) override {
    context().loop.post([this, done = std::move(done)]() mutable { member_.confirm_lead(std::move(done)); });
  }
  uint64_t demotions() override { return member_.demotions(); }
  bool doubts_lead() override { return member_.doubts_lead(); }
  bool stands_back() override { return member_.stands_back(); }

  // A primary gives its place to a standby if it can, and otherwise waits for its followers.
  void hand_over(std::move_only_function<void(std::vector<std::string>)> done) override {
    switchover({}, [this, before = demotions(),
                    done = std::move(done)](const std::expected<std::string, Error>& /*successor*/) mutable {
      // Its successor was lost, and another standby may do.
      if (!engine_.stands_by() && demotions() != before) return hand_over(std::move(done));
      if (!engine_.stands_by()) return root_.hand_over(std::move(done));
      member_.retire();
      done({});
    });
  }

  NodeStatus status(bool with_fleet) override {
    NodeStatus status = common_status();
    group::MemberView view = member_.view();
    status.role = view.primary ? Role::kPrimary : Role::kStandby;
    const bool store_failed = status.state == NodeState::kFailed;
    status.state = member_state(status, view, context().tuning);
    if (!view.trouble.empty() && status.state == NodeState::kNoSpace)
      status.state_reason += "; " + view.trouble;
    else if (!view.trouble.empty() && !store_failed)
      status.state_reason = root_.source().token_gate().shut()
                                ? fmt::format("{}; {}", view.trouble, kTokenHoldReason)
                                : view.trouble;
    if (!view.group.has_majority && !loopback_warning_.empty())
      status.state_reason.append(status.state_reason.empty() ? "" : "; ").append(loopback_warning_);
    status.lag_ms = to_millis(view.lag);
    status.last_contact_ms = to_millis(view.silence);
    if (const GroupRow* primary = view.group.primary(); primary != nullptr && !view.primary)
      status.source = primary->fleet_address;
    for (const GroupRow& row : view.group.members) {
      if (row.self) status.name = row.name;
    }
    view.group.has_coordinator = has_coordinator_;
    status.group = std::move(view.group);
    if (with_fleet && (view.primary || !engine_.stands_by())) status.fleet = by_name(root_.rows());
    return status;
  }

 private:
  Root& root() override { return root_; }
  void require_primary(Done<void> done) override {
    context().loop.post([this, done = std::move(done)]() mutable {
      if (const auto why = member_.not_primary()) return done(std::unexpected(*why));
      done({});
    });
  }
  void settle_slices(Done<uint64_t> done) override {
    context().loop.post([this, done = std::move(done)]() mutable { member_.settle_slices(std::move(done)); });
  }
  void enact(SignedSlice definition, Done<void> done) override {
    member_.define(definition, std::move(done));
  }

  // A follower that is made a member keeps its name, but not its id. The member has all that it had.
  void forget_followers_that_joined() {
    if (member_.not_primary()) return;
    const std::vector<GroupRow> members = member_.view().group.members;
    for (const FollowerRow& row : root_.rows()) {
      const auto is_it = [&](const GroupRow& member) { return member.counts && member.name == row.name; };
      if (row.state != NodeState::kAbsent || std::ranges::none_of(members, is_it)) continue;
      spdlog::info("forgot follower {}, which is now a member", printable(row.name));
      root_.source().fleet_list().forget(row.id);
      root_.source().drop_row(row.id);
    }
  }

  MemberEngine& engine_;
  const bool has_coordinator_;
  const std::unique_ptr<FleetPort> port_;
  Root root_;
  group::GroupMember member_;
  const std::string loopback_warning_;
};

}  // namespace

std::unique_ptr<Node> open_member(Environment environment, Scheduler& scheduler, Network& network,
                                  Coordinator* coordinator, MemberNodeOptions options) {
  if (options.fleet_listen.empty()) fail(Code::kInvalid, "a member of a group needs a fleet address");
  if (options.advertise.size() > kMaxLabelBytes) fail(Code::kInvalid, "the advertised address is too long");
  if (!options.advertise.empty()) options.advertise = Address::parse(options.advertise).text();
  if (options.name.empty()) options.name = options.advertise;
  if (coordinator == nullptr || !options.members.empty()) options.members = checked_members(options);
  const ReplicaOptions replica = replica_options(options);
  const auto engine = std::make_shared<MemberEngine>(
      environment, scheduler, replica,
      require_current_key(environment.disk, replica, PrimaryKey::parse(options.key)));
  const auto keyed = keyed_network(network, environment.clock, *engine);
  return std::make_unique<MemberNode>(environment, scheduler, keyed, std::make_unique<FleetPort>(*keyed),
                                      coordinator, options, engine);
}

}  // namespace tidemark
