#include "bench/deployment.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "bench/kept.h"
#include "bench/room.h"
#include "io/address.h"
#include "io/free_address.h"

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

// Packets arrive at their link's own address.
std::string Deployment::free_fleet_address() const {
  const std::string address = free_address();
  return options_.link_kind == "packets" ? "0.0.0.0" + address.substr(address.rfind(':')) : address;
}

std::unique_ptr<Link> Deployment::make_link(const std::string& target) const {
  return options_.link_kind == "packets" ? make_packet_link(target)
                                         : make_stream_link(free_address(), target);
}

Deployment::Deployment(const Options& options)
    : options_(options),
      scratch_(options.directory / fmt::format("tidemark-bench-{}", getpid())),
      fleet_address_(options.primary_fleet),
      token_file_(options.token_file) {
  if (!options.password_file.empty()) std::ifstream(options.password_file) >> client_options_.password;
  std::filesystem::create_directories(options.directory);
  if (!std::filesystem::create_directory(scratch_))
    fail(Code::kInvalid, "{} exists already", scratch_.string());
  // After a kill, the nodes take a moment to end.
  if (!options.keep)
    cleanup_.add(fmt::format("for try in $(seq 50); do rm -rf {} 2>/dev/null && break; sleep 0.1; done",
                             for_shell(scratch_)));
  if (options.primary.empty()) {
    start_primary();
  } else {
    add_given("primary", "primary", options.primary);
  }
  for (const std::string& address : options.given_members) add_given(address, "member", address);
  if (members().size() > 1) await_whole_group();
  primary().await_serving(kStartSeconds);
  for (const std::string& given : options.given_followers) {
    const size_t sign = given.find('=');
    const std::string address = given.substr(sign + 1);
    add_given(address, sign == std::string::npos ? "depot" : given.substr(0, sign), address);
  }
}

void Deployment::add_given(const std::string& name, const std::string& group, const std::string& address) {
  nodes_.push_back({.endpoint = {name, address, client_options_}, .group = group});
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

NodeUnderTest& Deployment::add_own(const std::string& name, const std::string& role) {
  NodeUnderTest& node = nodes_.emplace_back();
  node.endpoint = {name, free_address()};
  node.group = role;
  node.directory = scratch_ / name;
  node.command = options_.wrapper;
  std::vector<std::string> own = role == "primary" ? options_.primary_options : options_.follower_options;
  if (options_.own_computers) give_computer(node, own);
  append(node.command,
         {options_.binary, role, node.directory, state_option(node), "--listen", node.endpoint.address});
  append(node.command, own);
  return node;
}

void Deployment::start_primary() {
  NodeUnderTest& node = add_own("primary", "primary");
  token_file_ = node.directory / "join.token";
  if (!is_kept(options_)) run_tool({"init", node.directory, state_option(node)});
  if (options_.members > 1) return start_group();
  fleet_address_ = free_fleet_address();
  append(node.command, {"--fleet-listen", fleet_address_});
  node.start();
}

NodeUnderTest& Deployment::add_follower(const std::string& group, Route route,
                                        std::vector<std::string> slice) {
  if (fleet_address_.empty() || token_file_.empty()) {
    fail(Code::kInvalid, "to start followers of a given primary, pass --primary-fleet and --token-file");
  }
  NodeUnderTest& node = add_own(fmt::format("{}-{}", group, followers(group).size() + 1), "follower");
  node.group = group;
  node.endpoint.slice = std::move(slice);
  std::string primary = fleet_address_;
  if (route == Route::kLinkToPrimary) {
    node.link = make_link(fleet_address_.substr(0, fleet_address_.find(',')));
    primary = node.link->address();
  } else if (route == Route::kLinkToAnywhere) {
    node.link = make_link("");
    append(node.command, {"--proxy", node.link->address()});
  } else if (route == Route::kRelay) {
    append(node.command, {"--fleet-listen", free_fleet_address()});
  } else if (route == Route::kRelayBehindLink) {
    const std::string own = free_address();
    node.link = make_stream_link(free_fleet_address(), own);
    append(node.command, {"--fleet-listen", own, "--advertise",
                          Address{"127.0.0.1", Address::parse(node.link->address()).port}.text()});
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
  if (Process(arguments, log).wait() != 0) {
    fail(Code::kIo, "`{}` failed:\n{}", fmt::join(arguments, " "), tail_of(log));
  }
}

}  // namespace tidemark::bench
