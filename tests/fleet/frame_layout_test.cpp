#include <gtest/gtest.h>

#include "fleet/frames.h"

namespace tidemark {
namespace {

TEST(FrameLayout, AFrameOf050IsReadWhicheverLayoutItNames) {
  for (const char first : {'\x48', '\x88', '\xc8'})
    EXPECT_EQ(std::get<Ping>(decode_frame(std::string{first, '\x05'})).stamp, 5);
  EXPECT_EQ(*encode_frame(Ping{5}), "\x48\x05");
}

TEST(FrameLayout, AKindThatIsNotInUseIsRefused) {
  for (const char kind : {9, 33, 34, 35, 61}) EXPECT_THROW(decode_frame(std::string(1, kind)), Error);
}

TEST(FrameLayout, ALongGreetingIsCompressed) {
  Ask ask{.want = Want{.floors = Floors(7)}};
  for (int i = 0; i < 1000; ++i)
    ask.want->floors.set({fmt::format("shipment/NLRTM/{:06}/a", i), fmt::format("shipment/NLRTM/{:06}/b", i)},
                         0);
  const Message sent = encode_frame(ask);
  EXPECT_LT(sent->size(), uncompressed(sent)->size() / 5);
  EXPECT_TRUE(std::get<Ask>(decode_frame(*sent)).want.value().floors == ask.want->floors);
  EXPECT_THROW(decode_frame(sent->substr(0, sent->size() - 1)), Error);
}

}  // namespace
}  // namespace tidemark
