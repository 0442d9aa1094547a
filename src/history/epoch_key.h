// A primary acknowledges a version before it has signed it. If it is killed then, and comes back as a
// follower without the database's key, this key from its witness proves that version to any other primary.
#pragma once

#include "history/signed_header.h"

namespace tidemark {

// All zeros for none.
using EpochKey = std::array<uint8_t, 16>;

EpochKey epoch_key_of(const PrimaryKey& key, uint64_t epoch);
// A header that names only the point, so that every relay can carry it. No follower can check or use it.
SignedHeader attest(const EpochKey& key, const DatabaseId& database, const Point& point);
bool is_attested(const SignedHeader& header, const PrimaryKey& key);

}  // namespace tidemark
