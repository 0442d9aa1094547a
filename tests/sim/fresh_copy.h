#pragma once

#include "store/store.h"
#include "support/sim_environment.h"
#include "transfer/encoder.h"
#include "transfer/rebuilder.h"

namespace tidemark::sim {

// The disk that one copy of a version takes, in a store that has never held another.
inline uint64_t fresh_copy_bytes(const SnapshotPtr& version) {
  SimEnvironment world(1);
  create_store(world, "/db", version->pages().geometry(), {});
  Store store(world, "/db", {});
  Rebuilder rebuilder(store.stager().stage());
  for (Encoder encoder(version, Floors(0)); !encoder.done();) rebuilder.apply(encoder.next().raw);
  store.stager().finish({rebuilder.root(), {.version = version->version()}});
  return world.disk.bytes_in_use();
}

}  // namespace tidemark::sim
