// Makes a follower's directory fit its token, which may be for another slice than the last, or for the first.
#pragma once

#include "history/witness.h"
#include "replica/options.h"

namespace tidemark {

// As open_follower_store(), and erases all that the token may not hold. The witness stays, so the follower
// shows nothing until it is back at its version. Throws kInvalid rather than erase a version
// unasked, or what may be the only copy.
std::unique_ptr<Store> open_store_for_token(Environment environment, const ReplicaOptions& node,
                                            const StoreOptions& options, const PublicKey& key,
                                            Witness& witness);

}  // namespace tidemark
