// The list of a step's pages, and the tree that it makes.
#include "fuzz/targets/target.h"
#include "store/store.h"
#include "store/tree/listed_tree.h"
#include "support/sim_environment.h"
#include "support/step_list.h"

namespace tidemark::fuzz {
namespace {

// A tree of three levels, and a step that changes, splits and drops some of its pages.
struct ListedStep {
  ListedStep() {
    world.disk.make_directory("/db");
    create_store(world, "/db", Geometry{512}, {.version = 1});
    store.emplace(world, "/db", StoreOptions{});
    Commit load;
    for (int i = 0; i < 600; ++i) load.put(fmt::format("key{:04}", i), "first");
    store->commit({&load, 1});
    base = store->sync();
    Commit step;
    step.put("key0003", "second");
    for (int i = 0; i < 8; ++i) step.put(fmt::format("key0300/{}", i), std::string(60, 'x'));
    step.erase_range("key0400", "key0550");
    store->commit({&step, 1});
    list = step_list(*base, *store->sync());
  }

  SimEnvironment world;
  std::optional<Store> store;
  SnapshotPtr base;
  std::string list;
};

void load_all_listed(const ListedTree& tree, const Ref& ref) {
  const PageHandle page = tree.load(ref, Access::kOnce);
  for (size_t i = 0; page->is_interior() && i < page->count(); ++i) load_all_listed(tree, page->ref(i));
}

}  // namespace

Targets page_list_targets() {
  const auto step = []() -> const ListedStep& {
    static const ListedStep& made = *new ListedStep;
    return made;
  };
  const auto parse = [=](Bytes list) {
    ListedTree tree(step().base);
    load_all_listed(tree, tree.add(std::string(list)));
  };
  return {{"page_list", {[=] { return Samples{step().list}; }, parse}}};
}

}  // namespace tidemark::fuzz
