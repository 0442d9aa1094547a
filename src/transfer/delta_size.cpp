#include "transfer/delta_size.h"

#include <algorithm>
#include <vector>

namespace tidemark {
namespace {

constexpr size_t kSamples = 256;

// Spreads the samples evenly over the changed children, and scales up what they find.
std::optional<double> estimate(const PageSource& pages, const Ref& ref, Version floor, size_t samples) {
  PageHandle page;
  try {
    page = pages.load(ref, Access::kCachedOnly);
  } catch (const NotCached&) {
    return std::nullopt;
  }
  if (page->is_leaf()) return 1;
  std::vector<size_t> changed;
  for (size_t index = 0; index < page->count(); ++index) {
    if (page->ref(index).birth > floor) changed.push_back(index);
  }
  const auto count = static_cast<double>(changed.size());
  if (page->level() == 1 || changed.empty()) return 1 + count;

  const size_t taken = std::min(samples, changed.size());
  double sum = 0;
  double found = 0;
  for (size_t i = 0; i < taken; ++i) {
    const Ref child = page->ref(changed[(2 * i + 1) * changed.size() / (2 * taken)]);
    if (const auto below = estimate(pages, child, floor, (samples + taken - 1) / taken)) {
      sum += *below;
      ++found;
    }
  }
  return found == 0 ? std::nullopt : std::optional(1 + count * sum / found);
}

}  // namespace

std::optional<uint64_t> estimate_delta_pages(const Snapshot& target, Version floor) {
  if (target.root().birth <= floor) return 0;
  return estimate(target.pages(), target.root(), floor, kSamples).transform([](double pages) {
    return static_cast<uint64_t>(pages);
  });
}

}  // namespace tidemark
