#include "transfer/pack/columns/column_reader.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

namespace tidemark::columns {

SeriesReader& add_series(std::deque<SeriesReader>& all) {
  if (all.size() == kMostSeries) malformed();
  return all.emplace_back();
}

EntryCoding read_coding(Reader& in, EntryCoding last) {
  return static_cast<EntryCoding>(in.number(static_cast<uint64_t>(last)));
}

ColumnReader::ColumnReader(EntryCoding coding, Reader& in, PackedReader& text, std::deque<SeriesReader>& all,
                           Budget& budget)
    : labels_(&add_series(all)) {
  const uint64_t count = in.number(kMostNumbers);
  spend(budget.numbers, kNumbersPerEntry * count);
  std::vector<uint64_t> sizes(count);
  read_binned(in, sizes);
  entries_.reserve(count);
  entry_count_ = count;
  if (coding == EntryCoding::kSorted) {
    read_sorted(in, text, sizes, budget);
  } else {
    for (const uint64_t size : sizes) entries_.push_back({text.text(size)});
  }
  if (coding == EntryCoding::kPatterns) {
    split_patterns(all, budget);
  } else if (in.flag()) {
    tails_ = &add_series(all);
  }
}

void ColumnReader::read_sorted(Reader& in, PackedReader& text, std::span<uint64_t> sizes, Budget& budget) {
  std::vector<uint64_t> shared(sizes.size());
  read_binned(in, shared);
  if (in.flag()) {
    std::partial_sum(shared.begin(), shared.end(), shared.begin());
    std::ranges::transform(sizes, shared, sizes.begin(), std::plus());
  }
  const size_t before = budget.bytes;
  for (const uint64_t size : sizes) spend(budget.bytes, size);
  sorted_ = std::make_unique_for_overwrite<char[]>(before - budget.bytes + kCopySlack);
  Bytes last(sorted_.get(), 0);
  char* out = sorted_.get();
  for (size_t i = 0; i < sizes.size(); out += sizes[i++]) {
    if (shared[i] > std::min(last.size(), sizes[i])) malformed();
    std::memcpy(out, last.data(), shared[i]);
    copy_with_slack(text.text(sizes[i] - shared[i]), out + shared[i]);
    entries_.push_back({last = {out, sizes[i]}});
  }
}

void ColumnReader::split_patterns(std::deque<SeriesReader>& all, Budget& budget) {
  boost::unordered_flat_map<unsigned, SeriesReader*> series_of;
  for (Entry& entry : entries_) {
    entry.first_piece = static_cast<uint32_t>(pieces_.size());
    entry.last_text = for_each_slot(entry.last_text, [&](Bytes text, Slot slot) {
      if (entry.pieces == kMostSlots) malformed();
      spend(budget.numbers, kNumbersPerEntry);
      SeriesReader*& numbers = series_of[slot.series(entry.pieces++)];
      if (numbers == nullptr) numbers = &add_series(all);
      pieces_.push_back({text, slot, numbers});
    });
  }
}

}  // namespace tidemark::columns
