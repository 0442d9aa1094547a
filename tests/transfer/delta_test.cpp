// Without faults, every body must rebuild its target exactly.
#include "transfer/fixture.h"

namespace tidemark {
namespace {

std::vector<SnapshotPtr> make_versions(History& history, size_t count) {
  std::vector versions{history.advance(100)};
  while (versions.size() < count) versions.push_back(history.advance(1U << history.below(6)));
  return versions;
}

TEST(Delta, ABodyServesEveryBaseFromItsFloorToItsTarget) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    const auto versions = make_versions(history, 7);
    const SnapshotPtr& target = versions.back();
    TestStore follower;
    std::vector<Body> bodies;
    for (const SnapshotPtr& base : versions) {
      const Floors held(bodies.empty() ? 0 : follower->current()->version());
      const Body step = drain(Encoder(base, held, history.small_chunks()));
      history.below(2) == 0 ? follower.step_to(step, *base) : follower.stage_to(step, *base);
      bodies.push_back(drain(Encoder(target, Floors(base->version()), history.small_chunks())));
      for (const Body& body : bodies) EXPECT_TRUE(follower.rebuilds(body, *target));
    }
    follower.expect_equal(*target);
  }
}

TEST(Delta, StepsAgainstAnExactBaseRebuild) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore follower;
    SnapshotPtr base = history.primary->current();
    for (const SnapshotPtr& target : make_versions(history, 12)) {
      follower.step_to(drain(Encoder(target, base, seed % 2 == 0 ? ChunkLimits{} : history.small_chunks())),
                       *target);
      if (history.below(4) == 0) follower->checkpoint();
      base = target;
    }
    EXPECT_TRUE(follower.rebuilds(drain(Encoder(base, base)), *base));
    follower.expect_equal(*base);
  }
}

TEST(Delta, ResumesAfterCrashesAndTowardNewerTargets) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore follower;
    SnapshotPtr target = history.advance(100);
    const SnapshotPtr held = target;
    const Version base = seed % 3 == 0 ? 0 : target->version();
    follower.stage_to(drain(Encoder(target, Floors(0))), *target);
    const auto resume = [&] {
      return std::make_unique<Rebuilder>(follower->stager().stage(), follower->stager().stage().progress());
    };
    auto rebuilder = resume();
    for (uint64_t attempts = 1 + history.below(5); attempts-- > 0;) {
      rebuilder->abandon_body(target->version());
      if (history.below(5) != 0) target = history.advance(1U << history.below(7));
      // A shared body or a live step ignores what is staged, and must rebuild all the same.
      const Floors floors = history.below(4) == 0 ? Floors(base) : rebuilder->floors(Floors(base));
      const Body body = drain(history.below(8) == 0 ? Encoder(target, held, history.small_chunks())
                                                    : Encoder(target, floors, history.small_chunks()));
      const size_t stop = attempts == 0 ? body.size() : history.below(body.size() + 1);
      follower->stager().stage().save(rebuilder->save());
      while (rebuilder->chunks() < stop) {
        rebuilder->apply(body[rebuilder->chunks()], next_threads());
        if (history.below(3) == 0) follower->stager().stage().save(rebuilder->save());
        if (history.below(20) != 0) continue;
        rebuilder.reset();
        follower.crash_and_reopen();
        rebuilder = resume();
      }
    }
    follower.finish_staging(rebuilder->root(), *target);
    follower.expect_equal(*target);
  }
}

TEST(Delta, TheLargeValuesOfOneLeafAddUpOverBodies) {
  TestStore primary(Geometry{});
  Commit commit;
  for (int i = 0; i < 20; ++i)
    commit.put(fmt::format("scan/{:02}", i), std::string(100'000, static_cast<char>('a' + i)));
  const SnapshotPtr target = primary.commit(commit);
  TestStore follower(Geometry{});
  for (int contact = 1; contact < 30; ++contact) {
    Staging& staging = follower->stager().stage();
    Rebuilder rebuilder(staging, staging.progress());
    rebuilder.abandon_body(target->version());
    rebuilder.apply(Encoder(target, rebuilder.floors(Floors()), {.bytes = 150'000}).next().raw);
    if (rebuilder.done()) {
      EXPECT_LE(contact, 11);
      follower.finish_staging(rebuilder.root(), *target);
      break;
    }
    rebuilder.drop_passed();
    staging.save_only(rebuilder.roots(), rebuilder.save());
  }
  follower.expect_equal(*target);
}

TEST(Delta, FreesSupersededPagesAndGivesBackTheLastOnes) {
  for (uint64_t seed = 0; seed < 3 * histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore follower;
    SnapshotPtr target = history.advance(100);
    const Version base = seed % 2 == 0 ? 0 : target->version();
    if (base != 0) follower.stage_to(drain(Encoder(target, Floors(0))), *target);
    target = history.advance(100);
    auto rebuilder = std::make_unique<Rebuilder>(follower->stager().stage());
    const auto free_superseded = [&] {
      rebuilder->drop_passed();
      follower->stager().stage().save_only(rebuilder->roots(), rebuilder->save());
    };
    for (uint64_t attempts = 1 + history.below(8); attempts-- > 0;) {
      rebuilder->abandon_body(target->version());
      if (history.below(4) == 0) rebuilder->drop_last(history.below(30), base);
      free_superseded();
      if (history.below(5) != 0) target = history.advance(1U << history.below(7));
      const Body body = drain(Encoder(target, rebuilder->floors(Floors(base)), history.small_chunks()));
      for (const size_t stop = attempts == 0 ? body.size() : history.below(body.size() + 1);
           rebuilder->chunks() < stop;) {
        rebuilder->apply(body[rebuilder->chunks()], next_threads());
        if (history.below(2) == 0) free_superseded();
        if (history.below(20) != 0) continue;
        rebuilder.reset();
        follower.crash_and_reopen();
        rebuilder =
            std::make_unique<Rebuilder>(follower->stager().stage(), follower->stager().stage().progress());
      }
    }
    free_superseded();
    const uint64_t staged = follower->stager().stage().staged_bytes();
    follower.finish_staging(rebuilder->root(), *target);
    follower.expect_equal(*target);
    if (base == 0 && target->root().birth > 1) {
      EXPECT_EQ(staged, follower->stats().tree_bytes) << "pages that the target does not reach were kept";
    }
  }
}

TEST(Delta, ALiveStepReadsAheadOnlyIfItMeetsTheDisk) {
  TestStore primary;
  Commit load;
  Commit change;
  for (int i = 0; i < 6000; ++i) {
    load.put(fmt::format("{:05}", i), std::string(50, 'v'));
    if (i % 60 == 0) change.put(fmt::format("{:05}", i), std::string(50, 'w'));
  }
  const SnapshotPtr base = primary.commit(load);
  const SnapshotPtr target = primary.commit(change);
  const Body step = drain(Encoder(target, base));
  for (const bool in_memory : {false, true}) {
    TestStore follower;
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
    follower.crash_and_reopen();
    if (in_memory) follower.disk().keep_all_in_memory();
    unsigned asked = 0;
    follower.disk().set_prefetch_hook([&](uint64_t, uint64_t) { ++asked; });
    follower->steps().apply("step", [&](Draft& draft) {
      Rebuilder rebuilder(draft);
      rebuilder.apply(step.at(0));
      return Target{rebuilder.root(), target->label()};
    });
    follower.disk().set_prefetch_hook({});
    EXPECT_TRUE(in_memory ? asked == 0 : asked >= 90) << asked << " for 100 leaves";
    EXPECT_EQ(follower->sync()->root_hash(), target->root_hash());
  }
}

TEST(Delta, AnAbandonedBodyIsNotSentAgain) {
  History history(1);
  Commit load;
  for (int i = 0; i < 3000; ++i) load.put(fmt::format("{:05}", i), std::to_string(history.below(1ULL << 60)));
  const SnapshotPtr first = history.primary.commit(load);
  const Body whole = drain(Encoder(first, Floors(0), {.pages = 10}));
  TestStore follower;
  Rebuilder rebuilder(follower->stager().stage());
  while (rebuilder.chunks() < whole.size() * 9 / 10) rebuilder.apply(whole[rebuilder.chunks()]);
  rebuilder.abandon_body(first->version());

  Commit change;
  change.put("00007", "changed");
  const SnapshotPtr second = history.primary.commit(change);
  const Body rest = drain(Encoder(second, rebuilder.floors(Floors(0))));
  EXPECT_LT(packed_size(rest), packed_size(whole) / 5);
  for (const std::string& raw : rest) rebuilder.apply(raw);
  follower.finish_staging(rebuilder.root(), *second);
  follower.expect_equal(*second);
}

TEST(Delta, ASnapshotSharesThePagesAlreadyHeld) {
  TestStore primary;
  Commit load;
  for (int i = 0; i < 2000; ++i) load.put(fmt::format("{:05}", i), std::string(i % 10 == 0 ? 2000 : 50, 'v'));
  const SnapshotPtr first = primary.commit(load);
  TestStore follower;
  follower.stage_to(drain(Encoder(first, Floors(0))), *first);

  Commit change;
  change.put("01001", "changed");
  const SnapshotPtr second = primary.commit(change);
  const Ref root = rebuild(follower->stager().stage(), drain(Encoder(second, Floors(0))));
  EXPECT_LE(follower->stager().stage().staged_bytes(), 12 * kTinyPages.page_size);
  follower.finish_staging(root, *second);
  follower.expect_equal(*second);
}

TEST(Delta, AValueIsNotSentAgainWhenItsNeighbourIsDeleted) {
  History history(1);
  for (const size_t size : {150, 5000}) {
    TestStore primary(Geometry{});
    Commit load;
    Commit purge;
    for (int i = 0; i < 400; ++i) {
      std::string value(size, '\0');
      for (char& byte : value) byte = static_cast<char>(history.below(256));
      load.put(fmt::format("{:05}", i), value);
      if (i % 4 == 0) purge.erase(fmt::format("{:05}", i));
    }
    const Version base = primary.commit(load)->version();
    EXPECT_LT(packed_size(drain(Encoder(primary.commit(purge), Floors(base)))), 1000U);
  }
}

TEST(Delta, ASmallEditOfALargeValueIsSmall) {
  History history(1);
  std::string value(300'000, '\0');
  for (char& byte : value) byte = static_cast<char>(history.below(256));
  Commit first;
  first.put("document", value);
  Commit second;
  second.put("document", value.insert(1000, "an insertion"));
  const SnapshotPtr base = history.primary.commit(first);
  const SnapshotPtr target = history.primary.commit(second);
  const Body body = drain(Encoder(target, base));
  EXPECT_LT(packed_size(body), 150U);
  TestStore follower;
  follower.stage_to(drain(Encoder(base, Floors(0))), *base);
  EXPECT_TRUE(follower.rebuilds(body, *target));
}

TEST(Delta, ALeafOfLargeValuesSpansChunks) {
  TestStore primary(Geometry{});
  Commit load;
  load.put("largest", std::string(kMaxValueBytes, 'x'));
  for (int i = 0; i < 6; ++i)
    load.put(fmt::format("v{}", i), std::string(1'200'000, static_cast<char>('a' + i)));
  const SnapshotPtr target = primary.commit(load);
  const Body body = drain(Encoder(target, Floors(0)));
  EXPECT_GE(body.size(), 4U);
  for (const std::string& raw : body) EXPECT_LE(raw.size(), kMaxChunkBytes);
  TestStore follower(Geometry{});
  follower.stage_to(body, *target);
  follower.expect_equal(*target);
}

TEST(Delta, ProgressRisesToOne) {
  History history(5);
  Encoder encoder(history.advance(300), Floors(0), {.pages = 2});
  for (double last = 0; !encoder.done(); last = encoder.progress()) {
    encoder.next();
    EXPECT_GE(encoder.progress(), last);
  }
  EXPECT_EQ(encoder.progress(), 1);
}

TEST(Delta, AnEncoderThatRestsMakesTheSameChunks) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    History history(seed);
    const Version base = history.advance(100)->version();
    const SnapshotPtr target = history.advance(100);
    const Floors floors(seed % 2 == 0 ? 0 : base);
    const ChunkLimits limits = history.small_chunks();
    Body body;
    for (Encoder encoder(target, floors, limits); !encoder.done();) {
      if (history.below(3) != 0) encoder.rest();
      body.push_back(encoder.next(next_threads()).raw);
    }
    EXPECT_TRUE(body == drain(Encoder(target, floors, limits))) << seed;
  }
}

}  // namespace
}  // namespace tidemark
