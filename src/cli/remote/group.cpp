#include "cli/remote/connect.h"
#include "cli/shell/text.h"

namespace tidemark::cli {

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
