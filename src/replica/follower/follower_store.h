// Opening a follower's store, which unlike a primary's can be made again from elsewhere.
#pragma once

#include "history/witness.h"
#include "replica/options.h"

namespace tidemark {

// Makes an empty store if there is none. If the store is damaged it keeps what it can, down to nothing, and
// tells the witness that versions may have been lost. Throws kInvalid for another database's.
std::unique_ptr<Store> open_follower_store(Environment environment, const Path& directory,
                                           const StoreOptions& options, const PublicKey& key,
                                           Witness& witness);

// Replaces whatever closed store is in the directory with one at version 0.
std::unique_ptr<Store> make_empty_store(Environment environment, const Path& directory,
                                        const StoreOptions& options, Geometry geometry);

}  // namespace tidemark
