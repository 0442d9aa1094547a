#include "cli/remote/connect.h"
#include "cli/shell/text.h"

namespace tidemark::cli {

void run_switchover(const GroupCommand& command) {
  std::vector<Bytes> words{"GROUP", "SWITCHOVER"};
  if (!command.member.empty()) words.emplace_back(command.member);
  const std::string heir = connect_to_primary(command.remote).call(words).text;
  fmt::print(stderr, "{} is now the primary.\n", without_controls(heir));
}

void run_remove_member(const GroupCommand& command) {
  Client primary = connect_to_primary(command.remote);
  primary.call({"GROUP", "REMOVE", command.member});
  fmt::print(stderr, "Removed {}. Members that count: {}.\n", command.member,
             primary.info()["group_members"]);
}

}  // namespace tidemark::cli
