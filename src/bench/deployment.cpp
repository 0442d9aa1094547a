#include "bench/deployment.h"

#include <algorithm>
#include <fstream>

#include "bench/kept.h"
#include "bench/private_network.h"
#include "bench/room.h"
#include "io/address.h"

namespace tidemark::bench {
namespace {

constexpr double kStartSeconds = 30;

void append(std::vector<std::string>& words, const std::vector<std::string>& more) {
  words.insert(words.end(), more.begin(), more.end());
}

std::filesystem::path slice_token_file(const NodeUnderTest& node) {
  return node.log().replace_extension("token");
}

}  // namespace

// On one machine, packets arrive at their link's own address.
std::string Deployment::open_to_fleet(NodeUnderTest& node) {
  node.fleet_address = machines_.next_address(node.machine);
  if (options_.link_kind != "packets" || machines_.several()) return node.fleet_address;
  return Address{"0.0.0.0", Address::parse(node.fleet_address).port}.text();
}

std::unique_ptr<Link> Deployment::make_link(const NodeUnderTest& node, const std::string& target) {
  if (!node.here) return nullptr;
  if (options_.link_kind != "packets") return make_stream_link("127.0.0.1:0", target);
  if (!machines_.several()) return make_packet_link(target);
  if (node.endpoint.address.starts_with("127."))
    fail(Code::kInvalid, "no link carries packets between loopback addresses; give --link-kind stream");
  if (routed_links_ == 0) route_links(cleanup_, scratch_ / "nft.log");
  if (routed_links_ > UINT8_MAX)
    fail(Code::kInvalid, "a machine has room for only 256 links that carry packets");
  return make_routed_link("127.0.0.1:0", fmt::format("10.200.{}", routed_links_++), options_.mtu);
}

Deployment::Deployment(const Options& options, Machines& machines)
    : options_(options),
      machines_(machines),
      fleet_address_(options.primary_fleet),
      token_file_(options.token_file) {
  const unsigned followers = machines.several() ? followers_here(options) : std::max(options.followers, 1U);
  if (options.own_computers && followers > 0) followers_cores_ = set_cores_aside(options.cores * followers);
  if (options.primary.empty()) {
    start_primary();
  } else {
    add_given("primary", "primary", options.primary);
  }
  for (const std::string& address : options.given_members) add_given(address, "member", address);
  if (machines.drives()) {
    if (!options.given_members.empty()) await_whole_group();
    primary().await_serving(std::max(kStartSeconds, machines.several() ? options.patience_seconds : 0));
  }
  machines.meet("the primary's start", options.patience_seconds, [&] {
    for (const NodeUnderTest& node : nodes_) node.check_alive();
  });
  for (const std::string& given : options.given_followers) {
    const size_t sign = given.find('=');
    const std::string address = given.substr(sign + 1);
    add_given(address, sign == std::string::npos ? "depot" : given.substr(0, sign), address);
  }
}

void Deployment::add_given(const std::string& name, const std::string& group, const std::string& address) {
  nodes_.push_back({.endpoint = {name, address, machines_.client_options()}, .group = group});
}

// Each follower has the next few, so they share some only if there are too few for all.
Cores Deployment::next_followers_cores() {
  if (options_.cores == 0 || options_.cores >= followers_cores_.size()) return followers_cores_;
  std::ranges::rotate(followers_cores_, followers_cores_.begin() + options_.cores);
  return {followers_cores_.begin(), followers_cores_.begin() + options_.cores};
}

void Deployment::give_computer(NodeUnderTest& node, std::vector<std::string>& node_options) {
  constexpr std::string_view kCacheOption = "--cache-mb=";
  const bool primary = node.group == "primary";
  const NodeRoom room = room_for_node(options_, primary);
  node.computer = std::make_unique<SmallComputer>(
      node.directory,
      ComputerSize{.cores = primary ? Cores() : next_followers_cores(),
                   .memory_bytes = room.memory_bytes,
                   .disk = {.bytes = room.disk_bytes,
                            .directory = primary ? options_.primary_directory : "",
                            .copy_of = is_kept(options_) ? kept_image(options_, node.name()) : ""}});
  node.directory /= "node";
  const std::vector<std::string> wrapper = node.computer->wrapper();
  node.command.insert(node.command.begin(), wrapper.begin(), wrapper.end());
  const auto given = std::ranges::find_if(
      node_options, [](const std::string& option) { return option.starts_with("--cache-mb"); });
  if (given == node_options.end()) {
    node.cache_mib = room.cache_mib;
    if (room.cache_mib > 0) node_options.push_back(fmt::format("{}{:.0f}", kCacheOption, room.cache_mib));
  } else if (given->starts_with(kCacheOption)) {
    node.cache_mib = std::strtod(given->c_str() + kCacheOption.size(), nullptr);
  }
}

std::string Deployment::state_option(const NodeUnderTest& node) const {
  return node.computer ? "--state-dir=" + (node.directory.parent_path() / "state").string() : state_option();
}

NodeUnderTest& Deployment::add_own(const std::string& name, const std::string& role, size_t machine) {
  NodeUnderTest& node = nodes_.emplace_back();
  node.endpoint = {name, machines_.next_address(machine)};
  node.group = role;
  node.machine = machine;
  node.here = machine == options_.machine;
  node.directory = scratch_ / name;
  node.command = options_.wrapper;
  std::vector<std::string> own = role == "primary" ? options_.primary_options : options_.follower_options;
  if (options_.own_computers && node.here) give_computer(node, own);
  append(node.command,
         {options_.binary, role, node.directory, state_option(node), "--listen", node.endpoint.address});
  if (machines_.several()) {
    node.endpoint.options = machines_.client_options();
    append(node.command, {"--password-file", options_.password_file});
  }
  append(node.command, own);
  return node;
}

// Its files may have come with any permissions.
void Deployment::copy_database(const std::filesystem::path& to) const {
  if (!exists(options_.database / "primary.key"))
    fail(Code::kInvalid, "{} holds no new database; make one with `tidemark init`",
         options_.database.string());
  std::filesystem::copy(options_.database, to);
  for (const auto& file : std::filesystem::directory_iterator(to))
    std::filesystem::permissions(file,
                                 std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

void Deployment::start_primary() {
  NodeUnderTest& node = add_own("primary", "primary", machine_of_member(options_, 0));
  if (machines_.several()) {
    // So the key and the token are on every machine, and no secret of the database has to be sent.
    copy_database(node.directory);
    if (node.here) run_tool({"restore", node.directory, state_option(node)});
  } else if (!is_kept(options_)) {
    run_tool({"init", node.directory, state_option(node)});
  }
  token_file_ = node.directory / "join.token";
  if (options_.members > 1) return start_group();
  append(node.command, {"--fleet-listen", open_to_fleet(node)});
  fleet_address_ = node.fleet_address;
  if (node.here) node.start();
}

NodeUnderTest& Deployment::add_follower(const std::string& group, Route route,
                                        std::vector<std::string> slice) {
  if (fleet_address_.empty() || token_file_.empty()) {
    fail(Code::kInvalid, "to start followers of a given primary, pass --primary-fleet and --token-file");
  }
  NodeUnderTest& node = add_own(fmt::format("{}-{}", group, followers(group).size() + 1), "follower",
                                machine_of_follower(options_, nodes_.size() - members().size()));
  node.group = group;
  node.endpoint.slice = std::move(slice);
  std::string primary = fleet_address_;
  if (route == Route::kLinkToPrimary) {
    node.link = make_link(node, fleet_address_.substr(0, fleet_address_.find(',')));
    primary = node.link->address();
  } else if (route == Route::kLinkToAnywhere) {
    node.link = make_link(node, "");
    if (node.link) append(node.command, {"--proxy", node.link->address()});
  } else if (route == Route::kRelay) {
    append(node.command, {"--fleet-listen", open_to_fleet(node)});
  } else if (route == Route::kRelayBehindLink) {
    const std::string own = machines_.next_address(node.machine);
    const std::string front = open_to_fleet(node);
    if (node.here) node.link = make_stream_link(front, own);
    append(node.command, {"--fleet-listen", own, "--advertise", node.fleet_address});
  }
  const std::filesystem::path token = node.endpoint.slice.empty() ? token_file_ : slice_token_file(node);
  append(node.command, {"--primary", primary, "--token-file", token, "--name", node.name()});
  return node;
}

void Deployment::let_write(NodeUnderTest& follower) {
  const std::filesystem::path token = scratch_ / (follower.name() + ".token");
  run_tool({"token", "issue", follower.name(), primary().endpoint.address, "--write-all", "--output", token});
  *std::next(std::ranges::find(follower.command, "--token-file")) = token;
}

void Deployment::define_slice(const NodeUnderTest& follower) {
  std::vector<Bytes> words{"SLICE", "SET", follower.name()};
  for (const std::string& prefix : follower.endpoint.slice) words.insert(words.end(), {"PREFIX", prefix});
  Client client = primary().endpoint.connect();
  client.call(words);
  const std::filesystem::path token = slice_token_file(follower);
  std::ofstream(token) << client.call({"TOKEN", "ISSUE", follower.name(), "SLICE", follower.name()}).text;
  std::filesystem::permissions(token, std::filesystem::perms::owner_read);
}

std::vector<NodeUnderTest*> Deployment::here() {
  std::vector<NodeUnderTest*> found;
  for (NodeUnderTest& node : nodes_) {
    if (node.here) found.push_back(&node);
  }
  return found;
}

std::vector<NodeUnderTest*> Deployment::followers(std::string_view group) {
  std::vector<NodeUnderTest*> found;
  for (NodeUnderTest& node : nodes_) {
    if (&node != &primary() && (group.empty() || node.group == group)) found.push_back(&node);
  }
  return found;
}

void Deployment::run_tool(std::vector<std::string> arguments) const {
  const std::filesystem::path log = scratch_ / (arguments.front() + ".log");
  arguments.insert(arguments.begin(), options_.binary);
  run_or_fail(arguments, log);
}

}  // namespace tidemark::bench
