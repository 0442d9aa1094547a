// Measures the lists of pages for a workload's steps: their bytes, and the processor time to take them all
// and to build pages from them. DIRECTORY must not exist, and is left behind.
#include <CLI/CLI.hpp>
#include <ctime>

#include "store/store.h"
#include "store/tree/listed_tree.h"
#include "support/measuring.h"
#include "support/step_list.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

struct Options {
  Path directory;
  std::string workload = "freight";
  workload::Parameters parameters{.size_mb = 1000};
  uint64_t ageing_commits = 200'000;
  uint64_t steps = 250;
  uint64_t step_commits = 1800;
};

double seconds_for(const std::function<void()>& work) {
  const auto now = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  };
  const double start = now();
  work();
  return now() - start;
}

struct Tally {
  double leaves = 0;
  double parents = 0;
  double seconds = 0;
};

// Loading a page checks its hash.
void build_newer(const ListedTree& tree, const Ref& ref, Version since, bool with_leaves, Tally& tally) {
  if (ref.birth <= since || (ref.childless() && !with_leaves)) return;
  const PageHandle page = tree.load(ref, Access::kKeep);
  ++(page->is_leaf() ? tally.leaves : tally.parents);
  for (size_t i = 0; page->is_interior() && i < page->count(); ++i)
    build_newer(tree, page->ref(i), since, with_leaves, tally);
}

void measure(const Options& options) {
  create_store(system_environment(), options.directory, {}, {.version = 1});
  Store store(system_environment(), options.directory, {.cache_bytes = size_t{2} << 30});
  const auto workload = workload::make(options.workload, options.parameters);
  workload::Batch batch;
  std::vector<Commit> group;
  const auto queue = [&] {
    group.push_back(commit_of(batch));
    if (group.size() == 16) store.commit(std::exchange(group, {}));
    if (store.upkeep().needs_checkpoint_first()) store.checkpoint();
  };
  const auto run = [&](uint64_t commits) {
    for (; commits > 0; --commits) {
      workload->step(batch);
      queue();
    }
    if (!group.empty()) store.commit(std::exchange(group, {}));
    return store.sync();
  };
  while (workload->load(batch)) queue();
  run(options.ageing_commits);
  store.checkpoint();

  const SnapshotPtr base = store.current();
  std::vector<std::string> lists;
  Tally listed;
  double bytes = 0;
  double patch_bytes = 0;
  for (SnapshotPtr last = base; lists.size() < options.steps;) {
    const SnapshotPtr next = run(options.step_commits);
    bytes += static_cast<double>(lists.emplace_back(step_list(*last, *next)).size());
    read_page_list(lists.back(), [&](const ListedPage& page) {
      ++(page.level == 0 ? listed.leaves : listed.parents);
      if (page.patch) patch_bytes += static_cast<double>(page.patch->bytes.size());
    });
    PageListWriter writer(next->version());
    listed.seconds += seconds_for([&] {
      for_each_newer_page(next->pages(), next->root(), last->version(),
                          [&](const ListedPage& page) { writer.add(page); });
    });
    last = next;
  }
  const double pages = listed.leaves + listed.parents;
  fmt::print("listed {} leaves and {} parents, at {:.2f} us a page\n", listed.leaves, listed.parents,
             listed.seconds / pages * 1e6);
  fmt::print("{:.1f} bytes a page, and {:.1f} of patch a leaf\n", (bytes - patch_bytes) / pages,
             patch_bytes / listed.leaves);

  ListedTree tree(base);
  Ref root;
  const double adding = seconds_for([&] {
    for (std::string& list : lists) root = tree.add(std::move(list));
  });
  TIDEMARK_CHECK(root.hash == store.current()->root_hash());
  fmt::print("took them in {:.2f} s, at {:.2f} us a page\n", adding, adding / pages * 1e6);
  for (const bool with_leaves : {false, true}) {
    Tally built;
    built.seconds = seconds_for([&] { build_newer(tree, root, base->version(), with_leaves, built); });
    fmt::print("built {} parents and {} leaves in {:.2f} s\n", built.parents, built.leaves, built.seconds);
  }
}

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) try {
  using namespace tidemark;
  Options options;
  CLI::App app("Measures the lists of pages for a workload's steps.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory)->required();
  app.add_option("--workload", options.workload);
  app.add_option("--size-mb", options.parameters.size_mb);
  app.add_option("--ageing-commits", options.ageing_commits, "Between the load and the checkpoint");
  app.add_option("--steps", options.steps);
  app.add_option("--step-commits", options.step_commits);
  CLI11_PARSE(app, argc, argv);
  measure(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
