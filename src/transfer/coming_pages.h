// The pages of a tree, for a walk that has learned which it will load. Each of those costs several misses of
// the processor's cache that wait for each other, so it asks for the memory of the next few together.
#pragma once

#include <array>
#include <vector>

#include "store/page_source.h"

namespace tidemark {

class ComingPages final : public PageSource {
 public:
  explicit ComingPages(const PageSource& pages) : pages_(pages) {}

  // The next walk loads about these, in order, at level 0 or 1.
  void will_load(unsigned level, std::vector<Ref> refs);

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override { pages_.prefetch(ref); }
  void prefetch_all(std::span<const Ref> refs) const override { pages_.prefetch_all(refs); }
  [[nodiscard]] Geometry geometry() const override { return pages_.geometry(); }

 private:
  struct List {
    std::vector<Ref> refs;
    size_t loaded = 0;
    size_t expected = 0;
  };

  const PageSource& pages_;
  mutable std::array<List, 2> lists_;
};

}  // namespace tidemark
