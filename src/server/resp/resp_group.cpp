// The RESP commands of a group. Each member answers as a Redis Sentinel would, so stock clients find the
// primary: https://redis.io/docs/latest/develop/reference/sentinel-clients/
#include <fnmatch.h>

#include "io/address.h"
#include "server/resp/resp_connection.h"
#include "status/node_status.h"

namespace tidemark::server {
namespace {

constexpr size_t kMostSubscriptions = 32;
constexpr size_t kLongestChannel = 128;

using Fields = std::vector<std::pair<Bytes, std::string>>;

std::pair<std::string, std::string> host_and_port(const std::string& address) {
  if (address.empty()) return {"?", "0"};
  const Address parsed = Address::parse(address);
  return {parsed.host, std::to_string(parsed.port)};
}

Fields describe(const std::string& name, const std::string& address, std::string flags) {
  auto [host, port] = host_and_port(address);
  return {{"name", name}, {"ip", std::move(host)}, {"port", std::move(port)}, {"flags", std::move(flags)}};
}

Fields describe_primary(const GroupStatus& group) {
  const GroupRow* primary = group.working_primary();
  Fields fields = primary != nullptr ? describe(group.name, primary->client_address, "master")
                                     : describe(group.name, "", "master,s_down");
  const std::string others = std::to_string(std::max<size_t>(group.members.size(), 1) - 1);
  fields.insert(fields.end(), {{"config-epoch", std::to_string(group.term)},
                               {"num-slaves", others},
                               {"num-other-sentinels", others},
                               {"quorum", std::to_string(group.members.size() / 2 + 1)}});
  return fields;
}

std::vector<Fields> describe_others(const NodeStatus& node, bool as_sentinels) {
  std::vector<Fields> others;
  for (const GroupRow& row : node.group->members) {
    if (row.client_address.empty() || (as_sentinels ? row.self : row.primary || !row.counts)) continue;
    // node-redis forgets a sentinel that is left out or said to be down, and that may be the next primary.
    const bool down = !as_sentinels && node.role == Role::kPrimary && !row.reachable;
    others.push_back(
        describe(row.client_address, row.client_address,
                 fmt::format("{}{}", as_sentinels ? "sentinel" : "slave", down ? ",s_down" : "")));
  }
  return others;
}

void put_fields(std::string& out, const Fields& fields, resp::Protocol protocol) {
  resp::put_map(out, fields.size(), protocol);
  for (const auto& [name, value] : fields) {
    resp::put_bulk(out, name);
    resp::put_bulk(out, value);
  }
}

void put_each(std::string& out, const std::vector<Fields>& list, resp::Protocol protocol) {
  resp::put_array(out, list.size());
  for (const Fields& fields : list) put_fields(out, fields, protocol);
}

void put_words(std::string& out, std::initializer_list<Bytes> words) {
  for (const Bytes word : words) resp::put_bulk(out, word);
}

}  // namespace

void RespConnection::role(Arguments /*request*/) {
  const NodeStatus node = context().node.status(false);
  const GroupStatus group = node.group.value_or(GroupStatus{});
  std::string& reply = out();
  note_role_told();
  if (node.role != Role::kPrimary) {
    const GroupRow* primary = group.working_primary();
    const Address address = primary != nullptr ? Address::parse(primary->client_address) : Address{"?"};
    resp::put_array(reply, 5);
    put_words(reply, {"slave", address.host});
    resp::put_integer(reply, address.port);
    resp::put_bulk(reply, node.state == NodeState::kInStep ? "connected" : "connect");
    resp::put_integer(reply, node.label.version);
    return;
  }
  told_of_lead_ = node.group.has_value();
  const auto is_standby = [](const GroupRow& row) { return !row.self && row.reachable; };
  resp::put_array(reply, 3);
  resp::put_bulk(reply, "master");
  resp::put_integer(reply, node.label.version);
  resp::put_array(reply, std::ranges::count_if(group.members, is_standby));
  for (const GroupRow& row : group.members) {
    if (!is_standby(row)) continue;
    const auto [host, port] = host_and_port(row.client_address);
    resp::put_array(reply, 3);
    put_words(reply, {host, port, std::to_string(row.version)});
  }
}

Error RespConnection::not_the_primary() {
  const auto group = context().node.status(false).group;
  const GroupRow* primary = group ? group->working_primary() : nullptr;
  return {Code::kReadOnly,
          fmt::format("this node is a {}; send commits to the primary{}", group ? "standby" : "follower",
                      primary != nullptr ? " at " + primary->client_address : "")};
}

void RespConnection::sentinel(Arguments request) {
  const NodeStatus node = context().node.status(false);
  if (!node.group) fail(Code::kInvalid, "this node is not a member of a group; ask a member");
  const GroupStatus& group = *node.group;
  const auto asks = [&](Bytes word) { return request.size() == 3 && is_word(request[1], word); };
  if (request.size() == 2 && is_word(request[1], "MASTERS")) {
    put_each(out(), {describe_primary(group)}, protocol_);
  } else if (asks("GET-MASTER-ADDR-BY-NAME")) {
    const GroupRow* primary = group.working_primary();
    if (primary == nullptr || request[2] != group.name) return resp::put_nil(out(), protocol_);
    const auto [host, port] = host_and_port(primary->client_address);
    resp::put_array(out(), 2);
    put_words(out(), {host, port});
  } else if (!asks("MASTER") && !asks("SENTINELS") && !asks("REPLICAS") && !asks("SLAVES")) {
    fail(
        Code::kInvalid,
        "syntax error; write SENTINEL MASTERS, or SENTINEL GET-MASTER-ADDR-BY-NAME|MASTER|REPLICAS|SENTINELS "
        "group");
  } else if (request[2] != group.name) {
    fail(Code::kInvalid, "No such master with that name; this group is {}", group.name);
  } else if (asks("MASTER")) {
    // node-redis asks the next member only after an error.
    if (group.working_primary() == nullptr)
      fail(Code::kLoading, "this member knows of no primary with a majority; ask another, or try again");
    put_fields(out(), describe_primary(group), protocol_);
  } else {
    put_each(out(), describe_others(node, asks("SENTINELS")), protocol_);
  }
}

void RespConnection::group(Arguments request) {
  std::string name(request.size() > 2 ? request[2] : "");
  const auto say_ok = [this] {
    return resume_with<void>(or_error<void>([this] { resp::put_status(out(), "OK"); }));
  };
  if (is_word(request[1], "SWITCHOVER")) {
    auto reply = or_error<std::string>([this](const std::string& heir) { resp::put_bulk(out(), heir); });
    context().node.switchover(name, resume_with<std::string>(std::move(reply)));
  } else if (is_word(request[1], "TAKEOVER") && (request.size() == 2 || is_word(name, "FORCE"))) {
    context().node.takeover(request.size() > 2, say_ok());
  } else if (is_word(request[1], "REMOVE") && !name.empty()) {
    context().node.remove_member(name, say_ok());
  } else {
    fail(Code::kInvalid,
         "syntax error; write GROUP SWITCHOVER [name], GROUP TAKEOVER [FORCE] or GROUP REMOVE name");
  }
}

void RespConnection::confirm_subscription(Bytes kind, std::optional<Bytes> channel) {
  resp::put_push(out(), 3, protocol_);
  resp::put_bulk(out(), kind);
  channel ? resp::put_bulk(out(), *channel) : resp::put_nil(out(), protocol_);
  resp::put_integer(out(), subscriptions_.size());
}

void RespConnection::subscribe(Arguments request) {
  if (!context().node.status(false).group)
    fail(Code::kInvalid, "only a group's member has channels; to hear of new data, use CHANGES");
  const Arguments channels = request.subspan(1);
  if (subscriptions_.size() + channels.size() > kMostSubscriptions ||
      std::ranges::max(channels, {}, &Bytes::size).size() > kLongestChannel) {
    fail(Code::kInvalid, "a connection may have {} channels of {} bytes", kMostSubscriptions,
         kLongestChannel);
  }
  const bool patterns = is_word(request[0], "PSUBSCRIBE");
  for (const Bytes channel : channels) {
    subscriptions_.emplace(patterns, channel);
    confirm_subscription(patterns ? "psubscribe" : "subscribe", channel);
  }
}

void RespConnection::unsubscribe(Arguments request) {
  const bool patterns = is_word(request[0], "PUNSUBSCRIBE");
  const Bytes kind = patterns ? "punsubscribe" : "unsubscribe";
  std::vector<std::string> channels(request.begin() + 1, request.end());
  for (const auto& [is_pattern, channel] : subscriptions_) {
    if (request.size() == 1 && is_pattern == patterns) channels.push_back(channel);
  }
  if (channels.empty()) confirm_subscription(kind, std::nullopt);
  for (const std::string& channel : channels) {
    subscriptions_.erase({patterns, channel});
    confirm_subscription(kind, channel);
  }
}

void RespConnection::publish(const char* channel, Bytes message) {
  for (const auto& [is_pattern, wanted] : subscriptions_) {
    if (is_pattern ? fnmatch(wanted.c_str(), channel, 0) != 0 : wanted != channel) continue;
    resp::put_push(out(), is_pattern ? 4 : 3, protocol_);
    is_pattern ? put_words(out(), {"pmessage", wanted}) : put_words(out(), {"message"});
    put_words(out(), {channel, message});
  }
}

void RespConnection::announce(const PrimaryChange& change) {
  const auto [old_host, old_port] = host_and_port(change.from);
  const auto [host, port] = host_and_port(change.to);
  publish("+switch-master", fmt::format("{} {} {} {} {}", change.group, old_host, old_port, host, port));
  // Sentinel sends this too, and node-redis does not listen for the first.
  publish("+slave",
          fmt::format("slave {0}:{1} {0} {1} @ {2} {3} {4}", old_host, old_port, change.group, host, port));
}

}  // namespace tidemark::server
