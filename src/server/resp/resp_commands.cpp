// The table of RESP commands, and those that stock clients send to connect.
#include <array>

#include "server/numbers.h"
#include "server/resp/resp_connection.h"
#include "server/status_report.h"

namespace tidemark::server {
namespace {

constexpr size_t kAny = SIZE_MAX;
// Then the connection is closed, which makes guessing slower.
constexpr unsigned kWrongPasswordsAllowed = 5;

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
      {"CLIENT", "subcommand ...", 1, kAny, kReader, kConstant, &Self::client},
      {"COMMAND", "", 0, kAny, kReader, kConstant, &Self::describe_nothing},
      {"CONFIG", "GET name", 0, kAny, kReader, kConstant, &Self::describe_nothing},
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

bool RespConnection::log_in(Bytes password) {
  std::optional<Login> login = check_password(password, [] {});
  if (!login) return false;
  if (login->rights == Rights::kNone) {
    counters().add(Count::kWrongPasswords);
    if (++wrong_passwords_ == kWrongPasswordsAllowed) close_after_replies();
    fail(Code::kNoAuth, "wrong password; give the content of the server's password file");
  }
  rights_ = login->rights;
  end_with(std::move(*login));
  return true;
}

void RespConnection::auth(Arguments request) {
  if (log_in(request.back())) resp::put_status(out(), "OK");
}

void RespConnection::hello(Arguments request) {
  if (request.size() > 1 && request[1] != "2" && request[1] != "3") {
    resp::put_error(out(), "NOPROTO", "unsupported protocol version; use 2 or 3");
    return;
  }
  for (size_t i = 2; i < request.size();) {
    if (is_word(request[i], "AUTH") && i + 2 < request.size()) {
      if (!log_in(request[i + 2])) return;
      i += 3;
    } else if (is_word(request[i], "SETNAME") && i + 1 < request.size()) {
      i += 2;
    } else {
      fail(Code::kInvalid, "syntax error; write HELLO 3 [AUTH default password] [SETNAME name]");
    }
  }
  if (!logged_in())
    fail(Code::kNoAuth, "Authentication required; send HELLO 3 AUTH default with the password");
  if (request.size() > 1) protocol_ = request[1] == "3" ? resp::Protocol::kResp3 : resp::Protocol::kResp2;

  std::string& reply = out();
  const bool primary = context().node.status(false).role == Role::kPrimary;
  resp::put_map(reply, 7, protocol_);
  for (const Bytes word :
       {Bytes("server"), Bytes("tidemark"), Bytes("version"), software_version(), Bytes("proto")}) {
    resp::put_bulk(reply, word);
  }
  resp::put_integer(reply, static_cast<uint64_t>(protocol_));
  resp::put_bulk(reply, "id");
  resp::put_integer(reply, 0);
  for (const Bytes word : {"mode", "standalone", "role", primary ? "master" : "replica", "modules"}) {
    resp::put_bulk(reply, word);
  }
  resp::put_array(reply, 0);
}

void RespConnection::ping(Arguments request) {
  if (subscribed() && protocol_ == resp::Protocol::kResp2) {
    resp::put_request(out(), {"pong", request.size() > 1 ? request[1] : ""});
  } else if (request.size() == 1) {
    resp::put_status(out(), "PONG");
  } else {
    resp::put_bulk(out(), request[1]);
  }
}

void RespConnection::select(Arguments request) {
  if (to_number(request[1]) != 0) fail(Code::kInvalid, "there is one database; use SELECT 0");
  resp::put_status(out(), "OK");
}

void RespConnection::quit(Arguments /*request*/) {
  resp::put_status(out(), "OK");
  close_after_replies();
}

void RespConnection::client(Arguments request) {
  if (is_word(request[1], "ID")) {
    resp::put_integer(out(), 0);
  } else if (is_word(request[1], "GETNAME")) {
    resp::put_nil(out(), protocol_);
  } else if (is_word(request[1], "TRACKING") || is_word(request[1], "REPLY")) {
    // Agreeing would leave the client with a stale cache, or with replies that it does not expect.
    fail(Code::kInvalid, "CLIENT {} is not supported; turn it off in the client", request[1]);
  } else {
    awaits_role_check_ |= is_word(request[1], "SETINFO") && request.back().starts_with("ioredis");
    resp::put_status(out(), "OK");
  }
}

void RespConnection::describe_nothing(Arguments request) {
  const Bytes subcommand = request.size() > 1 ? request[1] : "";
  if (is_word(subcommand, "GET") || is_word(subcommand, "DOCS")) {
    resp::put_map(out(), 0, protocol_);
  } else if (is_word(request[0], "CONFIG")) {
    fail(Code::kInvalid, "settings cannot change while the server runs; change its options and restart it");
  } else {
    resp::put_array(out(), 0);
  }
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
