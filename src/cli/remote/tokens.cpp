#include <algorithm>
#include <boost/json/parse.hpp>

#include "cli/remote/connect.h"
#include "cli/remote/status_text.h"
#include "cli/shell/files.h"

namespace tidemark::cli {
namespace {

std::string writes_of(const Json& token) {
  // A primary of 0.5.0 does not say.
  const Json* prefixes = token.as_object().if_contains("write_prefixes");
  if (prefixes == nullptr || prefixes->is_null()) return "(unknown)";
  std::string text;
  for (const Json& prefix : prefixes->as_array()) {
    if (prefix == "") return "(everything)";
    text += (text.empty() ? "" : " ") + text_of(prefix);
  }
  return text.empty() ? "(nothing)" : text;
}

}  // namespace

void run_issue_token(const TokenCommand& command) {
  // As an unset variable of a script gives.
  if (std::ranges::count(command.write_prefixes, "") != 0)
    fail(Code::kInvalid, "a prefix of --write is empty; for every key, give --write-all");
  Client client = connect_to_primary(command.remote);
  std::vector<Bytes> words{"TOKEN", "ISSUE", command.name};
  if (command.slice) words.insert(words.end(), {"SLICE", *command.slice});
  for (const std::string& prefix : command.write_prefixes) words.insert(words.end(), {"WRITE", prefix});
  if (command.write_all) words.insert(words.end(), {"WRITE", ""});
  write_whole_file(command.output, client.call(words).text);
  fmt::print(stderr, "Issued the token {}{}. Keep it secret, and give it to a follower with --token-file.\n",
             command.name, command.slice ? " for the slice " + *command.slice : "");
  if (!command.slice) return;
  const Json tokens = boost::json::parse(client.call({"TOKEN", "LIST"}).text);
  for (const Json& other : tokens.as_array()) {
    if (other.at("name").as_string() != command.name || !other.at("slice").is_null() ||
        other.at("state") != "valid")
      continue;
    fmt::print(
        stderr,
        "Warning: a token for the whole database has that name too, and revoking it would revoke this one. "
        "To replace it, issue one with another name.\n");
  }
}

void run_list_tokens(const TokenCommand& command) {
  const std::string json = connect_to_primary(command.remote).call({"TOKEN", "LIST"}).text;
  if (command.json) return fmt::print("{}\n", json);
  Table table{{"TOKEN", "SLICE", "STATE", "FOLLOWERS", "WRITES"}};
  const Json tokens = boost::json::parse(json);
  for (const Json& token : tokens.as_array()) {
    const char* unnamed = token.at("state") == "unknown" ? "(unknown)" : "(everything)";
    table.push_back({text_of(token.at("name")),
                     token.at("slice").is_null() ? unnamed : text_of(token.at("slice")),
                     text_of(token.at("state")), text_of(token.at("followers")), writes_of(token)});
  }
  print_table(table);
}

void run_revoke_token(const TokenCommand& command) {
  Client client = connect_to_primary(command.remote);
  client.call({"TOKEN", "REVOKE", command.name});
  fmt::print(stderr,
             "Revoked every token named {}, for good. Each relay enforces this once it hears of it.\n",
             command.name);

  // Any name can be revoked, so this is all that shows a mistyped one.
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
