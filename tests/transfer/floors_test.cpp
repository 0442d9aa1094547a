#include "transfer/floors.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(Floors, LaterRangesOverrideEarlierOnes) {
  Floors floors(10);
  floors.set({"", "m"}, 20);
  floors.set({"f", "p"}, 0);
  EXPECT_EQ(floors.at("e"), 20U);
  EXPECT_EQ(floors.at("f"), 0U);
  EXPECT_EQ(floors.at("p"), 10U);
  EXPECT_EQ(floors.lowest("a", "f"), 20U);
  EXPECT_EQ(floors.lowest("a", "g"), 0U);
  EXPECT_EQ(floors.lowest("p", ""), 10U);
  floors.set({"", "p"}, 10);
  EXPECT_EQ(floors, Floors(10));
}

TEST(Floors, SurviveEncodingAndRefuseDisorder) {
  Floors floors(7);
  floors.set({"b", "c"}, 0);
  std::string bytes;
  floors.encode(bytes);
  ByteReader reader(bytes);
  EXPECT_EQ(Floors::decode(reader), floors);

  bytes[bytes.find('c')] = 'a';
  ByteReader disordered(bytes);
  EXPECT_THROW(Floors::decode(disordered), Error);
}

}  // namespace
}  // namespace tidemark
