// Messages to the running members of a group. One founds it, a second joins by a copy, and they change
// places. The input takes the place of what one of the two receives, each message after its size.
#include "fuzz/targets/target.h"
#include "sim/cluster/machine.h"
#include "sim/group/coordinator.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

using namespace std::chrono_literals;

class Pair {
 public:
  // `change` gives what arrives in place of each message to `receiver`.
  Pair(bool etcd, const std::string& receiver, const std::function<Message(Message)>& change) : etcd_(etcd) {
    network_.set_tamper([=](const auto& /*from*/, const auto& to, const Message& message) {
      return std::vector{to == receiver ? change(message) : message};
    });
    founder_.disk.copy_tree(*sim::Founding::of(settings_.geometry).disk, "/", "/");
  }

  // Returns whether the joiner has ended up as the primary, with all that the founder has.
  bool run() {
    start(founder_);
    return join() && commit_on(founder_) &&
           succeeds<void>([&](auto done) { founder_.node()->revoke_token("stolen", std::move(done)); }) &&
           succeeds<std::string>([&](auto done) { founder_.node()->switchover({}, std::move(done)); }) &&
           commit_on(joiner_) && soon([&] { return founder_.newest_held() == joiner_.newest_held(); });
  }

 private:
  bool soon(const std::function<bool()>& done) { return world_.scheduler.run_until(done, 3s); }

  template <class T>
  bool succeeds(const std::function<void(Done<T>)>& call) {
    const auto outcome = std::make_shared<std::optional<bool>>();
    call([outcome](const std::expected<T, Error>& result) { *outcome = result.has_value(); });
    return soon([&] { return outcome->has_value(); }) && *outcome == true;
  }

  void start(sim::Machine& machine) {
    machine.is_primary = true;
    if (etcd_) machine.coordinator = &coordinator_;
    if (!etcd_) machine.members = {founder_.address(), joiner_.address()};
    machine.options.fleet_listen = machine.options.advertise = machine.address();
    machine.disk.set_largest_file(16 << 20);
    machine.start();
  }

  bool join() {
    start(joiner_);
    return soon([&] { return joiner_.status().state == NodeState::kInStep; });
  }

  bool commit_on(sim::Machine& machine) {
    if (!soon([&] { return machine.status().state == NodeState::kServing; })) return false;
    const Version before = machine.newest_held();
    Commit commit;
    const std::string key = fmt::to_string(before);
    commit.set_id(key);
    commit.set_since(1);
    commit.put(key, "value");
    machine.node()->commit({commit}, [](const auto& /*results*/) {});
    world_.scheduler.run_for(150ms);
    return machine.newest_held() > before;
  }

  const bool etcd_;
  const sim::Settings settings_{.store = {.cache_bytes = 1 << 20, .log_segment_bytes = 16 << 10}};
  SimEnvironment world_;
  SimNetwork network_{world_.scheduler, 1};
  sim::SimCoordinator coordinator_{world_.scheduler, 1};
  sim::Machine founder_{"founder", settings_, world_.scheduler, network_, 1, [](sim::Machine&) {}};
  sim::Machine joiner_{"joiner", settings_, world_.scheduler, network_, 2, [](sim::Machine&) {}};
};

Target messages_to(const std::string& receiver, bool etcd) {
  const auto record = [=] {
    std::string messages;
    TIDEMARK_CHECK(Pair(etcd, receiver, [&](const Message& message) {
                     put_sized(messages, *message);
                     return message;
                   }).run());
    return Samples{messages};
  };
  const auto replay = [=](Bytes input) {
    std::vector<Message> messages;
    for (ByteReader reader(input); !reader.done();)
      messages.push_back(std::make_shared<const std::string>(reader.sized()));
    size_t next = 0;
    Pair pair(etcd, receiver,
              [&](const Message& real) { return next < messages.size() ? messages[next++] : real; });
    if (!pair.run()) fail(Code::kCorrupt, "the members did not change places");
  };
  return {record, replay};
}

}  // namespace

Targets member_targets() {
  return {{"founder", messages_to("founder", true)},
          {"joiner", messages_to("joiner", true)},
          {"pair_founder", messages_to("founder", false)},
          {"pair_joiner", messages_to("joiner", false)}};
}

}  // namespace tidemark::fuzz
