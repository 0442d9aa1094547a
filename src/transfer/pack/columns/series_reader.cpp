#include "transfer/pack/columns/series_reader.h"

#include "base/give_way.h"

namespace tidemark::columns {

std::span<uint64_t> Queue::allocate(size_t count, size_t& budget) {
  spend(budget, count);
  numbers_ = std::make_unique_for_overwrite<uint64_t[]>(count);
  next_ = numbers_.get();
  end_ = next_ + count;
  return {numbers_.get(), count};
}

void Queue::read(Reader& in, size_t count, size_t& budget) { read_binned(in, allocate(count, budget)); }

void Queue::read_with_first(Reader& in, size_t count, size_t& budget) {
  const std::span numbers = allocate(count, budget);
  if (count == 0) return;
  numbers[0] = in.signed_number();
  read_binned(in, numbers.subspan(1));
}

void SeriesReader::read(Reader& in, const std::deque<SeriesReader>& all, size_t& budget) {
  constant_ = in.flag();
  if (constant_) {
    latest_ = in.number();
    return;
  }
  give_way();
  marks_new_ = in.flag();
  split_ = in.bits(1);
  for (Part& part : std::span(parts_).first(split_ + 1)) {
    const auto read_source = [&]() -> const uint64_t* {
      static constexpr uint64_t kAlwaysZero = 0;
      const uint64_t code = in.number(kFirstSeries + all.size() - 1);
      if (code >= kFirstSeries) return &all[code - kFirstSeries].latest_;
      return code == kNoGuess ? nullptr : code == kZero ? &kAlwaysZero : &part.latest;
    };
    part.memo_source = read_source();
    if (part.memo_source != nullptr) {
      const size_t rows = in.number();
      spend(budget, Memo::numbers_for(rows));
      part.memo = Memo(rows);
      part.hits.read(in, in.number(), budget);
    }
    const size_t count = in.number();
    part.line_source = read_source();
    if (part.line_source == nullptr) {
      part.queue.read(in, count, budget);
    } else {
      part.line = {static_cast<int64_t>(in.signed_number()), static_cast<unsigned>(in.number(63))};
      part.queue.read_with_first(in, count, budget);
    }
  }
}

}  // namespace tidemark::columns
