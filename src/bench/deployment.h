// A primary and its followers: started in a scratch directory, or given by address, or some of each.
// Where there are several machines, each has a deployment with all the nodes, and starts its own.
#pragma once

#include <deque>

#include "bench/etcd_cluster.h"
#include "bench/machines.h"
#include "bench/node.h"

namespace tidemark::bench {

enum class Route : uint8_t {
  kDirect,
  kLinkToPrimary,    // behind a link that leads to the primary
  kLinkToAnywhere,   // behind a link that every connection of its own takes
  kRelay,            // direct, and feeds others
  kRelayBehindLink,  // the same, and those others call it through a link
};

class Deployment {
 public:
  // Returns once the primary answers.
  Deployment(const Options& options, Machines& machines);
  Deployment(const Deployment&) = delete;

  NodeUnderTest& primary() { return nodes_.front(); }
  std::deque<NodeUnderTest>& nodes() { return nodes_; }
  std::vector<NodeUnderTest*> here();
  // All of them, or one group.
  std::vector<NodeUnderTest*> followers(std::string_view group = {});
  // The primary as it was at the start, and its standbys. followers() has those too, as the group "member".
  std::vector<NodeUnderTest*> members();
  // Null unless the benchmark has started a group that uses one.
  EtcdCluster* etcd() { return etcd_ ? &*etcd_ : nullptr; }
  void await_whole_group();
  // Waits for a whole group, if it is one, and makes primary() its primary.
  void lead_from_first_member();
  // Does not start it.
  NodeUnderTest& add_follower(const std::string& group, Route route, std::vector<std::string> slice = {});
  // On the primary, under the follower's name. It then has a token, and can start.
  void define_slice(const NodeUnderTest& follower);

  // Gives it, before it starts, a token with which it forwards writes to any key.
  void let_write(NodeUnderTest& follower);

  // Runs a command of the binary under test to its end, and throws if it fails.
  void run_tool(std::vector<std::string> arguments) const;
  [[nodiscard]] const std::filesystem::path& scratch() const { return scratch_; }
  [[nodiscard]] const std::filesystem::path& token_file() const { return token_file_; }
  [[nodiscard]] std::string state_option() const { return "--state-dir=" + (scratch_ / "state").string(); }
  // On its own disk, if it has one.
  [[nodiscard]] std::string state_option(const NodeUnderTest& node) const;

 private:
  void start_primary();
  void start_group();
  void copy_database(const std::filesystem::path& to) const;
  // Gives it a fleet address, and returns the one to listen on.
  std::string open_to_fleet(NodeUnderTest& node);
  // Null unless it is here.
  std::unique_ptr<Link> make_link(const NodeUnderTest& node, const std::string& target);
  void add_given(const std::string& name, const std::string& group, const std::string& address);
  // And a cache that fits it, unless the options name one.
  void give_computer(NodeUnderTest& node, std::vector<std::string>& node_options);
  Cores next_followers_cores();
  NodeUnderTest& add_own(const std::string& name, const std::string& role, size_t machine);

  const Options& options_;
  Machines& machines_;
  Cleanup cleanup_;  // before the processes, so that they have ended when it runs
  std::filesystem::path scratch_ = make_scratch(options_, "", cleanup_);
  std::string fleet_address_;  // of every member, the primary's first
  std::filesystem::path token_file_;
  Cores followers_cores_;
  unsigned routed_links_ = 0;
  std::optional<EtcdCluster> etcd_;
  std::deque<NodeUnderTest> nodes_;
};

}  // namespace tidemark::bench
