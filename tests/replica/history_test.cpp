#include <gtest/gtest.h>

#include "history/position.h"
#include "history/voucher.h"
#include "history/witness.h"
#include "support/code_thrown_by.h"
#include "support/sim_environment.h"

namespace tidemark {
namespace {

Position at(const Lineage& lineage, Version version) {
  return {{.point = lineage.point_at(version)}, std::make_shared<const Lineage>(lineage.up_to(version))};
}

const Lineage kFirst = Lineage().with({1, 0, 1});
const Lineage kRestarted = kFirst.with({2, 100, 101});
const Lineage kRolledBack = kFirst.with({3, 50, 51});
const Lineage kRestored = kFirst.with({4, 50, 5000});

TEST(Lineage, RelatesEveryKindOfBase) {
  EXPECT_EQ(relate(at(kFirst, 100), at(kRestarted, 100)), Relation::kSame);
  EXPECT_EQ(relate(at(kFirst, 100), at(kRestarted, 200)), Relation::kAncestor);
  EXPECT_EQ(relate(at(kRestarted, 200), at(kFirst, 70)), Relation::kAhead);
  EXPECT_EQ(relate(at(kFirst, 101), at(kRestarted, 200)), Relation::kForked);
  EXPECT_EQ(relate(at(kFirst, 70), at(kRolledBack, 70)), Relation::kForked);
  EXPECT_EQ(relate(at(kFirst, 50), at(kRestored, 5000)), Relation::kAncestor);
  EXPECT_EQ(relate(at(kFirst, 51), at(kRestored, 5000)), Relation::kAbandoned);
  EXPECT_EQ(relate(at(kRestored, 5000), at(kRestarted, 200)), Relation::kSuperseding);
  EXPECT_EQ(relate(at(kFirst, 5000), at(kRestored, 6000)), Relation::kForked);
  Position foreign = at(kFirst, 7);
  foreign.header.database[0] = 1;
  EXPECT_EQ(relate(foreign, at(kFirst, 7)), Relation::kOtherDatabase);
}

TEST(Lineage, AReplacedPrimaryStaysAbandonedHoweverFarItSkips) {
  constexpr Version kJump = 1'800'000'000'000'000;
  constexpr Version kHour = 3'600'000'000;
  const Lineage promoted = kFirst.with({5, 50, kJump});
  const Lineage heir = promoted.with({6, kJump + 10, kJump + kHour});
  const Lineage rival = kFirst.with({6, 40, kJump + kHour});
  for (const Version count : {2 * kHour, 24 * kHour, 24 * 100 * kHour, 24 * 10'000 * kHour}) {
    const Version spent = kJump + count;
    const Lineage skipped = promoted.with_run(11, kJump + 10, spent);
    const Lineage again = skipped.with_run(12, spent + 5, 0).with_run(13, spent + 9, spent + count);
    for (const Position& old : {at(skipped, spent + 1), at(again, spent + 7), at(again, spent + count + 9)}) {
      for (const Lineage& successor : {heir, rival}) {
        EXPECT_TRUE(successor.abandons(old.point()));
        EXPECT_FALSE(old.explains(successor.point_at(kJump + kHour)));
        EXPECT_EQ(relate(old, at(successor, kJump + kHour)), Relation::kForked);
        const Lineage past = successor.with_run(14, kJump + kHour, old.version());
        EXPECT_EQ(relate(old, at(past, old.version() + 1)), Relation::kAbandoned);
        EXPECT_EQ(relate(at(past, old.version() + 1), old), Relation::kSuperseding);
      }
    }
  }
}

TEST(Lineage, NoSkipMakesAHistoryAbandonItsOwnLostVersions) {
  const Lineage promoted = kFirst.with({5, 50, 5000});
  for (Version count = 1; count < kVersionLimit / 2; count += count / 7 + 1) {
    const Point lost = promoted.with_run(count, 5000, 5000 + count).point_at(5001 + count);
    ASSERT_FALSE(promoted.abandons(lost)) << count;
    ASSERT_NE(Lineage::plain_id(lost.epoch), lost.epoch);
  }
}

TEST(Lineage, OfTwoCloseJumpsOnlyTheEarlierIsAbandonedAfterAnySkip) {
  constexpr Version kSpent = kVersionLimit / 2;
  for (Version jump = 1'800'000'000'000'000; jump < 1'800'000'001'000'000; jump += 9973) {
    const Lineage earlier = kFirst.with({5, 50, jump});
    const Lineage later = kFirst.with({6, 50, jump + 300'000});
    const auto skipped = [&](const Lineage& lineage) {
      return lineage.with_run(jump, lineage.latest_jump(), kSpent).point_at(kSpent + 1);
    };
    ASSERT_TRUE(later.abandons(skipped(earlier)));
    ASSERT_FALSE(earlier.abandons(skipped(earlier)));
    ASSERT_FALSE(earlier.abandons(skipped(later)));
  }
}

TEST(Lineage, WhatAnEarlierReleasesJumpAbandonedStaysSoAfterALaterJump) {
  constexpr Version kJump = 1'800'000'000'000'000;
  constexpr Version kHour = 3'600'000'000;
  const auto commit_after = [](Version jump) {
    return kFirst.with({5, 50, jump}).with_run(11, jump, jump + 10).point_at(jump + 11);
  };
  const Lineage restored = kFirst.with({6, 50, kJump + kHour});
  KnownJumps known;
  known.add(restored);
  const Lineage promoted = restored.with_jump(7, kJump + kHour, kJump + 3 * kHour, known);
  EXPECT_TRUE(promoted.abandons(commit_after(kJump)));
  EXPECT_FALSE(promoted.abandons(commit_after(kJump + 2 * kHour)));
}

TEST(Lineage, ForgetsEpochsThatMadeNoVersion) {
  EXPECT_EQ(kRestarted.with({9, 100, 101}).epochs().size(), 2);
  EXPECT_EQ(kRestarted.up_to(100).hash(), kFirst.hash());
}

TEST(Lineage, RefusesEpochsOutOfOrder) {
  std::string encoded;
  kRestarted.encode(encoded);
  encoded[encoded.size() - 2] = 0;
  ByteReader reader(encoded);
  EXPECT_EQ(code_thrown_by([&] { Lineage::decode(reader); }), Code::kCorrupt);
}

TEST(Position, IsNotAuthenticWithAnyByteChanged) {
  SeededRandom random(1);
  const PrimaryKey key = PrimaryKey::generate(random);
  Position position = at(kRestored, 6000);
  position.header.database = database_id_of(key.public_key());
  position.header.lineage_hash = position.lineage->hash();
  position.header.sign(key);
  const auto accepted = [&](Bytes encoded) {
    bool authentic = false;
    ByteReader reader(encoded);
    code_thrown_by([&] { authentic = Position::decode(reader).authentic(KeyRing(key.public_key())); });
    return authentic;
  };
  std::string encoded;
  position.encode(encoded);
  EXPECT_TRUE(accepted(encoded));
  for (char& byte : encoded) {
    byte ^= 1;
    EXPECT_FALSE(accepted(encoded)) << &byte - encoded.data();
    byte ^= 1;
  }
}

TEST(RestoreId, GrowsWhateverTheClockSays) {
  SimEnvironment world;
  const uint64_t first = next_restore_id(0, Draw::from(world));
  world.clock.jump(-std::chrono::years(10));
  EXPECT_GT(next_restore_id(first, Draw::from(world)), first);
}

}  // namespace
}  // namespace tidemark
