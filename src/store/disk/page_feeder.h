// Reads and checks pages on a spare thread, a little ahead of a walk that has announced them in order.
#pragma once

#include <deque>

#include "store/disk/errand.h"
#include "store/disk/page_file.h"

namespace tidemark {

class PageFeeder {
 public:
  PageFeeder(const PageFile& file, Executor* spare_threads)
      : file_(file), reader_(spare_threads, [this] { read(); }) {}

  void announce(const Ref& ref);
  // The page, if it has been read already. Pages announced before it are forgotten.
  PageHandle take(const Ref& ref);
  void stop() { reader_.cancel(); }

 private:
  struct Slot {
    Ref ref;
    PageHandle page;
  };

  void read();
  void forget_first();

  const PageFile& file_;
  std::mutex mutex_;
  std::deque<Slot> slots_;
  uint64_t first_ = 0;  // slots are numbered in the order announced
  uint64_t next_to_read_ = 0;
  boost::unordered_flat_map<Place, uint64_t> numbers_;
  Errand reader_;
};

}  // namespace tidemark
