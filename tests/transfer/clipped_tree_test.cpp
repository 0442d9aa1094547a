// Bodies between clipped trees must rebuild exactly a slice's keys, and carry nothing else.
#include "transfer/clipped_tree.h"

#include <set>

#include "base/printable.h"
#include "store/changes.h"
#include "transfer/fixture.h"
#include "transfer/held_tree.h"
#include "transfer/slice_change.h"

namespace tidemark {
namespace {

TargetTree clipped(const SnapshotPtr& whole, const SliceRanges& slice) {
  return clip(TargetTree::of(whole), slice);
}

unsigned level_of(const TargetTree& tree) { return whole_tree(*tree.pages, tree.root).level; }

struct Census {
  explicit Census(const TargetTree& tree) { add(*tree.pages, tree.root); }

  void add(const PageSource& pages, const Ref& ref) {
    places.insert(ref.where);
    const PageHandle page = pages.load(ref, Access::kOnce);
    for (size_t i = 0; i < page->ref_count(); ++i) add(pages, page->ref(i));
    if (page->level() == Page::kValueLevel) return;
    for (size_t i = page->is_leaf() ? 0 : 1; i < page->count(); ++i) keys.push_back(page->key(i).str());
  }

  std::set<uint64_t> places;
  std::vector<std::string> keys;  // and separators
};

// A follower of one slice, which is checked against the whole version after each body.
class Holder {
 public:
  explicit Holder(SliceRanges slice, Geometry geometry = kTinyPages)
      : store(geometry), slice_(std::move(slice)) {}

  void take(const Body& body, const SnapshotPtr& whole, bool staged) {
    const auto build = [&](Draft& draft) { return Target{rebuild(draft, body), whole->label()}; };
    if (staged) {
      store->stager().finish(build(store->stager().stage()));
    } else {
      store->steps().apply("step", build);
    }
    expect_slice_of(whole);
  }

  // Even for ranges that it has gained since.
  void expect_changes_since(const Snapshot& earlier) {
    Model model = contents(earlier);
    std::erase_if(model, [&](const auto& entry) { return !slice_.contains(entry.first); });
    for (const KeyRange& range : slice_.ranges()) {
      const Changes changes = list_changes(*store->current(), {earlier.version(), range}, Access::kKeep);
      for (const auto& [kind, key, value] : changes.list) {
        if (kind == Change::Kind::kPut) {
          model[key] = value;
        } else {
          model.erase(model.lower_bound(key), value.empty() ? model.end() : model.lower_bound(value));
        }
      }
    }
    EXPECT_TRUE(model == contents(*store->current()));
  }

  // Returns the old ranges.
  SliceRanges change_to(SliceRanges slice) { return std::exchange(slice_, std::move(slice)); }

  void expect_slice_of(const SnapshotPtr& whole) {
    const SnapshotPtr held = store->sync();
    EXPECT_EQ(held->root_hash(), hash_of(clipped(whole, slice_).root));
    Model expected = contents(*whole);
    std::erase_if(expected, [&](const auto& entry) { return !slice_.contains(entry.first); });
    EXPECT_TRUE(contents(*held) == expected);
    for (const auto& [key, value] : expected) EXPECT_TRUE(held->get(key) == value) << printable(key);
    const Census census(TargetTree::of(held));
    for (const std::string& key : census.keys) EXPECT_TRUE(slice_.contains(key)) << printable(key);
    EXPECT_EQ(store->verify().problems, std::vector<std::string>{});
  }

  TestStore store;

 private:
  SliceRanges slice_;
};

// Takes two holders through the versions by a mix of snapshots, deltas and steps. The first feeds the second.
// It holds nothing from outside and must make the very bodies that it was sent, so neither do they.
void follow(const std::vector<SnapshotPtr>& versions, const SliceRanges& slice, uint64_t seed) {
  std::mt19937_64 random(seed);
  const Geometry geometry = versions.front()->pages().geometry();
  Holder first(slice, geometry);
  Holder second(slice, geometry);
  for (size_t i = 0; i < versions.size() && !testing::Test::HasFailure(); ++i) {
    SCOPED_TRACE(i);
    const bool snapshot = i == 0 || random() % 8 == 0;
    const bool exact = !snapshot && random() % 2 == 0;
    const Floors floors(snapshot ? 0 : versions[random() % 2 == 0 ? i - 1 : random() % i]->version());
    const auto limits =
        random() % 2 == 0 ? ChunkLimits{} : ChunkLimits{1 + random() % 9000, 1 + random() % 90};
    const auto body_between = [&](const TargetTree& base, const TargetTree& target) {
      return drain(exact ? Encoder(target, base, limits) : Encoder(target, floors, limits));
    };
    const Body body =
        body_between(exact ? clipped(versions[i - 1], slice) : TargetTree(), clipped(versions[i], slice));
    const TargetTree before = TargetTree::of(first.store->current());
    first.take(body, versions[i], random() % 2 == 0);
    const Body passed_on = body_between(before, TargetTree::of(first.store->current()));
    EXPECT_TRUE(passed_on == body);
    second.take(passed_on, versions[i], random() % 2 == 0);
    if (random() % 4 != 0) continue;
    second.store->checkpoint();
    second.store.crash_and_reopen();
  }
}

// Its bounds are keys and separators of those versions, or lie just beside them.
SliceRanges random_slice(History& history, const std::vector<SnapshotPtr>& versions) {
  std::vector<std::string> known{"k"};
  for (const SnapshotPtr& version : versions) {
    const Census census(TargetTree::of(version));
    known.insert(known.end(), census.keys.begin(), census.keys.end());
  }
  std::vector<std::string> bounds(size_t{2} << history.below(6));
  for (std::string& bound : bounds) {
    const std::string& key = known[history.below(known.size())];
    bound = std::array{key, key, key + '\0', key.substr(0, key.size() - 1),
                       key + std::string(70, '\xff')}[history.below(5)];
  }
  std::ranges::sort(bounds);
  if (history.below(5) == 0) bounds.front().clear();
  if (history.below(5) == 0) bounds.back().clear();
  std::vector<KeyRange> ranges;
  for (size_t i = 0; i < bounds.size(); i += 2) ranges.push_back({bounds[i], bounds[i + 1]});
  return SliceRanges(ranges);
}

// Voyages of 40 keys each, a few with large values. The odd ones say `word` in each key and value.
Commit voyages(unsigned first, unsigned end, Bytes word = "other") {
  Commit commit;
  for (unsigned id = 40 * first; id < 40 * end; ++id) {
    const Bytes text = id / 40 % 2 == 0 ? "cargo" : word;
    commit.put(fmt::format("v/{:02}/{}/{:02}", id / 40, text, id % 40),
               fmt::format("{:.<{}}", text, id % 13 == 0 ? 900 : 20));
  }
  return commit;
}

SliceRanges even_voyages() { return SliceRanges({}, {"v/02/", "v/04/", "v/10/"}); }

Commit erasure(const KeyRange& range) {
  Commit commit;
  commit.erase_range(range.low, range.high);
  return commit;
}

TEST(ClippedTree, RandomHistoriesReachAHolderAndTheOneThatItFeeds) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    std::vector versions{seed % 2 == 0 ? history.primary->current() : history.advance(100)};
    while (versions.size() < 10) versions.push_back(history.advance(1U << history.below(7)));
    follow(versions, random_slice(history, versions), seed);
  }
}

TEST(ClippedTree, AChangeOfSliceIsOneBodyWhichResumesTowardLaterVersions) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    SnapshotPtr whole = history.advance(100);
    SliceRanges after = random_slice(history, {whole});
    Holder holder(after);
    holder.take(drain(Encoder(clipped(whole, after), Floors(0))), whole, true);
    for (int change = 0; change < 6 && !HasFailure(); ++change) {
      SCOPED_TRACE(change);
      const SnapshotPtr earlier = whole;
      const Version base = whole->version();
      if (history.below(3) != 0) whole = history.advance(1U << history.below(6));
      if (history.below(8) != 0) after = random_slice(history, {whole});
      const SliceRanges before = holder.change_to(after);
      const auto body = [&](const Floors& built) {
        return drain(Encoder(clipped(whole, after),
                             slice_change_floors(before, after, kTinyPages, base, Floors(base), built),
                             history.small_chunks()));
      };
      if (history.below(2) == 0) {
        holder.take(body(Floors()), whole, false);
      } else {
        Rebuilder rebuilder(holder.store->stager().stage());
        for (uint64_t breaks = history.below(4); breaks > 0; --breaks) {
          const Body broken = body(rebuilder.floors(Floors()));
          for (const std::string& chunk : std::span(broken).first(history.below(broken.size())))
            rebuilder.apply(chunk);
          rebuilder.abandon_body(whole->version());
          if (history.below(3) != 0) whole = history.advance(1U << history.below(5));
        }
        for (const std::string& chunk : body(rebuilder.floors(Floors())))
          rebuilder.apply(chunk, next_threads());
        holder.store->stager().finish({rebuilder.root(), whole->label()});
        holder.expect_slice_of(whole);
      }
      holder.expect_changes_since(*earlier);
      if (history.below(2) == 0) continue;
      holder.store->checkpoint();
      holder.store.crash_and_reopen();
      holder.expect_slice_of(whole);
    }
  }
}

TEST(ClippedTree, WhatWasBuiltCountsTowardOtherDefinitions) {
  for (uint64_t seed = 0; seed < std::max<uint64_t>(250, histories()) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    SnapshotPtr whole = history.advance(100);
    const SliceRanges held = random_slice(history, {whole});
    Holder holder(held);
    const Version base = seed % 2 == 0 ? 0 : whole->version();
    if (base != 0) holder.take(drain(Encoder(clipped(whole, held), Floors(0))), whole, true);
    whole = history.advance(100);

    Rebuilder rebuilder(holder.store->stager().stage());
    SliceRanges slice = held;
    bool redefined = false;
    for (uint64_t breaks = 1 + history.below(5);; --breaks) {
      Floors floors = rebuilder.floors(Floors(redefined ? 0 : base));
      if (redefined && base != 0)
        floors = slice_change_floors(held, slice, kTinyPages, base, Floors(base), floors);
      if (history.below(2) == 0) {
        const SliceRanges before = std::exchange(slice, random_slice(history, {whole}));
        const std::vector<KeyRange> gaps = slice_change_gaps(before, slice, kTinyPages);
        floors.set_all(gaps, 0);
        rebuilder.disuse(gaps);
        redefined = true;
      }
      const Body body = drain(Encoder(clipped(whole, slice), floors, history.small_chunks()));
      for (const std::string& chunk :
           std::span(body).first(breaks == 0 ? body.size() : history.below(body.size())))
        rebuilder.apply(chunk, next_threads());
      if (breaks == 0) break;
      rebuilder.abandon_body(whole->version());
      if (history.below(2) == 0) rebuilder.drop_passed();
      if (history.below(3) != 0) whole = history.advance(1U << history.below(5));
    }
    holder.store->stager().finish({rebuilder.root(), whole->label()});
    holder.change_to(slice);
    holder.expect_slice_of(whole);
  }
}

TEST(ClippedTree, FollowsARootThatGrowsAndShrinksAndRangesThatEmptyAndFill) {
  TestStore primary;
  std::vector versions{primary->current()};
  for (const Commit& commit :
       {put("v/04/a", "1"), voyages(0, 16), erasure(prefix_range("v/04/")), voyages(4, 5),
        erasure({"v/02/cargo/02", ""}), erasure({}), voyages(1, 12), put("z", "1")})
    versions.push_back(primary.commit(commit));
  versions.push_back(versions.back());
  ASSERT_GE(level_of(TargetTree::of(versions[2])), 2);
  ASSERT_EQ(level_of(TargetTree::of(versions[6])), 0);
  for (uint64_t seed = 0; seed < 4; ++seed) follow(versions, even_voyages(), seed);
  follow(versions, SliceRanges(), 0);
  follow(versions, SliceRanges({}, {""}), 0);
}

TEST(ClippedTree, DependsOnlyOnTheVersionAndSharesAllButItsEdges) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    SnapshotPtr whole = history.advance(100);
    const SliceRanges slice = random_slice(history, {whole});
    const TargetTree tree = clipped(whole, slice);

    const Census real(TargetTree::of(whole));
    Census own(tree);
    std::erase_if(own.places, [&](uint64_t place) { return real.places.contains(place); });
    const size_t height = level_of(TargetTree::of(whole)) + 1;
    EXPECT_LE(own.places.size(), std::max<size_t>(1, 2 * height * slice.ranges().size()));

    // Another node has the version in other places, and this one moves on before the tree is first hashed.
    TestStore relay;
    relay.stage_to(drain(Encoder(whole, Floors(0))), *whole);
    whole.reset();
    history.advance(30);
    history.primary->checkpoint();
    history.advance(30);
    Holder(slice).take(drain(Encoder(tree, Floors(0))), relay->current(), true);
  }
}

TEST(ClippedTree, NothingSentDependsOnTheTextOfOutsideKeysAndValues) {
  const auto all_sent = [](Bytes word, const SliceRanges& slice) {
    TestStore primary;
    const TargetTree base = clipped(primary.commit(voyages(0, 8, word)), slice);
    primary.commit(erasure({"v/03/", "v/04/cargo/07"}));
    const TargetTree target = clipped(primary.commit(voyages(5, 16, word)), slice);
    return Encoder(target, Floors(0)).next().raw + Encoder(target, Floors(base.version)).next().raw +
           Encoder(target, base).next().raw;
  };
  ASSERT_TRUE(all_sent("SECRET", SliceRanges({}, {"v/"})).contains("SECRET"));
  EXPECT_TRUE(all_sent("SECRET", even_voyages()).contains("cargo"));
  EXPECT_TRUE(all_sent("SECRET", even_voyages()) == all_sent("hidden", even_voyages()));
}

TEST(ClippedTree, AddsLevelsForTheMostRangesWithTheLongestBounds) {
  for (const Geometry geometry : {kTinyPages, Geometry{4096}, Geometry{16384}}) {
    SCOPED_TRACE(geometry.page_size);
    const auto key = [](size_t id, char filler, size_t size) {
      return fmt::format("{:03}", id).append(size - 3, filler);
    };
    std::vector<KeyRange> ranges(kMaxSliceRanges);
    for (size_t id = 0; id < ranges.size(); ++id)
      ranges[id] = {key(id, 'b', kMaxKeyBytes), key(id, 'd', kMaxKeyBytes)};
    const SliceRanges slice(ranges);
    TestStore primary(geometry);
    std::vector versions{primary->current()};
    for (const size_t stride : {7, 11, 101}) {
      Commit commit;
      for (size_t i = 0; i < 5 * ranges.size(); i += stride)
        commit.put(key(i / 5, "abcde"[i % 5], geometry.max_key()), std::to_string(stride));
      versions.push_back(primary.commit(commit));
    }
    versions.push_back(primary.commit(erasure({"010", "250"})));
    EXPECT_GE(level_of(clipped(versions[1], slice)), level_of(TargetTree::of(versions[1])) + 2);
    follow(versions, slice, geometry.page_size);
  }
}

TEST(ClippedTree, NamesDamageByAKeyThatLeadsToItInTheWholeTree) {
  TestStore primary;
  primary.commit(voyages(0, 16));
  primary->checkpoint();
  const Subtree leaf = [&] {
    const SnapshotPtr whole = primary->current();
    return *HeldTree(whole->pages(), {whole_tree(*whole)}).find(0, "v/04/cargo/20");
  }();
  primary.rot(leaf.ref);
  const auto send = [&](const std::vector<KeyRange>& ranges) {
    drain(Encoder(clipped(primary->current(), SliceRanges(ranges)), Floors(0)));
  };
  EXPECT_NO_THROW(send({{"", leaf.range.low}, {leaf.range.high, ""}}));
  for (const KeyRange& range : {leaf.range, prefix_range("v/04/"), prefix_range("v/04/cargo/20")}) {
    try {
      send({range});
      ADD_FAILURE() << "no damage was found from " << range.low;
    } catch (const LocalDamage& damage) {
      EXPECT_TRUE(leaf.range.contains(damage.key())) << printable(damage.key());
    }
  }
}

// Nodes of different releases must come to the root that the primary signed.
TEST(ClippedTree, KeepsItsShapeFromReleaseToRelease) {
  TestStore primary;
  std::vector<std::string> prefixes;
  while (prefixes.size() < 20) prefixes.push_back(fmt::format("v/{:02}/", 2 * prefixes.size()));
  const TargetTree tree = clipped(primary.commit(voyages(0, 16)), SliceRanges({}, prefixes));
  EXPECT_EQ(to_hex(bytes_of(hash_of(tree.root))),
            "81c465b1faad0742ef51e3018f9cab64a1fcfa77bbb079808da98fa0d694dad0");
}

}  // namespace
}  // namespace tidemark
