#include "store/disk/place_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tidemark {
namespace {

// Few places in a small table, so that runs are long and wrap around its end.
TEST(PlaceMap, AgreesWithAModelAsItGrowsAndShrinks) {
  std::mt19937_64 random(1);
  PlaceMap<uint64_t> map;
  std::map<Place, uint64_t> model;
  for (uint64_t turn = 0; turn < 200'000; ++turn) {
    const uint64_t places = 8 << (turn / 10'000 % 6);
    const Place place = (random() % places) << 15;
    map.expect(place);
    const auto* found = map.find(place);
    ASSERT_EQ(found != nullptr, model.contains(place));
    if (found == nullptr) {
      map.insert(place, model[place] = turn);
    } else {
      ASSERT_EQ(found->value, model.at(place));
      map.erase(*found);
      model.erase(place);
    }
    if (turn % 1000 == 0) map.fit(map.size());
    ASSERT_EQ(map.size(), model.size());
  }
  std::map<Place, uint64_t> held;
  for (const auto& [place, value] : map.take()) {
    if (place != map.kUnused) held.emplace(place, value);
  }
  EXPECT_EQ(held, model);
  EXPECT_EQ(map.find(model.begin()->first), nullptr);
}

}  // namespace
}  // namespace tidemark
