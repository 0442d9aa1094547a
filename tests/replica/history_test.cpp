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
    code_thrown_by([&] { authentic = Position::decode(reader).authentic(key.public_key()); });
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
  const uint64_t first = next_restore_id(0, world);
  world.clock.jump(-std::chrono::years(10));
  EXPECT_GT(next_restore_id(first, world), first);
}

}  // namespace
}  // namespace tidemark
