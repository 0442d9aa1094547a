#include "history/epoch_key.h"

#include <algorithm>

namespace tidemark {

// The signature is always the same, and is shown to nobody.
EpochKey epoch_key_of(const PrimaryKey& key, uint64_t epoch) {
  return load_fixed<EpochKey>(bytes_of(sha256({bytes_of(key.sign("epoch key", bytes_of(epoch)))})).data());
}

SignedHeader attest(const EpochKey& key, const DatabaseId& database, const Point& point) {
  SignedHeader header{.database = database, .point = point};
  std::ranges::copy(sha256({bytes_of(key), bytes_of(point)}), header.signature.begin());
  return header;
}

bool is_attested(const SignedHeader& header, const PrimaryKey& key) {
  return header ==
         attest(epoch_key_of(key, header.point.epoch), database_id_of(key.database_key()), header.point);
}

}  // namespace tidemark
