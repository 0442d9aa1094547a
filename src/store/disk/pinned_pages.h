// Stored pages that were read for commits which have yet to be made. Readers find them here once the cache
// has let them go, as it does when unsaved pages take most of it. Thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "page/page.h"

namespace tidemark {

using LoadedPages = std::vector<std::pair<Place, PageHandle>>;

class PinnedPages {
 public:
  // Keeps pages pinned during its life.
  class Pin {
   public:
    explicit Pin(std::shared_ptr<PinnedPages> table) : table_(std::move(table)) {}
    Pin(const Pin&) = delete;
    ~Pin();
    // Leaves out those that would take the table past its limit. A snapshot must still hold their places.
    void add(const LoadedPages& pages);

   private:
    const std::shared_ptr<PinnedPages> table_;
    std::vector<Place> places_;  // under the table's lock
  };

  // The place may have been used again, so check the page's hash.
  PageHandle find(Place place);
  // When a page with pointers gets that place, since its hash does not cover them.
  void forget(Place place);

 private:
  struct Pinned {
    PageHandle page;  // null once forgotten
    size_t pins = 0;
  };

  std::atomic<bool> any_ = false;
  std::mutex mutex_;
  boost::unordered_flat_map<Place, Pinned> pages_;
};

}  // namespace tidemark
