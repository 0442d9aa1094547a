// The part of a deployment that is a group: the primary's standbys, and etcd.
#include <boost/json/parse.hpp>

#include "bench/clock.h"
#include "bench/deployment.h"

namespace tidemark::bench {
namespace {

// Those that count, answer and could take over, if this is their primary.
size_t ready_members(const Endpoint& member) try {
  const auto status = boost::json::parse(member.connect().call({"STATUS"}).text);
  if (!status.as_object().contains("members")) fail(Code::kInvalid, "{} is in no group", member.name);
  if (status.at("role") != "primary") return 0;
  return std::ranges::count_if(status.at("members").as_array(), [](const auto& row) {
    return row.at("counts") == true && row.at("reachable") == true && row.at("in_step") == true;
  });
} catch (const Error& error) {
  // It may be starting, or closing its connections as it steps down.
  if (error.code() != Code::kIo && error.code() != Code::kTimeout) throw;
  return 0;
}

}  // namespace

void Deployment::start_group() {
  for (unsigned number = 2; number <= options_.members; ++number)
    add_own(fmt::format("member-{}", number), "primary", machine_of_member(options_, number - 1)).group =
        "member";
  std::vector<std::string> addresses;
  for (NodeUnderTest* node : members()) {
    const std::string listen = open_to_fleet(*node);
    addresses.push_back(node->fleet_address);
    node->command.insert(node->command.end(), {"--fleet-listen", listen, "--advertise", addresses.back()});
    // Their directories would give them all the same.
    if (node->computer || machines_.several())
      node->command.insert(node->command.end(), {"--name", node->name()});
    if (options_.member_link.empty() || !node->here) continue;
    node->link = make_link(*node, "");
    node->link->set_shape(parse_link_shape(options_.member_link));
    node->command.insert(node->command.end(), {"--proxy", node->link->address()});
  }
  fleet_address_ = fmt::to_string(fmt::join(addresses, ","));
  if (options_.members > 2 && !options_.no_etcd) {
    etcd_.emplace(scratch_, [&] { return machines_.next_address(0); });
    if (machines_.drives()) etcd_->start();
  }
  machines_.meet("the group's start", options_.patience_seconds, [] {});
  for (NodeUnderTest* node : members()) {
    node->command.insert(node->command.end(),
                         {etcd_ ? "--etcd=" + etcd_->urls() : "--members=" + fleet_address_, "--group=bench",
                          "--key-file", primary().directory / "primary.key"});
    if (node->here) node->start();
  }
  if (machines_.drives()) lead_from_first_member();
}

void Deployment::lead_from_first_member() {
  if (members().size() == 1) return;
  await_whole_group();
  for (const NodeUnderTest* member : followers("member")) {
    if (member->info()["role"] != "primary") continue;
    member->endpoint.connect().call({"GROUP", "SWITCHOVER", primary().info()["name"]});
    return await_whole_group();
  }
}

std::vector<NodeUnderTest*> Deployment::members() {
  std::vector<NodeUnderTest*> found = followers("member");
  found.insert(found.begin(), &primary());
  return found;
}

void Deployment::await_whole_group() {
  const std::vector<NodeUnderTest*> all = members();
  const auto sees_all = [&](const NodeUnderTest* node) {
    node->check_alive();
    machines_.check();
    return ready_members(node->endpoint) == all.size();
  };
  if (!await(options_.give_up_seconds, [&] { return std::ranges::any_of(all, sees_all); }, 0.05))
    fail(Code::kTimeout, "the group's {} members do not all count after {} s", all.size(),
         options_.give_up_seconds);
}

}  // namespace tidemark::bench
