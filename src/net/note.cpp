#include "net/note.h"

#include "net/framing.h"

namespace tidemark {

Note Note::decode(Bytes message) {
  ByteReader reader(message);
  const auto kind = reader.fixed<Kind>();
  if (kind > Kind::kFiller) fail(Code::kCorrupt, "the peer sent a note of an unknown kind");
  const auto number = reader.fixed<uint64_t>();
  return {kind, number, reader.rest()};
}

void Note::append_to(std::string& out) const {
  put_fixed(out, static_cast<uint32_t>(sizeof kind + sizeof number + bytes.size()) | kIsNote);
  put_fixed(out, kind);
  put_fixed(out, number);
  out.append(bytes);
}

}  // namespace tidemark
