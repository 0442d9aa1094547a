// The stored pages that nearly every read of one snapshot passes: its root and the root's first children.
// They are kept here so that readers need not all take the same lock of the cache. Thread-safe.
#pragma once

#include <array>
#include <atomic>

#include "page/page.h"

namespace tidemark {

class TopPages {
 public:
  static constexpr size_t kRoot = 0;
  static constexpr size_t slot_of_child(size_t index) { return 1 + index; }

  TopPages() = default;
  TopPages(const TopPages&) = delete;
  ~TopPages() {
    for (const auto& slot : slots_) {
      if (const Page* page = slot.load(std::memory_order_relaxed)) PageHandle::release(page);
    }
  }

  // The result is valid while this object is.
  template <class Load>
  PageHandle find_or(size_t slot, const Load& load) {
    if (slot >= slots_.size()) return load();
    const Page* kept = slots_[slot].load(std::memory_order_acquire);
    if (kept != nullptr) return PageHandle::borrow(kept);
    PageHandle page = load();
    if (slots_[slot].compare_exchange_strong(kept, page.get())) PageHandle::hold(page.get());
    return page;
  }

 private:
  // A root with more children spreads its readers over enough locks.
  std::array<std::atomic<const Page*>, 32> slots_{};
};

}  // namespace tidemark
