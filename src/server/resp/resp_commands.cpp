// The table of RESP commands, and those that are known only to be refused.
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "server/numbers.h"
#include "server/resp/resp_connection.h"

namespace tidemark::server {
namespace {

constexpr size_t kAny = SIZE_MAX;

}  // namespace

const RespConnection::Command& RespConnection::find_command(Arguments request) {
  using enum Command::Kind;
  using Self = RespConnection;
  using enum Command::Needs;
  // The most frequent come first.
  static constexpr auto kCommands = std::to_array<Command>({
      {"READ", "key [key ...]", 1, kAny, kReader, kRead, &Self::read},
      {"COMMIT", "[ID token SINCE version] operation ...", 1, kAny, kWriter, kWrite, &Self::write},
      {"GET", "key", 1, 1, kReader, kRead, &Self::plain_read},
      {"RANGE", "start end [LIMIT n] [REV]", 2, 5, kReader, kRead, &Self::read},
      {"SET", "key value [NX|XX] [GET]", 2, kAny, kWriter, kWrite, &Self::write},
      {"MSET", "key value [key value ...]", 2, kAny, kWriter, kWrite, &Self::write},
      {"DEL", "key [key ...]", 1, kAny, kWriter, kWrite, &Self::write},
      {"VERSION", "", 0, 0, kAnyUser, kRead, &Self::read},
      {"CHANGES", "since start end [LIMIT n] [BLOCK ms]", 3, 7, kReader, kRead, &Self::changes},
      {"AT", "version READ|RANGE|CHANGES|PIN ...", 2, kAny, kReader, kRead, &Self::read},
      {"WAITVERSION", "version timeout_ms [epoch]", 2, 3, kAnyUser, kOther, &Self::wait_version},
      {"LASTCOMMIT", "", 0, 0, kAnyUser, kOther, &Self::last_commit},
      {"PIN", "[ttl_ms]", 0, 1, kReader, kOther, &Self::pin},
      {"UNPIN", "version", 1, 1, kReader, kOther, &Self::unpin},
      {"ATLEAST", "version epoch [BLOCK ms] read ...", 3, kAny, kAnyUser, kPrefix, nullptr},
      {"LATEST", "READ|RANGE ...", 1, kAny, kAnyUser, kPrefix, nullptr},
      {"MULTI", "", 0, 0, kAnyUser, kSession, &Self::multi},
      {"EXEC", "", 0, 0, kAnyUser, kSession, &Self::exec},
      {"DISCARD", "", 0, 0, kAnyUser, kSession, &Self::discard},

      {"INCR", "key", 1, 1, kWriter, kWrite, &Self::write},
      {"INCRBY", "key amount", 2, 2, kWriter, kWrite, &Self::write},
      {"DECR", "key", 1, 1, kWriter, kWrite, &Self::write},
      {"DECRBY", "key amount", 2, 2, kWriter, kWrite, &Self::write},
      {"SETNX", "key value", 2, 2, kWriter, kWrite, &Self::write},
      {"MSETNX", "key value [key value ...]", 2, kAny, kWriter, kWrite, &Self::write},
      {"GETSET", "key value", 2, 2, kWriter, kWrite, &Self::write},
      {"GETDEL", "key", 1, 1, kWriter, kWrite, &Self::write},
      {"APPEND", "key value", 2, 2, kWriter, kWrite, &Self::write},
      {"UNLINK", "key [key ...]", 1, kAny, kWriter, kWrite, &Self::write},
      {"MGET", "key [key ...]", 1, kAny, kReader, kRead, &Self::plain_read},
      {"EXISTS", "key [key ...]", 1, kAny, kReader, kRead, &Self::plain_read},
      {"STRLEN", "key", 1, 1, kReader, kRead, &Self::plain_read},
      {"GETRANGE", "key start end", 3, 3, kReader, kRead, &Self::plain_read},
      {"TYPE", "key", 1, 1, kReader, kRead, &Self::plain_read},
      {"TTL", "key", 1, 1, kReader, kRead, &Self::plain_read},
      {"PTTL", "key", 1, 1, kReader, kRead, &Self::plain_read},
      {"SCAN", "cursor [MATCH pattern] [COUNT n] [TYPE type]", 1, kAny, kReader, kRead, &Self::plain_read},
      {"KEYS", "pattern", 1, 1, kReader, kRead, &Self::plain_read},
      {"LASTREAD", "[EPOCH]", 0, 1, kAnyUser, kRead, &Self::last_read},
      {"WATCH", "key [key ...]", 1, kAny, kReader, kOther, &Self::watch},
      {"UNWATCH", "", 0, 0, kAnyUser, kConstant, &Self::unwatch},

      {"PING", "[message]", 0, 1, kAnyUser, kConstant, &Self::ping},
      {"ECHO", "message", 1, 1, kAnyUser, kConstant, &Self::ping},
      {"HELLO", "[2|3 [AUTH user password] [SETNAME name]]", 0, 6, kAnyone, kOther, &Self::hello},
      {"AUTH", "[user] password", 1, 2, kAnyone, kOther, &Self::auth},
      {"SELECT", "0", 1, 1, kAnyUser, kConstant, &Self::select},
      {"QUIT", "", 0, kAny, kAnyone, kSession, &Self::quit},
      {"RESET", "", 0, 0, kAnyone, kSession, &Self::reset},
      {"CLIENT", "subcommand ...", 1, kAny, kAnyUser, kOther, &Self::client},
      {"COMMAND", "", 0, kAny, kAnyUser, kConstant, &Self::command},
      {"CONFIG", "GET name", 0, kAny, kAnyUser, kConstant, &Self::config},
      {"ACL", "WHOAMI", 1, kAny, kAnyUser, kConstant, &Self::acl},
      {"POST", "", 0, kAny, kAnyone, kSession, &Self::refuse_http},
      {"HOST:", "", 0, kAny, kAnyone, kSession, &Self::refuse_http},

      {"ROLE", "", 0, 0, kAnyUser, kOther, &Self::role},
      {"SENTINEL", "subcommand [group]", 1, 2, kAnyUser, kOther, &Self::sentinel},
      {"SUBSCRIBE", "channel [channel ...]", 1, kAny, kAnyUser, kOther, &Self::subscribe},
      {"PSUBSCRIBE", "pattern [pattern ...]", 1, kAny, kAnyUser, kOther, &Self::subscribe},
      {"UNSUBSCRIBE", "[channel ...]", 0, 32, kAnyUser, kOther, &Self::unsubscribe},
      {"PUNSUBSCRIBE", "[pattern ...]", 0, 32, kAnyUser, kOther, &Self::unsubscribe},
      {"GROUP", "SWITCHOVER [name] | TAKEOVER [FORCE] | REMOVE name", 1, 2, kOperator, kOther, &Self::group},

      {"INFO", "", 0, kAny, kAnyUser, kOther, &Self::info},
      {"STATUS", "[FLEET|MEMORY]", 0, 1, kAnyUser, kOther, &Self::status},
      {"BACKUP", "[SLICE name]", 0, 2, kOperator, kOther, &Self::backup},
      {"NEXT", "", 0, 0, kOperator, kOther, &Self::next},
      {"TICKET", "", 0, 0, kOperator, kOther, &Self::ticket},
      {"DELTA", "MAKE ticket [SLICE name | TRUST] [FOR token] [PLAIN] | BEGIN | WRITE bytes | FINISH", 1, 7,
       kOperator, kOther, &Self::delta},
      {"KEY", "PREPARE | STAGE box | SWITCH list consent", 1, 3, kOperator, kOther, &Self::key},
      {"DAMAGE", "", 0, 0, kOperator, kOther, &Self::damage},
      {"GIVEUP", "page ...", 1, kAny, kOperator, kOther, &Self::give_up},
      {"FORGET", "FOLLOWER name|OLD-PRIMARY", 1, 2, kOperator, kOther, &Self::forget},
      {"TOKEN", "ISSUE name [SLICE slice] [WRITE prefix]...|REVOKE name|LIST|CONFIRM", 1, kAny, kOperator,
       kOther, &Self::token},
      {"SLICE", "SET name ...|GET name|REMOVE name|LIST", 1, kAny, kOperator, kOther, &Self::slice},
  });

  const auto* command =
      std::ranges::find_if(kCommands, [&](const Command& c) { return is_word(request[0], c.name); });
  const bool known = command != kCommands.end();
  if (!known || command->kind == kWrite) last_write_submitted_ = false;
  if (!logged_in() && (!known || command->needs != kAnyone)) {
    fail(Code::kNoAuth, "Authentication required; send AUTH with the password");
  }
  if (!known) {
    std::vector<Bytes> names;
    for (const Command& each : kCommands) {
      if (each.kind == kRead || each.kind == kWrite) names.push_back(each.name);
    }
    std::ranges::sort(names);
    fail(Code::kInvalid,
         "unknown command {}; Tidemark has no expiry, and no data type but strings. For keys it has MULTI, "
         "WATCH, {}",
         shown(request[0]), fmt::join(names, ", "));
  }
  if (command->needs == kReader) user()->require(Right::kRead);
  if (command->needs == kWriter) user()->require(Right::kWrite);
  if (command->needs == kOperator) user()->require(Right::kOperate);
  const size_t count = request.size() - 1;
  if (count < command->least_arguments || count > command->most_arguments) {
    fail(Code::kInvalid, "wrong number of arguments for '{}' command; write {}{}{}",
         boost::to_lower_copy(std::string(command->name)), command->name, command->usage.empty() ? "" : " ",
         command->usage);
  }
  return *command;
}

void RespConnection::log_operators_request(const Command& command, Arguments request) {
  constexpr size_t kMostWords = 16;
  constexpr size_t kMostBytes = 64;
  // These go on with a transfer whose start was logged.
  if (command.name == "NEXT" || (command.name == "DELTA" && is_word(request[1], "WRITE"))) return;
  const size_t words =
      command.name == "DELTA" || command.name == "KEY" ? 1 : std::min(request.size() - 1, kMostWords);
  std::string text(command.name);
  for (const Bytes word : request.subspan(1, words)) text += ' ' + printable(word.substr(0, kMostBytes));
  // An archive sends this every few seconds.
  const bool routine = command.name == "DELTA" && asks(request, "MAKE", 2) && is_word(request[3], "TRUST");
  routine ? log_routine_request(text) : log_request(text);
}

// redis-cli asks for these, and does without hints.
void RespConnection::command(Arguments request) {
  if (request.size() == 1) return resp::put_array(out(), 0);
  if (!is_word(request[1], "DOCS"))
    fail(Code::kInvalid, "unknown subcommand {}; the manual lists the commands", shown(request[1]));
  resp::put_map(out(), 0, protocol_);
}

// A web page can make a browser post to this port, and the lines of its body would pass for inline commands.
void RespConnection::refuse_http(Arguments /*request*/) {
  refuse({Code::kInvalid, std::string(resp::kNotHttp)}, Count::kProtocolErrors);
}

}  // namespace tidemark::server
