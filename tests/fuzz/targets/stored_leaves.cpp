// The chunks that carry leaves as they are stored.
#include "fuzz/targets/target.h"
#include "store/disk/page_file.h"
#include "support/sim_environment.h"
#include "transfer/encoder.h"
#include "transfer/rebuilder.h"

namespace tidemark::fuzz {
namespace {

constexpr Geometry kStoredLeafGeometry{512};

// One whose few leaves do not compress, so that a changed byte reaches their cells, and one with a
// dictionary.
Samples stored_chunks() {
  Samples samples;
  for (const bool compresses : {false, true}) {
    SimEnvironment world;
    world.disk.make_directory("/db");
    create_store(world, "/db", kStoredLeafGeometry, {.version = 1});
    Store store(world, "/db", {});
    Commit commit;
    for (int i = 0; i < (compresses ? 800 : 20); ++i) {
      commit.put(fmt::format("key{:04}", i),
                 compresses ? fmt::format("{:.<90}{}", "the same words", i) : world.random.bytes(100));
    }
    store.commit({&commit, 1});
    Encoder encoder(store.sync(), Floors(0));
    encoder.send_stored_leaves(true);
    samples.push_back(encoder.next().raw);
  }
  return samples;
}

// Whatever is taken must read back with the hashes that were computed for it.
void take_stored_chunk(Bytes raw) {
  SimEnvironment world;
  world.disk.make_directory("/db");
  create_store(world, "/db", kStoredLeafGeometry, {.version = 1});
  Store store(world, "/db", {.cache_bytes = 16 << 10});
  Rebuilder rebuilder(store.stager().stage());
  rebuilder.apply(raw);
  if (!rebuilder.done()) fail(Code::kCorrupt, "the body goes on");
  store.stager().finish({rebuilder.root(), {.version = kVersionLimit - 1}});
  store.verify();
  TIDEMARK_CHECK(store.current()->file().bad_reads() == 0);
}

}  // namespace

Targets stored_leaf_targets() {
  return {
      {"stored_chunk", {stored_chunks, take_stored_chunk}},
      {"stored_packed", {[] { return Samples{pack(stored_chunks().back())}; }, unpack}},
  };
}

}  // namespace tidemark::fuzz
