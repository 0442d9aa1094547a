#include "archive/plan.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tidemark::archive {
namespace {

using namespace std::chrono_literals;

constexpr PointId kHour = 3'600'000;
constexpr PointId kDay = 24 * kHour;

// A database whose deltas grow as a power of the points that they span.
struct Shape {
  const char* name;
  double base_pages;
  double base_bytes;
  double step_pages;
  double step_bytes;
  double page_power;
  double byte_power;
};

// Freight as measured at 2 GB, and extrapolated to 20 and 200.
constexpr Shape kSmall{"Small", 483e3, 160e6, 41e3, 1.73e6, 0.3, 0.77};
constexpr Shape kMiddling{"Middling", 4.83e6, 1.6e9, 85e3, 2.3e6, 0.45, 0.81};
constexpr Shape kLarge{"Large", 48.3e6, 16e9, 130e3, 2.7e6, 0.57, 0.85};
constexpr double kLogBytesPerPoint = 6.9e6;

constexpr Shape kQuiet{"Quiet", 60e6, 16e9, 40, 1000, 1, 1};
constexpr Shape kRandom{"Random", 600e3, 2e9, 130e3, 20e6, 0.9, 1};

class Model {
 public:
  explicit Model(const Shape& shape) : shape_(shape) {}

  ArchivePoint& add(PointId after) {
    const PointId parent = choose_parent(points, head);
    ArchivePoint point{{head + after, ++version_, parent == 0}, {}, {{}, lineage_}};
    point.position.header.most_pages = tree_pages;
    point.pages = tree_pages;
    point.bytes = shape_.base_bytes * tree_pages / shape_.base_pages;
    if (head != 0) point.previous = static_cast<FileName&>(points.at(head));
    if (parent != 0) {
      point.parent = static_cast<FileName&>(points.at(parent));
      const double span = version_ - point.parent.version;
      point.pages = std::min<double>(point.pages, shape_.step_pages * std::pow(span, shape_.page_power));
      point.bytes = std::min<double>(point.bytes, shape_.step_bytes * std::pow(span, shape_.byte_power));
    }
    if (head != 0) written += point.bytes;
    head = point.id;
    return points[head] = point;
  }

  void drop(std::chrono::milliseconds keep) {
    for (const PointId id : choose_drops(points, head, keep)) points.erase(id);
    for (const auto& [id, point] : points)
      ASSERT_TRUE(point.parent.id == 0 || points.contains(point.parent.id));
  }

 private:
  Shape shape_;
  LineagePtr lineage_ = std::make_shared<const Lineage>();
  Version version_ = 0;

 public:
  Points points;
  PointId head = 0;
  double written = 0;
  double tree_pages = shape_.base_pages;
};

using ADay = testing::TestWithParam<Shape>;

TEST_P(ADay, TakesLittleRoomAndRestoresQuickly) {
  const Shape& shape = GetParam();
  constexpr int kPoints = 8640;
  Model model(shape);
  double most_pages = 0;
  size_t most_files = 0;
  for (int i = 0; i < kPoints; ++i) {
    const Chain chain = chain_of(model.points, model.add(10'000).id);
    double pages = 0;
    for (const ArchivePoint* file : chain) pages += file->pages;
    most_pages = std::max(most_pages, pages);
    most_files = std::max(most_files, chain.size());
  }
  EXPECT_LT(most_pages / shape.base_pages, 2);
  EXPECT_LT(most_files, 400);
  EXPECT_LT(model.written / kPoints, kLogBytesPerPoint);
}

INSTANTIATE_TEST_SUITE_P(Plan, ADay, testing::Values(kSmall, kMiddling, kLarge),
                         [](const auto& info) { return info.param.name; });

TEST(Plan, RoomStaysBoundedWhenEachDeltaChangesManyPages) {
  Model model(kRandom);
  for (int i = 0; i < 2000; ++i) ASSERT_LT(chain_of(model.points, model.add(10'000).id).size(), 30);
  EXPECT_LT(model.written / 2000 / kRandom.step_bytes, 6);
}

TEST(Plan, AQuietDatabaseKeepsItsBaseAndABoundedChain) {
  Model model(kQuiet);
  const PointId base = model.add(10'000).id;
  for (int i = 0; i < 8640; ++i) {
    const Chain chain = chain_of(model.points, model.add(10'000).id);
    ASSERT_EQ(chain.front()->id, base);
    ASSERT_LT(chain.size(), 400);
  }
}

TEST(Plan, APurgeBringsANewBase) {
  Model model(kSmall);
  for (int i = 0; i < 3; ++i) model.add(10'000);
  model.tree_pages /= 100;
  model.add(10'000);
  EXPECT_TRUE(model.add(10'000).is_base);
}

TEST(Plan, NothingIsBuiltOnADamagedFile) {
  Model model(kLarge);
  for (int i = 0; i < 5; ++i) model.add(1);
  model.points.at(3).problem = "damaged";
  EXPECT_EQ(model.add(1).parent.id, 2);
  model.points.at(1).problem = "missing";
  EXPECT_TRUE(model.add(1).is_base);
}

TEST(Plan, KeepsEveryPointForADayAndThenOneInEachHour) {
  constexpr PointId kEvery = 120'000;
  Model model(kSmall);
  while (model.head < 5 * kDay) {
    model.add(kEvery);
    if (model.head % (5 * kEvery) == 0) model.drop(72h);
  }
  const auto count = [&](PointId from, PointId to) {
    return std::distance(model.points.lower_bound(from), model.points.lower_bound(to));
  };
  EXPECT_EQ(count(4 * kDay, 5 * kDay), kDay / kEvery);
  for (PointId hour = 2 * kDay; hour < 4 * kDay; hour += kHour) EXPECT_GE(count(hour, hour + kHour), 1);
  EXPECT_LT(count(2 * kDay, 4 * kDay), 48 * 2);
  EXPECT_GE(count(0, 2 * kDay + 1), 1);
  EXPECT_LT(count(0, 2 * kDay), 6);
}

TEST(Plan, TheLastPointBeforeALongOutageStays) {
  Model model(kSmall);
  for (int i = 0; i < 300; ++i) model.add(10'000);
  const PointId last = model.head;
  ArchivePoint& next = model.add(100 * kDay);
  next.is_base = true;
  next.parent = {};
  model.drop(24h);
  ASSERT_TRUE(model.points.contains(last));
  EXPECT_EQ(model.points.size(), chain_of(model.points, last).size() + 1);
}

TEST(Plan, TheEndOfAnAbandonedHistoryIsNotThinnedOut) {
  Model model(kSmall);
  for (int i = 0; i < 7; ++i) model.add(60'000);
  const PointId last = model.head;
  ArchivePoint& next = model.add(60'000);
  next.leaves_history = true;
  next.parent = model.points.at(last).parent;
  while (model.head < 2 * kDay) model.add(60'000);
  model.drop(72h);
  EXPECT_TRUE(model.points.contains(last));
  model.drop(24h);
  EXPECT_FALSE(model.points.contains(last));
}

TEST(Plan, WhatAnUnreadableFileMayNeedStays) {
  Model model(kLarge);
  for (int i = 0; i < 6; ++i) model.add(10'000);
  ArchivePoint& lost = model.points.at(40'000);
  lost = {{lost.id, lost.version}, {}, {}, 0, false, "cannot be read"};
  ArchivePoint& next = model.add(10'000);
  next.is_base = true;
  next.parent = {};
  model.drop(10s);
  EXPECT_EQ(model.points.size(), 7);
}

}  // namespace
}  // namespace tidemark::archive
