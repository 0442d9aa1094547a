// Chooses the entries that a full map gives up, without a pass over the map for each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

namespace tidemark {

template <class Rank>
class Evictions {
 public:
  // The key that had the lowest rank at the last pass, of those whose rank is still the same. The caller
  // erases it. The map is not empty.
  template <class Map, class RankOf>
  uint64_t next(const Map& map, const RankOf& rank_of) {
    while (true) {
      if (lowest_.empty()) find_lowest(map, rank_of);
      const auto [rank, key] = lowest_.back();
      lowest_.pop_back();
      if (const auto found = map.find(key); found != map.end() && std::invoke(rank_of, found->second) == rank)
        return key;
    }
  }

 private:
  template <class Map, class RankOf>
  void find_lowest(const Map& map, const RankOf& rank_of) {
    std::vector<std::pair<Rank, uint64_t>> all;
    all.reserve(map.size());
    for (const auto& [key, value] : map) all.emplace_back(std::invoke(rank_of, value), key);
    const auto end = all.begin() + static_cast<ptrdiff_t>((all.size() + 7) / 8);
    std::ranges::partial_sort(all, end);
    lowest_.assign(std::make_reverse_iterator(end), all.rend());
  }

  std::vector<std::pair<Rank, uint64_t>> lowest_;  // the lowest last
};

}  // namespace tidemark
