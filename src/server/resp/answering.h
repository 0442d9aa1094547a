// What the RESP requests for keys are answered with, on an event loop, in a pool or in the store's writer.
#pragma once

#include "resp/writer.h"
#include "server/forwarding/token_share.h"
#include "server/last_read.h"
#include "server/passwords.h"
#include "server/reader.h"
#include "server/resp_arguments.h"
#include "server/scan_cursors.h"

namespace tidemark::server {

// The part of a connection that its requests take along. A commit may outlast the server.
struct Session {
  UserPtr user;
  resp::Protocol protocol;
  std::shared_ptr<Budget> budget;
  std::shared_ptr<ScanCursors> cursors;
  TokenSharePtr share{};  // of a guest
};

using SessionPtr = std::shared_ptr<const Session>;

// Begins an array of that many elements with the version and the restore id.
inline void put_read_head(std::string& out, size_t elements, LastRead read, resp::Protocol protocol) {
  resp::put_array(out, elements);
  read.version == kNoVersion ? resp::put_nil(out, protocol) : resp::put_integer(out, read.version);
  resp::put_integer(out, read.restore_id);
}

struct Answering {
  const Readable& from;
  Reader& reader;
  const Session& session;
  LastRead& last_read;
  std::string& out;
  bool between_writes = false;

  [[nodiscard]] LastRead source() const {
    return {between_writes ? kNoVersion : from.label().version, from.label().restore_id};
  }
  void put_head(size_t elements, LastRead read) const {
    put_read_head(out, elements, read, session.protocol);
  }
  void put_nil() const { resp::put_nil(out, session.protocol); }
  // Returns whether the key is there, and otherwise appends nothing.
  [[nodiscard]] bool put_part(Bytes key, ValuePart part) const {
    const auto begin = [this](size_t size) { resp::begin_bulk(out, size); };
    const bool there = reader.append_value(from, key, begin, out, part);
    if (there) resp::end_bulk(out);
    return there;
  }
  void put_value(Bytes key) const {
    if (!put_part(key, {})) put_nil();
  }
};

// One that Redis finds only when it runs the request. It changes nothing, and in a transaction it is that
// request's reply, while the others go on.
class RequestError : public Error {
 public:
  explicit RequestError(std::string message) : Error(Code::kInvalid, std::move(message)) {}

  static RequestError syntax() { return RequestError("syntax error"); }
  static RequestError not_an_integer() { return RequestError("value is not an integer or out of range"); }
};

inline int64_t require_integer(Bytes word) {
  const auto number = to_integer(word);
  if (!number) throw RequestError::not_an_integer();
  return *number;
}

}  // namespace tidemark::server
