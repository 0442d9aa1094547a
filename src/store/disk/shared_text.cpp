#include "store/disk/shared_text.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <vector>

namespace tidemark {
namespace {

// The compressor looks for no shorter match.
constexpr size_t kShortestRun = 6;
// These two bound the time that repetitive data takes.
constexpr size_t kLongestRun = 512;
constexpr size_t kMostPlacesInASample = 16;

struct TextPlace {
  size_t sample;
  Bytes rest;
};

}  // namespace

std::string shared_text(Bytes text, std::span<const Bytes> samples, size_t least) {
  boost::unordered_flat_map<Bytes, std::vector<TextPlace>> places;  // by how they begin
  for (size_t at = 0; at + kShortestRun <= text.size(); ++at)
    places.try_emplace(text.substr(at, kShortestRun));
  for (size_t i = 0; i < samples.size(); ++i) {
    for (Bytes rest = samples[i]; rest.size() >= kShortestRun; rest.remove_prefix(1)) {
      const auto found = places.find(rest.substr(0, kShortestRun));
      if (found == places.end()) continue;
      std::vector<TextPlace>& known = found->second;
      if (known.size() < kMostPlacesInASample || known[known.size() - kMostPlacesInASample].sample != i)
        known.emplace_back(i, rest);
    }
  }

  const auto shared_length = [&](Bytes run) -> size_t {
    const std::vector<TextPlace>& known = places.at(run.substr(0, kShortestRun));
    if (known.size() < least || samples.size() < least) return 0;
    std::vector<size_t> longest(samples.size());
    for (const auto& [sample, rest] : known)
      longest[sample] = std::max<size_t>(longest[sample], std::ranges::mismatch(run, rest).in1 - run.begin());
    const auto nth = longest.begin() + static_cast<ptrdiff_t>(least - 1);
    std::ranges::nth_element(longest, nth, std::greater());
    return *nth;
  };
  std::set<Bytes> runs;
  while (text.size() >= kShortestRun) {
    const size_t length = shared_length(text.substr(0, kLongestRun));
    if (length > 0) runs.insert(text.substr(0, length));
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  std::string joined;
  for (const Bytes run : runs) joined += run;
  return joined;
}

}  // namespace tidemark
