// The chunks of a blind delta, and the patches that a primary keeps for them.
#include "fuzz/targets/target.h"
#include "support/kept_changes.h"
#include "support/sim_environment.h"
#include "transfer/patch_joiner.h"
#include "transfer/rebuilder.h"

namespace tidemark::fuzz {
namespace {

constexpr Geometry kBlindGeometry{512};

struct BlindRig {
  BlindRig() {
    world.disk.make_directory("/db");
    create_store(world, "/db", kBlindGeometry, {.version = 1});
    Store store(world, "/db", {});
    const auto commit = [&](int keys, uint64_t range) {
      Commit change;
      for (int i = 0; i < keys; ++i)
        change.put(fmt::format("key{:04}", world.random.below(range)), world.random.bytes(20));
      store.commit({&change, 1});
      return store.sync();
    };
    SnapshotPtr newest = commit(600, 2000);
    const Version first = newest->version();
    for (int step = 0; step < 12; ++step) {
      const SnapshotPtr base = newest;
      kept.add_step(base, newest = commit(8, step % 2 == 0 ? 2000 : 300));
      if (step != 1) continue;
      store.checkpoint();
      follower.disk.copy_tree(world.disk, "/db", "/db");
    }
    kept.merge(SIZE_MAX);
    raw = kept.blind_delta(newest, {first, first + 5}).next().raw;
  }

  static BlindRig& get() {
    static BlindRig rig;
    return rig;
  }

  SimEnvironment world;
  SimEnvironment follower;  // within the delta's bases
  KeptChanges kept;
  std::string raw;
};

// Even a chunk that is trusted must do no worse than leave leaves that cannot be read.
void take_blind_chunk(Bytes raw) {
  enum class Way : uint8_t { kChecked, kLogged, kStaged };
  for (const Way way : {Way::kStaged, Way::kLogged, Way::kChecked}) {
    SimEnvironment world;
    world.disk.copy_tree(BlindRig::get().follower.disk, "/db", "/db");
    Store store(world, "/db", {.cache_bytes = 16 << 10});
    const auto build = [&](Draft& draft) {
      Rebuilder rebuilder(draft);
      if (way != Way::kChecked) rebuilder.trust_patches();
      rebuilder.apply(raw);
      if (!rebuilder.done()) fail(Code::kCorrupt, "the body goes on");
      const Ref root = rebuilder.root();
      return tidemark::Target{{root.birth, hash_of(root), root.where}, {.version = kVersionLimit - 1}};
    };
    way == Way::kStaged ? void(store.stager().finish(build(store.stager().stage())))
                        : store.steps().apply("step", build);
    store.checkpoint();
    store.verify();
  }
}

void take_kept_changes(Bytes packed) {
  const ChangeBlock block = unpack_changes(packed);
  std::vector<LeafChange> changes;
  read_changes(*block, changes);
  PatchJoiner joiner({std::make_shared<ChangeRun>(ChangeRun::of_step(1, kVersionLimit, block))}, {2, 5},
                     kBlindGeometry);
  for (const LeafChange& change : changes) joiner.join(change.leaf);
}

}  // namespace

Targets blind_targets() {
  return {
      {"blind_chunk", {[] { return Samples{BlindRig::get().raw}; }, take_blind_chunk}},
      {"blind_packed", {[] { return Samples{pack(BlindRig::get().raw)}; }, unpack}},
      {"kept_changes", {[] { return *BlindRig::get().kept.files.at(0); }, take_kept_changes}},
  };
}

}  // namespace tidemark::fuzz
