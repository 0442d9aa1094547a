#include "server/forwarding/messages.h"

namespace tidemark::server {
namespace {

void encode_point(std::string& out, Point point) {
  put_varint(out, point.version);
  if (!point.none()) put_fixed(out, point.epoch);
}

Point decode_point(ByteReader& reader) {
  const Version version = reader.varint();
  return {version == 0 ? 0 : reader.fixed<uint64_t>(), version};
}

void encode_own_writes(std::string& out, const OwnWrites& own) {
  encode_point(out, own.newest);
  put_varint(out, own.in_doubt ? 1 : 0);
}

OwnWrites decode_own_writes(ByteReader& reader) { return {decode_point(reader), reader.varint() != 0}; }

}  // namespace

std::string Greeting::encode() const {
  std::string out;
  put_fixed(out, dialect);
  put_sized(out, user.name);
  put_fixed(out, user.rights);
  user.readable.encode(out);
  user.writable.encode(out);
  encode_own_writes(out, own_writes);
  return out;
}

Greeting Greeting::decode(Bytes bytes) {
  ByteReader reader(bytes);
  // Field by field, since GCC 12 destroys a nested aggregate twice if a later initializer throws.
  Greeting greeting;
  greeting.dialect = reader.fixed<Dialect>();
  greeting.user.name = reader.sized();
  greeting.user.rights = reader.fixed<uint8_t>();
  greeting.user.readable = SliceRanges::decode(reader);
  greeting.user.writable = SliceRanges::decode(reader);
  greeting.own_writes = decode_own_writes(reader);
  if (greeting.dialect > Dialect::kResp3)
    fail(Code::kCorrupt, "a channel's greeting names no known protocol");
  return greeting;
}

std::string RepliesHead::encode() const {
  std::string out(1, '\0');
  put_varint(out, bytes);
  encode_own_writes(out, own_writes);
  encode_point(out, last_commit);
  encode_point(out, {last_read.epoch, last_read.version});
  if (last_read.version != 0) put_varint(out, last_read.restore_id);
  out[0] = static_cast<char>(out.size() - 1);
  return out;
}

std::optional<RepliesHead> RepliesHead::take(Bytes& input) {
  if (input.empty() || input.size() <= static_cast<uint8_t>(input[0])) return std::nullopt;
  const size_t size = static_cast<uint8_t>(input[0]);
  ByteReader reader(input.substr(1, size));
  RepliesHead head{reader.varint(), decode_own_writes(reader), decode_point(reader)};
  const Point read = decode_point(reader);
  head.last_read = {read.version, read.none() ? 0 : reader.varint(), read.epoch};
  input.remove_prefix(1 + size);
  return head;
}

}  // namespace tidemark::server
