// The list of a step's pages, and the tree that it makes.
#include "fuzz/targets/target.h"
#include "store/disk/manifest.h"
#include "store/logged_commits.h"
#include "store/store.h"
#include "store/tree/listed_tree.h"
#include "support/sim_environment.h"
#include "support/step_list.h"

namespace tidemark::fuzz {
namespace {

// A tree of three levels, and a step that changes, splits and drops some of its pages.
struct ListedCommit {
  ListedCommit() {
    world.disk.make_directory("/db");
    create_store(world, "/db", Geometry{512}, {.version = 1});
    store.emplace(world, "/db", StoreOptions{});
    Commit load;
    for (int i = 0; i < 600; ++i) load.put(fmt::format("key{:04}", i), "first");
    store->commit({&load, 1});
    store->checkpoint();
    base = store->sync();
    saved.copy_tree(world.disk, "/db", "/db");
    Commit step;
    step.put("key0003", "second");
    for (int i = 0; i < 8; ++i) step.put(fmt::format("key0300/{}", i), std::string(60, 'x'));
    step.erase_range("key0400", "key0550");
    store->commit({&step, 1});
    list = step_list(*base, *store->sync());
    // The store is never closed, and LeakSanitizer cannot follow the tagged pointers to unsaved pages.
    store->checkpoint();
    record = bytes_of(LogKind::kListedStep);
    record += bytes_of(base->root_hash()).substr(0, sizeof(uint64_t));
    for (const uint64_t number : {base->version(), base->version() + 1, 0UL, 0UL}) put_varint(record, number);
    put_sized(record, byte_patch_with({}, "history"));
    record += list;
  }

  SimEnvironment world;
  std::optional<Store> store;
  SnapshotPtr base;
  SimDisk saved;  // the base
  std::string list;
  std::string record;  // of the log
};

// In a follower, which builds its pages later, and in any other node.
void start_on(const ListedCommit& step, Bytes record) {
  for (const bool follower : {true, false}) {
    SimEnvironment world;
    world.disk.copy_tree(step.saved, "/db", "/db");
    {
      Health health;
      const Manifest header = recover_manifest(world.disk, health, "/db");
      Log log(world.disk, health, Path("/db") / kLogStem, header.log_salt, 1 << 20);
      log.replay(header.log_start, std::nullopt, [](std::span<const Bytes> all) { return all.size(); });
      log.resume();
      log.append(std::string(bytes_of(LogKind::kListedStep)).append(record.substr(record.empty() ? 0 : 1)));
    }
    const auto replay_step = [](Draft&, Bytes) -> tidemark::Target { fail(Code::kCorrupt, "no such step"); };
    Store store(world, "/db", {.lists_steps = follower, .replay_step = replay_step});
    store.stager().stage();
    store.verify();
  }
}

void load_all_listed(const ListedTree& tree, const Ref& ref) {
  if (!is_listed(ref)) return;
  tree.prefetch(ref);
  if (ref.childless()) std::ignore = tree.as_patch(ref);
  const PageHandle page = tree.load(ref, Access::kOnce);
  for (size_t i = 0; page->is_interior() && i < page->count(); ++i) load_all_listed(tree, page->ref(i));
}

}  // namespace

Targets page_list_targets() {
  const auto step = []() -> const ListedCommit& {
    static const ListedCommit& made = *new ListedCommit;
    return made;
  };
  const auto parse = [=](Bytes list) {
    ListedTree tree(step().base->pages(), step().base->root());
    tree.add(list);
    load_all_listed(tree, tree.root());
  };
  return {{"page_list", {[=] { return Samples{step().list}; }, parse}},
          {"listed_step",
           {[=] { return Samples{step().record}; }, [=](Bytes record) { start_on(step(), record); }}}};
}

}  // namespace tidemark::fuzz
