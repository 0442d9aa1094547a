// Gives back the fields of a column. See column_writer.h.
#pragma once

#include "transfer/pack/columns/pattern.h"
#include "transfer/pack/columns/series_reader.h"
#include "transfer/pack/streams.h"

namespace tidemark::columns {

enum class EntryCoding : uint8_t {
  kTexts,
  kSorted,  // each leaves out what it shares with the one before
  kPatterns,
  kHead,  // no coding: the column that follows has the keys' next part, and another comes after it
};

// What is left of the limits on one chunk.
struct Budget {
  size_t numbers = kMostNumbers;
  size_t bytes = 0;
};

// Writing may pass the end of its room by this much before it is stopped.
constexpr size_t kWriteSlack = (kMostSlots + 1) * (255 + kMostSlotBytes) + kCopySlack;

inline char* write_text(Bytes text, char* out, const char* end) {
  if (static_cast<ptrdiff_t>(text.size()) > end - out) malformed();
  return copy_with_slack(text, out);
}

class ColumnReader {
 public:
  // Adds its series to `all`, to be read later.
  ColumnReader(EntryCoding coding, Reader& in, PackedReader& text, std::deque<SeriesReader>& all,
               Budget& budget);

  // Returns the field's end. Both `out` and that are less than kMostSlotBytes past `end`.
  char* write(char* out, const char* end, unsigned sibling) {
    const uint64_t label = entry_count_ == 1 ? 0 : labels_->next(sibling);
    if (label >= entry_count_) malformed();
    const Entry& entry = entries_[label];
    for (const Piece& piece : std::span(pieces_.data() + entry.first_piece, entry.pieces))
      out = piece.slot.write(copy_with_slack(piece.text, out), piece.numbers->next(sibling));
    out = write_text(entry.last_text, out, end);
    const uint64_t tail = tails_ == nullptr ? 0 : tails_->next(sibling);
    return tail == 0 ? out : write_number(out, tail, Radix::kDecimal, 1);
  }

 private:
  struct Piece {
    Bytes text;
    Slot slot;
    SeriesReader* numbers = nullptr;
  };
  struct Entry {
    Bytes last_text;
    uint32_t first_piece = 0;
    uint32_t pieces = 0;
  };

  void read_sorted(Reader& in, PackedReader& text, std::span<uint64_t> sizes, Budget& budget);
  void split_patterns(std::deque<SeriesReader>& all, Budget& budget);

  SeriesReader* labels_;
  SeriesReader* tails_ = nullptr;
  size_t entry_count_ = 0;
  std::vector<Entry> entries_;
  std::vector<Piece> pieces_;
  std::unique_ptr<char[]> sorted_;
};

EntryCoding read_coding(Reader& in, EntryCoding last = EntryCoding::kPatterns);
// Throws Error(kCorrupt) if there are too many.
SeriesReader& add_series(std::deque<SeriesReader>& all);

}  // namespace tidemark::columns
