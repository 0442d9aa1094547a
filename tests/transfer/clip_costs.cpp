// Prints the processor time of clipping, hashing and encoding, on 300 MB in TMPDIR.
#include <ctime>

#include "page/page_pool.h"
#include "support/measuring.h"
#include "transfer/clipped_tree.h"
#include "transfer/fixture.h"
#include "transfer/held_tree.h"
#include "workload/workload.h"

namespace tidemark {
namespace {

double thread_ms() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e3 + static_cast<double>(now.tv_nsec) / 1e6;
}

void measure(const Path& directory, Bytes kind) {
  const Environment environment = system_environment();
  environment.disk.make_directory(directory);
  Store::create(environment, directory, {}, {.version = 1});
  Store store(environment, directory, StoreOptions{});
  const auto workload = workload::make(kind, {.size_mb = 300});
  workload::Batch batch;
  std::vector<Commit> group;
  const auto flush = [&] {
    store.commit(std::exchange(group, {}));
    static_cast<void>(store.sync()->root_hash());
    while (store.maintain()) {
    }
  };
  while (workload->load(batch)) {
    group.push_back(commit_of(batch));
    if (group.size() == 20) flush();
  }
  flush();
  store.checkpoint();
  std::vector<std::string> keys;
  store.current()->scan({}, Direction::kForward,
                        [&](Bytes key, Bytes) { return keys.emplace_back(key), true; });
  fmt::print("{} keys, root at level {}, {} commits/s\n", keys.size(), whole_tree(*store.current()).level,
             workload->full_rate());
  if (kind == "freight") std::erase_if(keys, [](const std::string& key) { return !key.starts_with("s/"); });
  // 0.5% of the shipments, or ranges that never hold a key, whose steps are all overhead.
  std::map<std::string, SliceRanges> slices;
  for (const size_t count : {1, 16, 256}) {
    std::vector<KeyRange> full;
    std::vector<KeyRange> empty;
    for (size_t i = 0; i < count; ++i) {
      const size_t first = keys.size() * (10 * i + 9) / (10 * count);
      full.push_back({keys[first], keys[first + keys.size() / 200 / count]});
      empty.push_back(prefix_range(keys[first] + "/"));
    }
    slices[fmt::format("{:3} full ", count)] = SliceRanges(full);
    slices[fmt::format("{:3} empty", count)] = SliceRanges(empty);
  }
  fmt::print("{} keys to choose from\n", keys.size());
  for (const int seconds : {1, 10}) {
    std::map<std::string, std::map<std::string, std::vector<double>>> results;
    for (int tick = 0; tick < 5; ++tick) {
      const TargetTree before = TargetTree::of(store.current());
      for (int i = 1; i <= workload->full_rate() * seconds; ++i) {
        workload->step(batch);
        group.push_back(commit_of(batch));
        if (i % 5000 == 0) flush();
      }
      flush();
      const TargetTree after = TargetTree::of(store.current());
      hash_of(after.root);
      for (const auto& [name, slice] : slices) {
        auto& result = results[name];
        const TargetTree base = clip(before, slice);
        double last = thread_ms();
        const auto lap = [&](const char* what) {
          const double now = thread_ms();
          result[what].push_back(now - last);
          last = thread_ms();
        };
        const TargetTree target = clip(after, slice);
        hash_of(target.root);
        lap("1 clip+hash");
        const uint64_t live = PagePool::live_bytes();
        last = thread_ms();
        const TargetTree again = clip(after, slice);
        lap("2 warm clip");
        hash_of(again.root);
        lap("3 warm hash");
        result["8 KB"].push_back(static_cast<double>(PagePool::live_bytes() - live) / 1e3);
        last = thread_ms();
        const Chunk chunk = Encoder(target, base).next();
        lap("4 encode");
        const size_t bytes = pack(chunk.raw).size();
        lap("5 pack");
        EXPECT_TRUE(chunk.last);
        result["6 bytes"].push_back(static_cast<double>(bytes));
        result["7 pages"].push_back(static_cast<double>(chunk.pages));
      }
    }
    for (auto& [name, result] : results) {
      fmt::print("{:2} s {}:", seconds, name);
      for (auto& [what, values] : result) {
        std::ranges::sort(values);
        fmt::print(" {} {:.4g} ({:.4g}-{:.4g});", what.substr(2), values[2], values[0], values[4]);
      }
      fmt::print("\n");
    }
  }
}

TEST(ClipCosts, DISABLED_Print) {
  const Path directory = std::filesystem::temp_directory_path() / "clip-costs";
  for (const Bytes kind : {"freight", "uniform"}) {
    measure(directory, kind);
    std::filesystem::remove_all(directory);
  }
}

// Tries floors for a body that leads from one slice to another.
TEST(ClipCosts, DISABLED_ChangeOfSlice) {
  std::array<int, 4> failures{};
  for (uint64_t seed = 0; seed < 600; ++seed) {
    History history(seed);
    const SnapshotPtr base = history.advance(100);
    const SnapshotPtr next = seed % 3 == 0 ? base : history.advance(1U << history.below(5));
    std::vector<std::string> known{"k", ""};
    HeldTree leaves(base->pages(), {whole_tree(*base)});
    for (const auto& [key, value] : contents(*base))
      known.push_back(history.below(2) == 0 ? key : leaves.find(0, key)->range.low);
    std::vector<std::string> bounds;
    const auto more_bounds = [&](uint64_t count) {
      for (count *= 2; count > 0; --count) bounds.push_back(known[history.below(known.size())]);
      std::ranges::sort(bounds);
      std::vector<KeyRange> ranges;
      for (size_t i = 0; i < bounds.size(); i += 2) ranges.push_back({bounds[i], bounds[i + 1]});
      return SliceRanges(ranges);
    };
    SliceRanges before = more_bounds(1 + history.below(12));
    SliceRanges after = more_bounds(1 + history.below(3));
    if (seed % 2 == 0) std::swap(before, after);
    TestStore ship;
    ship->finish_staging(
        {rebuild(ship->stage(), drain(Encoder(clip(TargetTree::of(base), before), Floors(0)))),
         base->label()});
    const TargetTree target = clip(TargetTree::of(next), after);
    for (size_t rule = 0; rule < failures.size(); ++rule) {
      Floors floors(rule == 0 ? base->version() : 0);
      for (const KeyRange& added : after.without(before)) floors.set(added, 0);
      for (const KeyRange& kept : after.without(SliceRanges(after.without(before)))) {
        floors.set(kept, base->version());
        if (rule < 2) continue;
        floors.set({kept.low, kept.low + '\0'}, 0);
        if (kept.high.empty()) continue;
        std::string last = kept.high;
        if (last.back() == '\0') {
          last.pop_back();
        } else {
          last.back() = static_cast<char>(last.back() - 1);
          last.resize(kMaxKeyBytes, '\xff');
        }
        floors.set({last, kept.high}, 0);
      }
      for (const auto& [key, value] : contents(*next)) {
        if (!after.contains(key)) continue;
        if (rule == 3) floors.set({"", key + '\0'}, 0);
        break;
      }
      try {
        const Body body = drain(Encoder(target, floors));
        ship->apply_step("step", [&](Draft& draft) {
          const Ref root = rebuild(draft, body);
          if (hash_of(root) != hash_of(target.root)) fail(Code::kCorrupt, "wrong root");
          if (rule < 3) fail(Code::kConflict, "only a trial");
          return Target{root, next->label()};
        });
        ship->sync();
        EXPECT_EQ(ship->verify().problems, std::vector<std::string>{});
      } catch (const Error& error) {
        failures[rule] += error.code() != Code::kConflict;
      }
    }
  }
  fmt::print("failures by rule: {}\n", fmt::join(failures, " "));
}

}  // namespace
}  // namespace tidemark
