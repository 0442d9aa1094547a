// The table of RESP commands, and those that are known only to be refused.
#include <array>

#include "server/numbers.h"
#include "server/resp/resp_connection.h"

namespace tidemark::server {
namespace {

constexpr size_t kAny = SIZE_MAX;

}  // namespace

const RespConnection::Command& RespConnection::find_command(Arguments request) const {
  using enum Command::Kind;
  using Self = RespConnection;
  constexpr Rights kAnyone = Rights::kNone;
  constexpr Rights kReader = Rights::kRead;
  constexpr Rights kOwner = Rights::kFull;
  // The most frequent come first.
  static constexpr auto kCommands = std::to_array<Command>({
      {"READ", "key [key ...]", 1, kAny, kReader, kRead, &Self::read},
      {"COMMIT", "[ID token SINCE version] operation ...", 1, kAny, kOwner, kWrite, &Self::write},
      {"RANGE", "start end [LIMIT n] [REV]", 2, 5, kReader, kRead, &Self::read},
      {"SET", "key value", 2, kAny, kOwner, kWrite, &Self::write},
      {"MSET", "key value [key value ...]", 2, kAny, kOwner, kWrite, &Self::write},
      {"DEL", "key [key ...]", 1, kAny, kOwner, kWrite, &Self::write},
      {"VERSION", "", 0, 0, kReader, kRead, &Self::read},
      {"CHANGES", "since start end [LIMIT n] [BLOCK ms]", 3, 7, kReader, kRead, &Self::changes},
      {"AT", "version READ|RANGE|CHANGES|PIN ...", 2, kAny, kReader, kRead, &Self::read},
      {"WAITVERSION", "version timeout_ms", 2, 2, kReader, kOther, &Self::wait_version},
      {"PIN", "[ttl_ms]", 0, 1, kReader, kOther, &Self::pin},
      {"MULTI", "", 0, 0, kReader, kSession, &Self::multi},
      {"EXEC", "", 0, 0, kReader, kSession, &Self::exec},
      {"DISCARD", "", 0, 0, kReader, kSession, &Self::discard},

      {"PING", "[message]", 0, 1, kReader, kConstant, &Self::ping},
      {"ECHO", "message", 1, 1, kReader, kConstant, &Self::ping},
      {"HELLO", "[2|3 [AUTH default password] [SETNAME name]]", 0, 6, kAnyone, kOther, &Self::hello},
      {"AUTH", "[default] password", 1, 2, kAnyone, kOther, &Self::auth},
      {"SELECT", "0", 1, 1, kReader, kConstant, &Self::select},
      {"QUIT", "", 0, kAny, kAnyone, kSession, &Self::quit},
      {"CLIENT", "subcommand ...", 1, kAny, kReader, kOther, &Self::client},
      {"COMMAND", "", 0, kAny, kReader, kConstant, &Self::command},
      {"CONFIG", "GET name", 0, kAny, kReader, kConstant, &Self::config},
      {"GET", "", 0, kAny, kReader, kConstant, &Self::refuse_unversioned_read},
      {"MGET", "", 0, kAny, kReader, kConstant, &Self::refuse_unversioned_read},
      {"WATCH", "", 0, kAny, kReader, kConstant, &Self::refuse_watch},
      {"POST", "", 0, kAny, kAnyone, kSession, &Self::refuse_http},
      {"HOST:", "", 0, kAny, kAnyone, kSession, &Self::refuse_http},

      {"ROLE", "", 0, 0, kReader, kOther, &Self::role},
      {"SENTINEL", "subcommand [group]", 1, 2, kReader, kOther, &Self::sentinel},
      {"SUBSCRIBE", "channel [channel ...]", 1, kAny, kReader, kOther, &Self::subscribe},
      {"PSUBSCRIBE", "pattern [pattern ...]", 1, kAny, kReader, kOther, &Self::subscribe},
      {"UNSUBSCRIBE", "[channel ...]", 0, 32, kReader, kOther, &Self::unsubscribe},
      {"PUNSUBSCRIBE", "[pattern ...]", 0, 32, kReader, kOther, &Self::unsubscribe},
      {"GROUP", "SWITCHOVER [name] | TAKEOVER [FORCE] | REMOVE name", 1, 2, kOwner, kOther, &Self::group},

      {"INFO", "", 0, kAny, kReader, kOther, &Self::info},
      {"STATUS", "[FLEET|MEMORY]", 0, 1, kReader, kOther, &Self::status},
      {"BACKUP", "", 0, 0, kOwner, kOther, &Self::backup},
      {"NEXT", "", 0, 0, kOwner, kOther, &Self::next},
      {"TICKET", "", 0, 0, kOwner, kOther, &Self::ticket},
      {"DELTA", "MAKE ticket | BEGIN | WRITE bytes | FINISH", 1, 2, kOwner, kOther, &Self::delta},
      {"DAMAGE", "", 0, 0, kOwner, kOther, &Self::damage},
      {"GIVEUP", "page ...", 1, kAny, kOwner, kOther, &Self::give_up},
      {"FORGET", "FOLLOWER name|OLD-PRIMARY", 1, 2, kOwner, kOther, &Self::forget},
      {"TOKEN", "ISSUE name|REVOKE name|CONFIRM", 1, 2, kOwner, kOther, &Self::token},
  });

  const auto* command =
      std::ranges::find_if(kCommands, [&](const Command& c) { return is_word(request[0], c.name); });
  const bool known = command != kCommands.end();
  if (!logged_in() && (!known || command->needs != kAnyone)) {
    fail(Code::kNoAuth, "Authentication required; send AUTH with the password");
  }
  if (!known) {
    fail(Code::kInvalid,
         "unknown command {}; Tidemark's are COMMIT, READ, RANGE, CHANGES, VERSION, WAITVERSION, PIN, AT and "
         "INFO",
         shown(request[0]));
  }
  if (rights_ < command->needs) {
    fail(Code::kReadOnly, "{} needs the full password, and this connection gave the read-only one",
         command->name);
  }
  const size_t count = request.size() - 1;
  if (count < command->least_arguments || count > command->most_arguments) {
    fail(Code::kInvalid, "wrong number of arguments; write {}{}{}", command->name,
         command->usage.empty() ? "" : " ", command->usage);
  }
  return *command;
}

// redis-cli asks for these, and does without hints.
void RespConnection::command(Arguments request) {
  if (request.size() == 1) return resp::put_array(out(), 0);
  if (!is_word(request[1], "DOCS"))
    fail(Code::kInvalid, "unknown subcommand {}; the manual lists the commands", shown(request[1]));
  resp::put_map(out(), 0, protocol_);
}

// NOLINTBEGIN(readability-convert-member-functions-to-static): the table holds member pointers
void RespConnection::refuse_unversioned_read(Arguments /*request*/) {
  fail(Code::kInvalid, "GET and MGET cannot report a version; use READ key [key ...]");
}

void RespConnection::refuse_watch(Arguments /*request*/) {
  fail(Code::kInvalid, "WATCH is not supported; use COMMIT with IF or IFABSENT");
}
// NOLINTEND(readability-convert-member-functions-to-static)

// A web page can make a browser post to this port, and the lines of its body would pass for inline commands.
void RespConnection::refuse_http(Arguments /*request*/) {
  refuse({Code::kInvalid, "this address speaks RESP; HTTP is at the address given by --http"},
         Count::kProtocolErrors);
}

}  // namespace tidemark::server
