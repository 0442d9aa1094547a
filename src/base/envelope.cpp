#include "base/envelope.h"

#include "base/hash.h"

namespace tidemark {

std::string Envelope::wrap(Bytes content) const {
  std::string wrapped;
  wrapped.reserve(content.size() + overhead());
  wrapped.append(magic);
  put_fixed(wrapped, format);
  wrapped.append(content);
  put_fixed(wrapped, crc32c(wrapped));
  return wrapped;
}

std::optional<Bytes> Envelope::unwrap(Bytes wrapped, std::string_view what) const {
  const auto opened = open(wrapped, what);
  return opened ? std::optional(opened->content) : std::nullopt;
}

std::optional<Envelope::Opened> Envelope::open(Bytes wrapped, std::string_view what) const {
  if (wrapped.size() < overhead() || !wrapped.starts_with(magic)) return std::nullopt;
  const Bytes covered = wrapped.substr(0, wrapped.size() - sizeof(uint32_t));
  if (crc32c(covered) != load_fixed<uint32_t>(covered.data() + covered.size())) return std::nullopt;
  ByteReader reader(covered.substr(magic.size()));
  const auto found = reader.fixed<uint32_t>();
  if (found < oldest || found > format) {
    fail(Code::kInvalid, "{} has format {}, and this program reads format {}; use a newer release", what,
         found, format);
  }
  return Opened{found, reader.rest()};
}

}  // namespace tidemark
