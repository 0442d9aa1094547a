// Gives pages ascending free places, and writes neighbours together. One thread at a time.
// Spare threads, if given, write and sync behind it, which is over a third of the work of staging a page.
#pragma once

#include <deque>

#include "store/disk/errand.h"
#include "store/disk/page_file.h"

namespace tidemark {

class PageSink {
 public:
  explicit PageSink(PageFile& file, PlaceSet places = {}, Executor* spare_threads = nullptr);

  // Returns the page's Ref::where. If it throws, the page has no place and earlier ones are still pending.
  uint64_t add(const Page& page);
  void flush();
  // Nothing more is written after this, so the places can be given to others.
  void abandon();
  [[nodiscard]] bool may_be_pending(Place place) const {
    return place >= flushed_to_ && places_.contains(place);
  }
  // All that this sink has taken.
  [[nodiscard]] const PlaceSet& places() const { return places_; }

 private:
  struct Run {
    Place first;
    size_t bytes;
  };
  struct Batch {
    std::vector<Run> runs;
    std::string images;
  };

  void close_batch();
  void write_until(size_t batches_left);
  const Batch* oldest_beyond(size_t batches);

  PageFile& file_;
  PlaceSet places_;
  Place next_ = 0;
  Place flushed_to_ = 0;
  Batch open_;
  const size_t most_closed_;

  std::mutex write_mutex_;  // held while a batch is written
  size_t batches_written_ = 0;
  std::mutex queue_mutex_;
  std::deque<Batch> closed_;
  Batch spare_;  // for its memory

  Errand syncer_;
  Errand writer_;
};

}  // namespace tidemark
