// The RESP commands that stock clients send to connect. Whatever is not carried out is refused.
#include "server/numbers.h"
#include "server/resp/resp_connection.h"
#include "server/status_report.h"

namespace tidemark::server {
namespace {

// Then the connection is closed, which makes guessing slower.
constexpr unsigned kWrongPasswordsAllowed = 5;

Bytes checked_label(Bytes label) {
  constexpr size_t kLongest = 512;
  if (label.size() > kLongest || std::ranges::any_of(label, [](unsigned char c) { return c < ' '; }))
    fail(Code::kInvalid, "a client's name may have {} bytes, and no control characters", kLongest);
  return label;
}

}  // namespace

bool RespConnection::log_in(Bytes user, Bytes password) {
  // The name is not repeated, since it may be a password in the wrong place.
  if (user != kDefaultUser && !context().passwords.required())
    fail(Code::kNoAuth, "there is no such user; give the name default, or none");
  std::optional<Login> login = check_password(user, password, [] {});
  if (!login) return false;
  if (!login->valid()) {
    counters().add(Count::kWrongPasswords);
    if (++wrong_passwords_ == kWrongPasswordsAllowed) close_after_replies();
    fail(Code::kNoAuth,
         "wrong password, or no such user; give what the server's password file or users file has");
  }
  end_with(std::move(*login));
  return true;
}

void RespConnection::auth(Arguments request) {
  // Redis's words, by which clients know to go on.
  if (request.size() == 2 && !context().passwords.required()) {
    fail(Code::kInvalid,
         "AUTH <password> called without any password configured for the default user. Are you sure your "
         "configuration is correct?");
  }
  if (log_in(request.size() == 3 ? request[1] : kDefaultUser, request.back())) resp::put_status(out(), "OK");
}

void RespConnection::hello(Arguments request) {
  if (request.size() > 1 && request[1] != "2" && request[1] != "3") {
    resp::put_error(out(), "NOPROTO", "unsupported protocol version; use 2 or 3");
    return;
  }
  Arguments login;
  Bytes name = name_;
  for (size_t i = 2; i < request.size();) {
    if (is_word(request[i], "AUTH") && i + 2 < request.size()) {
      login = request.subspan(i + 1, 2);
      i += 3;
    } else if (is_word(request[i], "SETNAME") && i + 1 < request.size()) {
      name = checked_label(request[i + 1]);
      i += 2;
    } else {
      fail(Code::kInvalid, "syntax error; write HELLO 3 [AUTH user password] [SETNAME name]");
    }
  }
  if (!login.empty() && !log_in(login[0], login[1])) return;
  if (!logged_in())
    fail(Code::kNoAuth, "Authentication required; send HELLO 3 AUTH default with the password");
  name_ = std::string(name);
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
  resp::put_integer(reply, id_);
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

void RespConnection::reset(Arguments /*request*/) {
  transaction_.reset();
  end_watch();
  subscriptions_.clear();
  name_.clear();
  protocol_ = resp::Protocol::kResp2;
  if (logged_in()) allow_time_to_log_in();
  end_with(context().passwords.without_password());
  resp::put_status(out(), "RESET");
}

void RespConnection::client(Arguments request) {
  const auto asks = [&](Bytes word, size_t size) {
    return request.size() == size && is_word(request[1], word);
  };
  if (asks("ID", 2)) return resp::put_integer(out(), id_);
  if (asks("GETNAME", 2))
    return name_.empty() ? resp::put_nil(out(), protocol_) : resp::put_bulk(out(), name_);
  if (asks("INFO", 2)) {
    // redis-py needs these, which are not kept.
    constexpr Bytes kUnkept =
        "age=0 idle=0 sub=0 psub=0 multi=-1 qbuf=0 qbuf-free=0 argv-mem=0 obl=0 oll=0 omem=0 tot-mem=0";
    return resp::put_bulk(
        out(), fmt::format("id={} name={} db=0 user={} resp={} lib-name={} lib-ver={} {}\n", id_, name_,
                           user()->name, static_cast<int>(protocol_), library_, library_version_, kUnkept));
  }
  if (asks("SETNAME", 3)) {
    name_ = checked_label(request[2]);
  } else if (asks("SETINFO", 4) && is_word(request[2], "LIB-NAME")) {
    library_ = checked_label(request[3]);
    awaits_role_check_ |= library_.starts_with("ioredis");
  } else if (asks("SETINFO", 4) && is_word(request[2], "LIB-VER")) {
    library_version_ = checked_label(request[3]);
  } else {
    // Redis's first words, by which clients know to do without.
    fail(Code::kInvalid,
         "unknown subcommand or wrong arguments for {}; Tidemark has CLIENT ID, INFO, GETNAME, SETNAME name "
         "and SETINFO LIB-NAME|LIB-VER text. Turn any other feature off in the client",
         shown(request[1]));
  }
  resp::put_status(out(), "OK");
}

void RespConnection::acl(Arguments request) {
  if (request.size() != 2 || !is_word(request[1], "WHOAMI"))
    fail(Code::kInvalid,
         "unknown subcommand; there is only ACL WHOAMI. To change users, edit --users-file and send SIGHUP");
  resp::put_bulk(out(), user()->name);
}

void RespConnection::config(Arguments request) {
  if (request.size() < 3 || !is_word(request[1], "GET")) {
    fail(Code::kInvalid,
         "write CONFIG GET name; settings cannot change while the server runs, so change its options and "
         "restart it");
  }
  resp::put_map(out(), 0, protocol_);  // it has none of Redis's settings
}

}  // namespace tidemark::server
