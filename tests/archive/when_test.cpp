#include <gtest/gtest.h>

#include "archive/choice.h"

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
                  {{.point = {1, 10 * id}, .commit_time_ms = 1000 * id},
                   std::make_shared<const Lineage>(Lineage().with({1, 0, 1}))}};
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

TEST(When, ANumberThatMayBeADateNeedsItsV) {
  Points points = three_points();
  for (const std::string date :
       {"20270108", "202701081430", "20261231235959", "1799418000", "1799418000123"}) {
    EXPECT_THROW(point_at(points, When::parse(date, kNow)), Error) << date;
    EXPECT_THROW(point_covering(points, When::parse(date, kNow)), Error) << date;
    EXPECT_EQ(point_at(points, When::parse("v" + date, kNow)).id, 3);
  }
  for (const char* version : {"20271308", "19990108", "999999999999999999"})
    EXPECT_EQ(point_at(points, When::parse(version, kNow)).id, 3) << version;
  points[3].version = 20270108;
  EXPECT_EQ(point_at(points, When::parse("20270108", kNow)).id, 3);
}

TEST(When, ATimeNearAClockThatWentBackIsRefused) {
  Points points = three_points();
  points[3].position.header.commit_time_ms = 1500;
  EXPECT_EQ(point_at(points, {false, 1499}).id, 1);
  for (const uint64_t time : {1500, 2000, 2400}) {
    EXPECT_THROW(point_at(points, {false, time}), Error);
    EXPECT_THROW(point_covering(points, {false, time}), Error);
  }
  EXPECT_EQ(point_at(points, {false, 9000}).id, 3);
}

TEST(When, ItKeepsToTheHistoryOfTheVersion) {
  Points points = three_points();
  points[3].position.lineage = std::make_shared<const Lineage>(points[1].position.lineage->with({2, 10, 25}));
  points[3].position.header.point.epoch = 2;
  EXPECT_EQ(point_at(points, {true, 27}).id, 1);
  EXPECT_EQ(point_at(points, {true, 22}).id, 2);
  EXPECT_THROW(point_at(points, {false, 2500}), Error);
}

}  // namespace
}  // namespace tidemark::archive
