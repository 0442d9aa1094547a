#include "cli/connect.h"
#include "cli/files.h"

namespace tidemark::cli {

void run_issue_token(const TokenCommand& command) {
  write_whole_file(command.output, connect(command.remote).call({"TOKEN", "ISSUE", command.name}).text);
  fmt::print(stderr, "Issued the token {}. Keep it secret, and give it to a follower with --token-file.\n",
             command.name);
}

void run_revoke_token(const TokenCommand& command) {
  connect(command.remote).call({"TOKEN", "REVOKE", command.name});
  fmt::print(stderr,
             "Revoked every token named {}, for good. Each relay enforces this once it hears of it.\n",
             command.name);
}

}  // namespace tidemark::cli
