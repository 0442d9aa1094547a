#include "archive/when.h"

#include <gtest/gtest.h>

namespace tidemark::archive {
namespace {

constexpr uint64_t kNow = 1'799'418'600'000;

TEST(When, ReadsVersionsAndTimes) {
  EXPECT_EQ(time_text(kNow), "2027-01-08T14:30:00.000Z");
  EXPECT_TRUE(When::parse("812", kNow).is_version);
  for (const char* text : {"2027-01-08T13:09:59.5Z", "2027-01-08 14:09:59.500999+01:00",
                           "2027-01-08t09:39:59.50-03:30", "1h20m500ms", "4800.5s"})
    EXPECT_EQ(When::parse(text, kNow).value, kNow - 4'800'500) << text;
  for (const char* text : {"", "-5", "20 m", "1h20", "2027-01-08T14:30:00", "2027-02-30T00:00:00Z",
                           "2027-01-08T24:00:00Z", "99999999999999999999"})
    EXPECT_THROW(When::parse(text, kNow), Error) << text;
}

// Versions 10, 20 and 30, at 1, 2 and 3 s.
Points three_points() {
  Points points;
  for (const PointId id : {1, 2, 3}) {
    points[id] = {{id, 10 * id},
                  {.previous = {id - 1}},
                  {{.commit_time_ms = 1000 * id}, std::make_shared<const Lineage>()}};
  }
  return points;
}

TEST(When, AtRoundsDownAndUntilUp) {
  Points points = three_points();
  EXPECT_EQ(point_at(points, {true, 20}).id, 2);
  EXPECT_EQ(point_at(points, {true, 29}).id, 2);
  EXPECT_EQ(point_at(points, {false, 1999}).id, 1);
  EXPECT_THROW(point_at(points, {false, 999}), Error);
  EXPECT_EQ(point_covering(points, {true, 20})->id, 2);
  EXPECT_EQ(point_covering(points, {true, 21})->id, 3);
  EXPECT_EQ(point_covering(points, {false, 2500})->id, 3);
  EXPECT_EQ(point_covering(points, {false, 3500}), nullptr);
  points[3].previous_seen_ms = 2900;
  EXPECT_EQ(point_covering(points, {false, 2500})->id, 2);
}

TEST(When, DamageDoesNotChangeWhichPointIsMeant) {
  Points points = three_points();
  points[2].position = {};
  EXPECT_EQ(point_at(points, {false, 2500}).id, 2);
  EXPECT_EQ(point_at(points, {false, 3000}).id, 3);
  EXPECT_EQ(point_covering(points, {false, 1500})->id, 2);
}

}  // namespace
}  // namespace tidemark::archive
