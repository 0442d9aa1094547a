// A snapshot leaves out what a receiver on an abandoned history still has.
#include "transfer/unchanged_ranges.h"

#include "transfer/clipped_tree.h"
#include "transfer/fixture.h"

namespace tidemark {
namespace {

// Two histories with the same beginning.
struct Fork {
  explicit Fork(uint64_t seed) : kept(seed), lost(seed) {
    for (uint64_t rounds = 1 + seed % 12; rounds > 0; --rounds) {
      common = kept.advance(40)->version();
      lost.advance(40);
    }
    lost.below(2);
    for (uint64_t rounds = 1 + seed % 3; rounds > 0; --rounds)
      abandoned.push_back(lost.advance(1 + seed % 7));
    // As a jump does, it passes every abandoned version.
    const std::vector<Commit> nothing(abandoned.back()->version() - common);
    kept.primary->commit(nothing);
    target = kept.advance(1 + seed % 5);
  }

  History kept;
  History lost;
  Version common = 0;
  std::vector<SnapshotPtr> abandoned;
  SnapshotPtr target;
};

std::shared_ptr<UnchangedRanges> unchanged_in(const TargetTree& tree, Version since,
                                              size_t most_calls = SIZE_MAX) {
  auto ranges = std::make_shared<UnchangedRanges>(since);
  for (UnchangedPrinter printer(tree, since); !printer.done() && most_calls-- > 0;)
    ranges->add(printer.next(40));
  return ranges;
}

Encoder without(std::shared_ptr<const UnchangedRanges> ranges, const TargetTree& target,
                ChunkLimits limits = {}, Floors floors = Floors()) {
  Encoder encoder(target, std::move(floors), limits);
  encoder.borrow_from({.unchanged = std::move(ranges)});
  return encoder;
}

void take_tree(TestStore& store, const Body& body, const TargetTree& tree, bool staged) {
  const auto build = [&](Draft& draft) { return Target{rebuild(draft, body), {.version = tree.version}}; };
  if (staged) {
    store->stager().finish(build(store->stager().stage()));
  } else {
    store->steps().apply("step", build);
  }
  EXPECT_EQ(store->sync()->root_hash(), hash_of(tree.root));
  store->checkpoint();
  EXPECT_EQ(store->verify().problems, std::vector<std::string>{});
}

TEST(UnchangedRanges, ServeEveryVersionOfTheAbandonedHistoryUpToTheirs) {
  for (uint64_t seed = 0; seed < 3 * histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Fork fork(seed);
    const TargetTree target = TargetTree::of(fork.target);
    const auto ranges =
        unchanged_in(TargetTree::of(fork.abandoned.back()), fork.common, seed % 5 == 0 ? 2 : SIZE_MAX);
    const Body body =
        drain(without(ranges, target, seed % 2 == 0 ? fork.kept.small_chunks() : ChunkLimits()));
    for (const SnapshotPtr& held : fork.abandoned) {
      TestStore follower;
      follower.stage_to(drain(Encoder(held, Floors())), *held);
      SnapshotPtr view = follower->current();
      take_tree(follower, body, target, fork.kept.below(2) == 0);
      EXPECT_TRUE(contents(*view) == contents(*held));
      view.reset();
      follower.crash_and_reopen();
      follower.expect_equal(*fork.target);
    }
  }
}

TEST(UnchangedRanges, ServeASlice) {
  for (uint64_t seed = 0; seed < 3 * histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Fork fork(seed);
    std::vector<KeyRange> pieces;
    bool inside = false;
    for (const auto& [key, value] : contents(*fork.abandoned.front())) {
      if (fork.kept.below(1 + seed % 60) != 0 || pieces.size() > 100) continue;
      inside ? void(pieces.back().high = key) : pieces.push_back({key, ""});
      inside = !inside;
    }
    if (pieces.empty()) continue;
    const SliceRanges slice(pieces);
    const TargetTree held = clip(TargetTree::of(fork.abandoned.back()), slice);
    const TargetTree target = clip(TargetTree::of(fork.target), slice);
    TestStore follower;
    take_tree(follower, drain(Encoder(held, Floors())), held, true);
    const auto ranges = unchanged_in(TargetTree::of(follower->current()), fork.common);
    take_tree(follower, drain(without(ranges, target)), target, seed % 2 == 0);
  }
}

TEST(UnchangedRanges, ServeTheRestOfABodyThatWasBrokenOff) {
  for (uint64_t seed = 0; seed < 3 * histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Fork fork(seed);
    TestStore follower;
    follower.stage_to(drain(Encoder(fork.abandoned.back(), Floors())), *fork.abandoned.back());
    const auto ranges = unchanged_in(TargetTree::of(follower->current()), fork.common);
    Rebuilder rebuilder(follower->stager().stage());
    for (int round = 0; !rebuilder.done(); ++round) {
      if (round > 0) {
        rebuilder.abandon_body(fork.target->version());
        fork.target = fork.kept.advance(2);
      }
      const Body body = drain(without(fork.kept.below(4) == 0 ? nullptr : ranges, TargetTree::of(fork.target),
                                      fork.kept.small_chunks(), rebuilder.floors(Floors())));
      const size_t count = round < 3 ? 1 + fork.kept.below(body.size()) : body.size();
      for (size_t i = 0; i < count; ++i) rebuilder.apply(body[i], next_threads());
    }
    follower.finish_staging(rebuilder.root(), *fork.target);
    follower.expect_equal(*fork.target);
  }
}

TEST(UnchangedRanges, AreRefusedOutOfOrder) {
  using namespace std::string_literals;
  const auto add = [](const std::string& printed) { UnchangedRanges(1).add(printed); };
  EXPECT_NO_THROW(add("\0\1b\0\1d\0\1e\0\0"s));
  EXPECT_THROW(add("\0\1d\0\1b"s), Error);
  EXPECT_THROW(add("\0\1b\0\1d\0\1c\0\1e"s), Error);
  EXPECT_THROW(add("\0\1b\0\0\0\1c\0\1e"s), Error);
  EXPECT_THROW(add("\2\1b\0\1d"s), Error);
}

}  // namespace
}  // namespace tidemark
