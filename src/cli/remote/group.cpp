#include <boost/json/parse.hpp>
#include <thread>

#include "cli/remote/connect.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

// What keeps the group from being whole, as this member sees it, or nothing.
std::string shortcoming_seen_by(Client member) {
  const auto status = boost::json::parse(member.call({"STATUS"}).text).as_object();
  if (!status.contains("group")) fail(Code::kInvalid, "this node is not a member of a group");
  if (status.at("group").at("primary") == "")
    return fmt::format("no primary takes commits: {}", Bytes(status.at("state_reason").as_string()));
  for (const auto& row : status.at("members").as_array()) {
    const auto* reachable = row.as_object().if_contains("reachable");
    if (row.at("counts") != true || (reachable != nullptr && *reachable != true))
      return fmt::format("{} does not count yet", Bytes(row.at("name").as_string()));
    if (const auto* in_step = row.as_object().if_contains("in_step"); in_step != nullptr && *in_step != true)
      return fmt::format("{} is still applying commits", Bytes(row.at("name").as_string()));
  }
  // No switchover would work, and a primary that restarted would not come back.
  if (const Bytes trouble = status.at("group").at("etcd_trouble").as_string(); !trouble.empty())
    return fmt::format("no member can take over while etcd fails: {}", trouble);
  return {};
}

// Only the primary knows that all answer, and only a member that has just restarted is sure to know that.
std::string shortcoming(const Remote& remote) try {
  const std::string seen = shortcoming_seen_by(connect(remote));
  return seen.empty() ? shortcoming_seen_by(connect_to_primary(remote)) : seen;
} catch (const Error& error) {
  if (error.code() != Code::kIo && error.code() != Code::kReadOnly) throw;
  return error.what();
}

}  // namespace

void run_wait_for_group(const GroupWaitCommand& command) {
  using namespace std::chrono_literals;
  const Instant began = Instant::clock::now();
  std::string said;
  for (std::string why; !(why = shortcoming(command.remote)).empty(); std::this_thread::sleep_for(100ms)) {
    const Duration waited = Instant::clock::now() - began;
    if (waited >= command.patience) fail(Code::kTimeout, "gave up waiting, since {}", why);
    if (waited > 2s && std::exchange(said, why) != why)
      fmt::print(stderr, "Waiting, since {}\n", without_controls(why));
  }
  fmt::print(stderr, "Every member counts.\n");
}

void run_switchover(const GroupCommand& command) {
  std::vector<Bytes> words{"GROUP", "SWITCHOVER"};
  if (!command.member.empty()) words.emplace_back(command.member);
  Client primary = connect_to_primary(command.remote);
  const std::string heir = call_to_change(primary, words).text;
  fmt::print(stderr, "{} is now the primary.\n", without_controls(heir));
}

void run_takeover(const TakeoverCommand& command) {
  std::vector<Bytes> words{"GROUP", "TAKEOVER"};
  if (command.force) words.emplace_back("FORCE");
  Client member = connect(command.remote);
  // A frozen member would find the order on waking, when the operator has long turned to another.
  member.call({"PING"});
  call_to_change(member, words);
  fmt::print(
      stderr,
      "{} is the primary, and takes commits. Run no takeover on another member: just start it again, or "
      "replace it.\n",
      command.remote.address);
}

void run_remove_member(const GroupCommand& command) {
  Client primary = connect_to_primary(command.remote);
  call_to_change(primary, {"GROUP", "REMOVE", command.member});
  fmt::print(stderr, "Removed {}. Members that count: {}.\n", command.member,
             primary.info()["group_members"]);
}

}  // namespace tidemark::cli
