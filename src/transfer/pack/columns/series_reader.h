// Gives back a series of numbers, one at a time as the records are put together. See series_writer.h.
#pragma once

#include <deque>
#include <memory>

#include "transfer/pack/columns/bins.h"
#include "transfer/pack/columns/guess.h"

namespace tidemark::columns {

// Numbers that were read at once, from a budget that bounds the memory of a whole chunk.
class Queue {
 public:
  void read(Reader& in, size_t count, size_t& budget);
  // As read, but the first is often far from the others, and comes by itself.
  void read_with_first(Reader& in, size_t count, size_t& budget);
  uint64_t next() {
    if (next_ == end_) malformed();
    __builtin_prefetch(next_ + 12);  // the processor cannot follow so many queues by itself
    return *next_++;
  }

 private:
  std::span<uint64_t> allocate(size_t count, size_t& budget);

  const uint64_t* next_ = nullptr;
  const uint64_t* end_ = nullptr;
  std::unique_ptr<uint64_t[]> numbers_;
};

class SeriesReader {
 public:
  void read(Reader& in, const std::deque<SeriesReader>& all, size_t& budget);

  uint64_t next(unsigned sibling) {
    if (constant_) return latest_;
    Part& part = parts_[sibling & split_];
    if (part.memo_source == nullptr) return latest_ = part.latest = from_queue(part);
    const uint64_t source = *part.memo_source;
    Memo::Item& item = part.memo.at(source);
    if (item.source != source || part.hits.next() == 0) item = {source, from_queue(part)};
    return latest_ = part.latest = item.number;
  }

 private:
  struct Part {
    Queue queue;
    const uint64_t* line_source = nullptr;
    const uint64_t* memo_source = nullptr;
    uint64_t latest = 0;
    Line line;
    Queue hits;
    Memo memo;
  };

  uint64_t from_queue(Part& part) {
    const uint64_t number = part.queue.next();
    if (part.line_source != nullptr) return number + part.line.at(*part.line_source);
    if (!marks_new_) return number;
    const uint64_t fresh = number == 0 ? 1 : 0;
    labels_ += fresh;
    return (number | (labels_ & (0 - fresh))) - 1;
  }

  uint64_t latest_ = 0;
  uint64_t labels_ = 0;
  bool constant_ = true;
  bool marks_new_ = false;
  unsigned split_ = 0;
  std::array<Part, 2> parts_;
};

}  // namespace tidemark::columns
