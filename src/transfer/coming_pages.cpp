#include "transfer/coming_pages.h"

namespace tidemark {
namespace {

// Their records stay in a core's own cache until they are used.
constexpr size_t kExpectedAtOnce = 16;
// A walk may do without a page that it was thought to need.
constexpr size_t kMostPassedOver = 4;

}  // namespace

void ComingPages::will_load(unsigned level, std::vector<Ref> refs) {
  lists_.at(level).refs = std::move(refs);
  for (List& list : lists_) list.loaded = list.expected = 0;
}

PageHandle ComingPages::load(const Ref& ref, Access access) const {
  auto& [refs, loaded, expected] = lists_.at(ref.childless() ? 0 : 1);
  const auto next = std::span(refs).subspan(loaded, std::min(kMostPassedOver, refs.size() - loaded));
  if (const auto found = std::ranges::find(next, ref.where, &Ref::where); found != next.end()) {
    loaded += found - next.begin() + 1;
    if (loaded + 1 >= expected && expected < refs.size()) {
      const size_t count = std::min(kExpectedAtOnce, refs.size() - expected);
      pages_.expect(std::span(refs).subspan(std::exchange(expected, expected + count), count));
    }
  }
  return pages_.load(ref, access);
}

}  // namespace tidemark
