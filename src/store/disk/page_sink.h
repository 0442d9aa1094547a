// Gives pages ascending free places, and writes neighbours together. Thread-safe.
// Spare threads, if given, write and sync behind it, which is over a third of the work of staging a page.
#pragma once

#include <deque>
#include <list>

#include "store/disk/errand.h"
#include "store/disk/page_file.h"

namespace tidemark {

class PageSink {
  struct Run {
    Place first;
    size_t bytes;
  };
  struct Batch {
    std::vector<Run> runs;
    std::string images;
  };

 public:
  // Gathers one thread's pages. It takes places a few dozen at a time, so that threads seldom wait for one
  // another and their pages are not shuffled together.
  class Pen {
    friend class PageSink;
    std::mutex mutex_;  // against a flush
    Batch open_;
    std::deque<Place> reserved_;
    bool lent_ = false;
  };

  explicit PageSink(PageFile& file, PlaceSet places = {}, Executor* spare_threads = nullptr);

  // Returns the page's Ref::where. If it throws, the page has no place and earlier ones are still pending.
  uint64_t add(const Page& page) { return add(page, own_pen_); }
  uint64_t add(const Page& page, Pen& pen);
  void lend_pen(const std::function<void(Pen&)>& use);
  void flush();
  // Nothing more is written after this, so the places can be given to others.
  void abandon();
  [[nodiscard]] bool may_be_pending(Place place) const;
  // All that this sink has taken, which with lent pens is a few more than it has used. Not while adding.
  [[nodiscard]] const PlaceSet& places() const { return places_; }

 private:
  Place take_place(Pen& pen, unsigned copies);
  void close_batch(Pen& pen);
  void write_until(size_t batches_left);
  const Batch* oldest_beyond(size_t batches);

  PageFile& file_;
  const size_t most_closed_;
  Pen own_pen_;

  mutable std::mutex places_mutex_;
  std::list<Pen> pens_;
  PlaceSet places_;
  Place next_ = 0;
  Place flushed_to_ = 0;
  std::vector<Place> reserved_at_flush_;

  std::mutex write_mutex_;  // held while a batch is written
  size_t batches_written_ = 0;
  std::mutex queue_mutex_;
  std::deque<Batch> closed_;
  std::vector<Batch> spares_;  // for their memory

  Errand syncer_;
  Errand writer_;
};

}  // namespace tidemark
