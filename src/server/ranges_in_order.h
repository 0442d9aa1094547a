// Items that each have a key range, in the order of where those begin. They lie in runs that know how far
// they reach, so that a search passes over most of them.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "page/cell.h"

namespace tidemark::server {

template <class Item>
class RangesInOrder {
 public:
  using Pointer = std::shared_ptr<Item>;

  [[nodiscard]] bool empty() const { return runs_.empty(); }

  void insert(const Pointer& item) {
    const auto run = runs_.empty() ? runs_.insert(runs_.end(), Run{.hull = item->range}) : run_for(item);
    run->insert(item);
    if (run->items.size() < 2 * kRunItems) return;
    const auto middle = run->items.begin() + kRunItems;
    Run upper = run_of({middle, run->items.end()});
    *run = run_of({run->items.begin(), middle});
    runs_.insert(run + 1, std::move(upper));
  }

  // It must be there.
  void erase(const Pointer& item) {
    const auto run = run_for(item);
    run->items.erase(std::ranges::find(run->items, item));
    if (run->items.empty()) {
      runs_.erase(run);
    } else if (item->range.high == run->hull.high && item->range.high != run->items.back()->range.high) {
      *run = run_of(std::move(run->items));
    } else {
      run->hull.low = run->items.front()->range.low;
    }
  }

  // Those whose range `matters`, which must hold too for any range around one. It is asked about ranges in
  // the order of where they begin.
  [[nodiscard]] std::vector<Pointer> select(auto&& matters) const {
    std::vector<Pointer> found;
    for (const Run& run : runs_) {
      if (!matters(run.hull)) continue;
      for (const Pointer& item : run.items) {
        if (matters(item->range)) found.push_back(item);
      }
    }
    return found;
  }

 private:
  static constexpr size_t kRunItems = 32;

  static bool before(const Pointer& one, const Pointer& other) {
    return std::tie(one->range.low, one) < std::tie(other->range.low, other);
  }

  struct Run {
    KeyRange hull;
    std::vector<Pointer> items;

    void widen(const KeyRange& range) {
      if (range.low < hull.low) hull.low = range.low;
      if (range.high.empty() || hull.ends_by(range.high)) hull.high = range.high;
    }
    void insert(const Pointer& item) {
      items.insert(std::ranges::lower_bound(items, item, before), item);
      widen(item->range);
    }
  };

  static Run run_of(std::vector<Pointer> items) {
    Run run{items.front()->range, std::move(items)};
    for (const Pointer& item : run.items) run.widen(item->range);
    return run;
  }

  typename std::vector<Run>::iterator run_for(const Pointer& item) {
    return std::partition_point(runs_.begin(), runs_.end() - 1,
                                [&](const Run& run) { return before(run.items.back(), item); });
  }

  std::vector<Run> runs_;  // none is empty
};

}  // namespace tidemark::server
