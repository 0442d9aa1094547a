#pragma once

#include "replica/offer.h"

namespace tidemark {

// What a backup or a delta file says of its body. It holds no secret.
struct BodyHeader {
  PublicKey key;
  Offer offer;

  [[nodiscard]] std::string encode() const {
    std::string out;
    offer.encode(out);
    put_fixed(out, key.bytes);
    return out;
  }
  static BodyHeader decode(ByteReader& reader) {
    BodyHeader header{.offer = Offer::decode(reader)};
    header.key.bytes = reader.fixed<decltype(header.key.bytes)>();
    return header;
  }
};

}  // namespace tidemark
