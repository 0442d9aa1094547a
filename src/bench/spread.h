#pragma once

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <string>

namespace tidemark::bench {

// One figure for each of many nodes.
class Spread {
 public:
  void add(double value, std::string name) { values_.emplace(value, std::move(name)); }
  [[nodiscard]] double quantile(double fraction) const {
    if (values_.empty()) return 0;
    return std::next(values_.begin(), std::lround(fraction * static_cast<double>(values_.size() - 1)))->first;
  }
  [[nodiscard]] double mean() const {
    double sum = 0;
    for (const auto& [value, name] : values_) sum += value;
    return sum / static_cast<double>(values_.size());
  }
  [[nodiscard]] std::string summary(int decimals) const {
    if (values_.empty()) return "none";
    return fmt::format("least {1:.{0}f}, median {2:.{0}f}, p90 {3:.{0}f}, most {4:.{0}f} on {5}", decimals,
                       quantile(0), quantile(0.5), quantile(0.9), quantile(1), values_.rbegin()->second);
  }

 private:
  std::multimap<double, std::string> values_;
};

}  // namespace tidemark::bench
