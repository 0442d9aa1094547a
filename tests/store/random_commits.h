// Random commits, each also applied to a model.
#pragma once

#include "store/model.h"
#include "support/seeded_random.h"

namespace tidemark {

// Keys that share prefixes of many lengths, and values on both sides of the size for pages of their own.
class RandomCommits {
 public:
  RandomCommits(uint64_t seed, Geometry geometry)
      : random_(seed),
        geometry_(geometry),
        keys_(random_.skewed(20, 20'000)),
        padding_(random_.skewed(0, geometry.max_key() - 8)) {}

  std::string key() { return key(random_.chance(0.3) ? ++ascending_ % keys_ : random_.below(keys_)); }

  Commit next(Model& model) {
    Commit commit;
    if (random_.chance(0.01)) erase_share_ = random_.chance(0.3) ? 0.9 : 0.2;
    for (uint64_t left = random_.skewed(1, 30); left > 0; --left) {
      if (random_.chance(0.003)) {
        const uint64_t first = random_.below(keys_);
        const KeyRange range{random_.chance(0.05) ? "" : key(first),
                             random_.chance(0.05) ? "" : key(first + random_.skewed(0, keys_))};
        commit.erase_range(range.low, range.high);
        std::erase_if(model, [&](const auto& entry) { return range.contains(entry.first); });
      } else if (random_.chance(erase_share_)) {
        const auto near = model.lower_bound(key());
        const std::string victim = near == model.end() ? key() : near->first;
        commit.erase(victim);
        model.erase(victim);
      } else {
        const std::string chosen = key();
        const size_t limit = random_.chance(0.02) ? 30 * geometry_.page_size : geometry_.page_size / 6;
        commit.put(chosen, model[chosen] = random_.bytes(random_.skewed(0, limit)));
      }
    }
    return commit;
  }

 private:
  [[nodiscard]] std::string key(uint64_t number) const {
    return fmt::format("{:03}{}{:02}", number / 100,
                       std::string(number / 100 % 3 == 0 ? padding_ : 0, '\xfe'), number % 100);
  }

  SeededRandom random_;
  Geometry geometry_;
  uint64_t keys_;
  size_t padding_;
  uint64_t ascending_ = 0;
  double erase_share_ = 0.2;
};

}  // namespace tidemark
