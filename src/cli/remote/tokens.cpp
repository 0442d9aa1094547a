#include <algorithm>
#include <boost/json/parse.hpp>

#include "cli/remote/connect.h"
#include "cli/shell/files.h"

namespace tidemark::cli {

void run_issue_token(const TokenCommand& command) {
  write_whole_file(command.output,
                   connect_to_primary(command.remote).call({"TOKEN", "ISSUE", command.name}).text);
  fmt::print(stderr, "Issued the token {}. Keep it secret, and give it to a follower with --token-file.\n",
             command.name);
}

void run_revoke_token(const TokenCommand& command) {
  Client client = connect_to_primary(command.remote);
  client.call({"TOKEN", "REVOKE", command.name});
  fmt::print(stderr,
             "Revoked every token named {}, for good. Each relay enforces this once it hears of it.\n",
             command.name);

  // The primary keeps no list of the tokens that it issued, so only this can show a mistyped name.
  const auto status = boost::json::parse(client.call({"STATUS", "FLEET"}).text);
  const auto holders = std::ranges::count_if(status.at("fleet").as_array(), [&](const auto& row) {
    return row.at("token").as_string() == command.name;
  });
  if (holders > 0) {
    fmt::print(stderr, "Known followers that held it: {}.\n", holders);
  } else {
    fmt::print(stderr,
               "Warning: no known follower holds it. Check the name against the TOKEN column of 'tidemark "
               "status'.\n");
  }
}

void run_confirm_tokens(const TokenCommand& command) {
  connect_to_primary(command.remote).call({"TOKEN", "CONFIRM"});
  fmt::print(stderr, "The primary feeds every follower whose token it does not know to be revoked.\n");
}

}  // namespace tidemark::cli
