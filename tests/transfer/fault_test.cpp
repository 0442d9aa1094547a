// Damaged pages, full disks and bad bodies.
#include "support/code_thrown_by.h"
#include "transfer/fixture.h"
#include "transfer/held_tree.h"
#include "transfer/instruction.h"
#include "transfer/patch.h"

namespace tidemark {
namespace {

// Spoils a page, or part of a large value.
void rot_somewhere(TestStore& store, History& history) {
  store->checkpoint();
  store.crash_and_reopen();
  Ref ref = store->current()->root();
  while (history.below(6) != 0) {
    const PageHandle page = store->current()->pages().load(ref, Access::kOnce);
    if (page->ref_count() == 0) break;
    ref = page->ref(history.below(page->ref_count()));
  }
  store.rot(ref);
}

void scrub(TestStore& store) {
  while (!store->damage().scrub(1000)) {
  }
}

SnapshotPtr load(History& history) {
  Commit commit;
  for (int i = 0; i < 300; ++i) commit.put(fmt::format("k/{:06}", i), std::string(history.below(300), 'v'));
  history.advance(50);
  return history.primary.commit(commit);
}

TEST(Repair, AFollowerAsksForItsDamagedRanges) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    const SnapshotPtr base = load(history);
    TestStore follower;
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
    rot_somewhere(follower, history);
    scrub(follower);
    ASSERT_FALSE(follower->damage().list().empty());

    Floors floors(base->version());
    for (const Damage& damage : follower->damage().list()) floors.set(damage.range, 0);
    const SnapshotPtr target = seed % 3 == 0 ? base : history.advance(20);
    follower.stage_to(drain(Encoder(target, floors, history.small_chunks())), *target);
    follower.expect_equal(*target);
  }
}

TEST(Repair, GoesOnFromWhatEarlierBodiesHaveMended) {
  for (uint64_t seed = 0; seed < histories() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    const SnapshotPtr base = load(history);
    TestStore follower;
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
    rot_somewhere(follower, history);
    scrub(follower);
    const std::vector<Damage> damage = follower->damage().list();
    Floors held(base->version());
    for (const Damage& each : damage) held.set(each.range, 0);

    SnapshotPtr target = seed % 3 == 0 ? base : history.advance(20);
    Rebuilder rebuilder(follower->stager().stage());
    // Each contact carries two chunks, and the next has another body.
    for (unsigned contacts = 0; !rebuilder.done(); ++contacts) {
      ASSERT_LT(contacts, 1000);
      rebuilder.abandon_body(target->version());
      if (history.below(2) == 0) rebuilder.drop_passed();
      if (seed % 3 == 2 && contacts < 5) target = history.advance(2);
      Encoder encoder(target, rebuilder.floors(held, damage), {.pages = 12});
      for (int chunk = 0; chunk < 2 && !encoder.done(); ++chunk) rebuilder.apply(encoder.next().raw);
    }
    follower.finish_staging(rebuilder.root(), *target);
    follower.expect_equal(*target);
    EXPECT_TRUE(follower->damage().list().empty());
  }
}

TEST(Repair, APrimaryGraftsASubtreeFromAFollower) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore follower;
    {
      const SnapshotPtr version = load(history);
      follower.stage_to(drain(Encoder(version, Floors(0))), *version);
    }
    TestStore& primary = history.primary;
    rot_somewhere(primary, history);
    try {
      drain(Encoder(primary->current(), Floors(0)));
      FAIL() << "a damaged page was shipped";
    } catch (const LocalDamage& damage) {
      primary->damage().suspect(damage.key());
    }
    ASSERT_EQ(primary->damage().list().size(), 1U);
    Damage damage = primary->damage().list().front();
    const Body body = drain(Encoder::for_damage(follower->current(), damage, history.small_chunks()).value());
    primary->repairs().graft(damage, [&](Draft& draft) { return rebuild(draft, body); });
    primary->sync();
    primary->checkpoint();
    primary.expect_equal(*follower->current());

    damage.hash[0] ^= 1;
    EXPECT_FALSE(Encoder::for_damage(follower->current(), damage));
  }
}

TEST(Repair, DamageInTheBaseIsToldFromABadBody) {
  History history(3);
  const SnapshotPtr base = load(history);
  TestStore follower;
  follower.stage_to(drain(Encoder(base, Floors(0))), *base);
  const Subtree parent =
      *HeldTree(follower->current()->pages(), {whole_tree(*follower->current())}).find(1, "k/000100");
  follower.rot(parent.ref);

  Commit change;
  change.put("k/000100", "changed");
  const SnapshotPtr target = history.primary.commit(change);
  try {
    follower.rebuilds(drain(Encoder(target, base)), *target);
    FAIL() << "the damage went unnoticed";
  } catch (const LocalDamage& damage) {
    EXPECT_TRUE(parent.range.contains(damage.key()));
  }
}

TEST(FullDisk, AChunkCanBeRepeated) {
  History history(2);
  Commit commit;
  for (int i = 0; i < 30'000; ++i) commit.put(fmt::format("k/{:06}", i), std::string(100, 'v'));
  const SnapshotPtr target = history.primary.commit(commit);
  const Body body = drain(Encoder(target, Floors(0), {.pages = 50}));
  TestStore follower;
  Rebuilder rebuilder(follower->stager().stage());
  unsigned refusals = 0;
  follower.disk().set_capacity(follower.disk().bytes_in_use());
  while (!rebuilder.done()) {
    try {
      rebuilder.apply(body[rebuilder.chunks()], next_threads());
    } catch (const Error& error) {
      ASSERT_EQ(error.code(), Code::kNoSpace);
      ++refusals;
      follower.disk().set_capacity(follower.disk().bytes_in_use() + 1'000'000);
    }
  }
  EXPECT_GT(refusals, 0U);
  follower.disk().set_capacity(uint64_t{1} << 40);
  follower.finish_staging(rebuilder.root(), *target);
  follower.expect_equal(*target);
}

std::string garbled(std::string bytes, History& history) {
  for (uint64_t edits = 1 + history.below(3); edits > 0 && !bytes.empty(); --edits) {
    const size_t at =
        history.below(history.below(2) == 0 ? bytes.size() : std::min<size_t>(bytes.size(), 80));
    bytes[at] = static_cast<char>(history.below(history.below(2) == 0 ? 16 : 256));
    if (history.below(20) == 0) bytes.resize(at);
  }
  return bytes;
}

TEST(BadBody, IsRefusedAndLeavesNoTrace) {
  unsigned refused = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    History history(seed);
    const SnapshotPtr base = load(history);
    const SnapshotPtr target = history.advance(20);
    TestStore follower;
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
    const Body body =
        drain(seed % 2 == 0 ? Encoder(target, base) : Encoder(target, Floors(base->version()), {.pages = 9}));
    for (int round = 0; round < 200; ++round) {
      Body bad = body;
      std::string& chunk = bad[history.below(bad.size())];
      try {
        chunk = round % 4 == 0 ? unpack(garbled(pack(chunk), history)) : garbled(chunk, history);
        if (describe_chunk(bad.back()).last && !follower.rebuilds(bad, *target)) ++refused;
      } catch (const LocalDamage&) {
        FAIL() << "a bad body was blamed on the base";
      } catch (const Error&) {
        ++refused;
      }
    }
    follower.expect_equal(*base);
    EXPECT_TRUE(follower.rebuilds(body, *target));
  }
  EXPECT_GT(refused, 3000U);
}

TEST(BadBody, EveryChunksHeaderIsHeldToItsLimits) {
  for (const bool last : {false, true}) {
    const auto refusal = [&](uint64_t pages, Version target) {
      const std::string raw = InstructionWriter().take({{pages, last}, 0, target});
      return code_thrown_by([&] { describe_chunk(raw); });
    };
    EXPECT_EQ(refusal(kMaxChunkPages, kVersionLimit - 1), std::nullopt);
    EXPECT_EQ(refusal(kMaxChunkPages + 1, 1), Code::kCorrupt);
    EXPECT_EQ(refusal(1, kVersionLimit), Code::kCorrupt);
  }
}

TEST(BadBody, APatchCannotEndPastTheLimitOfAValue) {
  const std::string old_value(kMaxValueBytes, 'v');
  std::string patch;
  put_sized(patch, "");
  put_varint(patch, old_value.size());
  put_varint(patch, 0);
  put_sized(patch, "more");
  EXPECT_EQ(code_thrown_by([&] { patched_value(old_value, patch); }), Code::kCorrupt);
}

TEST(BadBody, AFloorMustBeAVersion) {
  std::string bytes;
  Floors(kVersionLimit).encode(bytes);
  ByteReader reader(bytes);
  EXPECT_EQ(code_thrown_by([&] { Floors::decode(reader); }), Code::kCorrupt);
}

TEST(BadBody, AChunkOutOfOrderOrFromAnotherHistoryChangesNothing) {
  History history(1);
  History other(2);
  const SnapshotPtr target = load(history);
  const Body body = drain(Encoder(target, Floors(0), {.pages = 5}));
  const Body foreign = drain(Encoder(load(other), Floors(0), {.pages = 5}));
  TestStore follower;
  Rebuilder rebuilder(follower->stager().stage());
  rebuilder.apply(body[0]);
  for (const std::string& wrong : {body[0], body[2], foreign[1]}) EXPECT_THROW(rebuilder.apply(wrong), Error);
  while (!rebuilder.done()) rebuilder.apply(body[rebuilder.chunks()]);
  follower.finish_staging(rebuilder.root(), *target);
  follower.expect_equal(*target);
}

}  // namespace
}  // namespace tidemark
