#include "history/key_ring.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "history/root_key.h"
#include "net/network_rig.h"

namespace tidemark {
namespace {

class KeyRingTest : public testing::Test {
 protected:
  PrimaryKey after(const PrimaryKey& key, const RootKey& by, const std::vector<std::string>& names = {}) {
    std::vector<CarriedHash> carried;
    carried.reserve(names.size());
    for (const std::string& name : names) carried.push_back(carried_hash(kRevocationPurpose, name));
    return by.rotate(key.database_key(), key.list(), carried, world);
  }
  static KeyRing ring_of(const PrimaryKey& key) { return KeyRing(key.database_key(), key.list()); }
  static bool takes(const KeyRing& ring, const PrimaryKey& key) {
    return ring.verify("header", "abc", key.sign("header", "abc"));
  }

  SimEnvironment world;
  PrimaryKey first = PrimaryKey::generate(world.random);
  RootKey root{first};
  PrimaryKey second = after(first, root);
};

TEST_F(KeyRingTest, EveryCopyRefusesARetiredKeyFromTheSameMoment) {
  KeyRing ring = ring_of(first);
  const KeyRing copy = ring;
  EXPECT_TRUE(takes(copy, first) && !takes(copy, second) && !takes(copy.for_hints(), second));
  const PrimaryKey third = after(second, root);
  ASSERT_TRUE(ring.lacks(third.list()) && ring.adopt(third.list()));
  EXPECT_FALSE(ring.adopt(second.list()));
  EXPECT_TRUE(takes(copy, third));
  for (const PrimaryKey& retired : {first, second}) {
    EXPECT_FALSE(takes(copy, retired) || copy.admits(retired.own_token().identity()));
    EXPECT_TRUE(takes(copy.with_retired(), retired));
  }
  EXPECT_FALSE(takes(copy.with_retired(), PrimaryKey::generate(world.random)));
}

TEST_F(KeyRingTest, TheSecretOfSliceNamesLastsAsLongAsTheRootAndIsInNoList) {
  const Signature secret = secret_of_slice_names(first);
  const PrimaryKey third = PrimaryKey::parse(after(second, root).text());
  for (const PrimaryKey& key : {second, third, root.key_of(third.list())}) {
    EXPECT_EQ(secret_of_slice_names(key), secret);
    EXPECT_FALSE(key.list()->encode().contains(bytes_of(secret).substr(0, 8)));
  }
  EXPECT_NE(secret_of_slice_names(after(third, RootKey::generate(world.random))), secret);
}

TEST_F(KeyRingTest, OnlyTheRootCanRotate) {
  EXPECT_FALSE(ring_of(second).lacks(after(second, RootKey(second)).list()));
  const PrimaryKey renewed = after(second, RootKey::generate(world.random));
  KeyRing ring = ring_of(renewed);
  const PrimaryKey by_former_root = after(after(second, root), root);
  EXPECT_FALSE(ring.lacks(by_former_root.list()) || ring.adopt(by_former_root.list()));

  const std::string list = second.list()->encode();
  for (size_t at = 0; at < list.size(); at += 7) {
    std::string changed = list;
    changed[at] ^= 1;
    EXPECT_THROW(KeyList::decode(changed), Error) << at;
  }
}

TEST_F(KeyRingTest, ARetiredKeysTokenCountsOnlyIfItIsCarried) {
  const Token old = first.issue("old", world.random);
  const Token carried = second.issue("ship", world.random);
  const Token minted = second.issue("ship", world.random);
  const PrimaryKey third = after(second, root, {carried.identity().record});
  const KeyRing ring = ring_of(after(third, root));
  const auto passes = [](const Token& token, const KeyRing& keys) {
    const bool signs = signer_of(token.attest("ticket", "abc"), "ticket", "abc", keys).has_value();
    EXPECT_EQ(keys.admits(token.identity()), signs);
    return signs;
  };
  EXPECT_TRUE(passes(old, ring) && passes(carried, ring));
  EXPECT_FALSE(passes(minted, ring));
  const KeyRing renewed = ring_of(after(third, RootKey::generate(world.random)));
  EXPECT_FALSE(passes(old, renewed) || passes(carried, renewed));
}

TEST_F(KeyRingTest, ARetiredKeyRevokesNothingUntilThePresentOneSignsAgain) {
  Revocations theirs;
  theirs.revoke("carried", second);
  theirs.revoke("late", second);
  const PrimaryKey third = after(second, root, {"carried"});
  Revocations ours;
  ours.merge(theirs.encode(), ring_of(third));
  EXPECT_THAT(ours.names(), testing::ElementsAre("carried"));
  EXPECT_EQ(Revocations::salvage(theirs.encode(), ring_of(third).with_retired()).names(), theirs.names());
  theirs.sign_again(third, ring_of(third));
  ours.merge(theirs.encode(), ring_of(third));
  EXPECT_EQ(ours.names(), theirs.names());
}

TEST_F(KeyRingTest, TheLongestListFitsATokenAndNoLongerOneIsMade) {
  std::vector<CarriedHash> carried;
  while (carried.size() < kMostCarriedHashes) carried.push_back(world.random.next<CarriedHash>());
  const PrimaryKey full = root.rotate(first.public_key(), second.list(), carried, world);
  const std::string token = full.issue("ship", world.random).text();
  EXPECT_LT(token.size(), 1 << 20);
  EXPECT_EQ(Token::parse(token).list()->rank(), full.list()->rank());
  EXPECT_EQ(RootKey::parse(root.text()).key_of(full.list()).text(), PrimaryKey::parse(full.text()).text());
  EXPECT_THROW(after(full, root, {"one more"}), Error);
}

}  // namespace
}  // namespace tidemark
