#include "fleet/frame_layout.h"

#include <gtest/gtest.h>

#include "fleet/frames.h"

namespace tidemark {
namespace {

TEST(FrameLayout, AReportLosesOnlyItsAddedFieldsOnTheWayToAnOlderRelease) {
  const FollowerReport ship{.row = {.name = "ship", .release = "0.4.0", .month_bytes = 7}, .run = 9};
  const Message sent = encode_frame(Report{{ship, ship}});
  EXPECT_EQ(std::get<Report>(decode_frame(*sent)).followers.at(1).row.month_bytes, 7);

  const Message older = frame_for(PeerRelease::k0_3, sent);
  EXPECT_EQ(static_cast<uint8_t>(older->front()), 192 + 7);
  const FollowerReport seen = std::get<Report>(decode_frame(*older)).followers.at(1);
  EXPECT_EQ(seen.row.name, "ship");
  EXPECT_EQ(seen.run, 9);
  EXPECT_EQ(seen.row.release, "");
  EXPECT_FALSE(seen.row.month_bytes);
}

TEST(FrameLayout, ANodeOf040KeepsTheFieldsThatItKnows) {
  const Message sent = encode_frame(Report{{{.row = {.month_bytes = 7, .budget_spent = true}}}});
  EXPECT_TRUE(std::get<Report>(decode_frame(*sent)).followers.at(0).row.budget_spent);

  const Message older = frame_for(PeerRelease::k0_4, sent);
  EXPECT_EQ(static_cast<uint8_t>(older->front()), 128 + 7);
  EXPECT_EQ(older->size(), sent->size() - 2);  // that flag, and the slice's id
  EXPECT_EQ(std::get<Report>(decode_frame(*older)).followers.at(0).row.month_bytes, 7);
  EXPECT_EQ(frame_for(PeerRelease::k0_4, encode_frame(Part{})), nullptr);
}

TEST(FrameLayout, ALongGreetingIsCompressedOnlyForThisRelease) {
  Ask ask{.want = Want{.floors = Floors(7)}};
  for (int i = 0; i < 1000; ++i)
    ask.want->floors.set({fmt::format("shipment/NLRTM/{:06}/a", i), fmt::format("shipment/NLRTM/{:06}/b", i)},
                         0);
  const Message sent = encode_frame(ask);
  const Message older = frame_for(PeerRelease::k0_4, sent);
  EXPECT_EQ(static_cast<uint8_t>(older->front()), 128 + 4);
  EXPECT_LT(sent->size(), older->size() / 5);
  for (const Message& message : {sent, older})
    EXPECT_TRUE(std::get<Ask>(decode_frame(*message)).want.value().floors == ask.want->floors);
  EXPECT_THROW(decode_frame(sent->substr(0, sent->size() - 1)), Error);
}

TEST(FrameLayout, AFrameWithNothingAddedIsTheSameBufferForEveryRelease) {
  const Message ping = encode_frame(Ping{5});
  EXPECT_EQ(frame_for(PeerRelease::k0_3, ping), ping);
}

}  // namespace
}  // namespace tidemark
