#include "base/give_way.h"
#include "transfer/pack/columns/column_reader.h"
#include "transfer/pack/columns/layout.h"
#include "transfer/pack/columns/rows.h"

namespace tidemark::columns {
namespace {

constexpr size_t kRowsBetweenTurns = 128;
constexpr size_t kMostLengthBytes = 4;

char* write_varint(char* out, uint64_t number) { return Slot{Slot::kVarint}.write(out, number); }

// Puts the length in front of the bytes from `start` to `end`, for which `room` bytes were left, and returns
// their new end. The next length is likely to need as much room.
char* put_length(char* start, char* end, size_t& room) {
  const auto size = static_cast<size_t>(end - start);
  const size_t needed = (std::bit_width(size | 1) + 6) / 7;
  char* const length = start - room;
  if (needed != room) std::memmove(length + (room = needed), start, size);
  if (needed == 1) {
    *length = static_cast<char>(size);
  } else {
    write_varint(length, size);
  }
  return length + needed + size;
}

class RowsReader {
 public:
  RowsReader(Reader& in, PackedReader& text, size_t size) : budget_{.bytes = size} {
    const size_t columns = in.number(kMostNodes + kMostTables);
    nodes_.resize(in.number(kMostNodes));
    const size_t tables = in.number(std::min({kMostTables, columns, nodes_.size()}));
    columns_.reserve(columns);
    read_graph(in, text, columns);
    tables_ = &add_series(series_);
    siblings_ = &add_series(series_);
    while (stamps_.size() < tables) stamps_.push_back(&add_series(series_));
    for (Node& node : nodes_) node.choices = node.next.size() > 1 ? &add_series(series_) : nullptr;
    heads_.resize(tables);
    for (std::vector<ColumnReader>& heads : heads_) read_keys(in, text, heads);
    while (columns_.size() < columns) columns_.emplace_back(read_coding(in), in, text, series_, budget_);
    for (SeriesReader& series : series_) series.read(in, series_, budget_.numbers);
  }

  // May spoil up to kWriteSlack bytes after `end`.
  [[gnu::flatten]] char* write(std::span<const RowNote> notes, char* out, const char* end) {
    // A node need not write anything, so the bytes alone would not bound the time.
    size_t visits_left = 2 * static_cast<size_t>(end - out);
    size_t key_room = 1;
    size_t value_room = 1;
    for (size_t row = 0; row < notes.size(); ++row) {
      if (row % kRowsBetweenTurns == 0) give_way();
      const uint64_t table = tables_->next(0);
      const auto sibling = static_cast<unsigned>(siblings_->next(0));
      if (table >= stamps_.size()) malformed();
      // The stamp may be guessed from the key, but is written before it.
      char* const key = out + stamp_room_ + key_room;
      if (key > end) malformed();
      char* rest = key;
      for (ColumnReader& head : heads_[table]) rest = head.write(rest, end, sibling);
      char* const key_end = put_length(key, columns_[table].write(rest, end, sibling), key_room);
      out = put_stamp(out, key_end, stamps_[table]->next(sibling) + notes[row].age);
      if (notes[row].op == Op::kRestamp) {
        *out++ = 0;
        continue;
      }
      char* const value = out += value_room;
      for (const Node* node = &nodes_[table]; !node->next.empty();) {
        const uint64_t choice = node->choices == nullptr ? 0 : node->choices->next(sibling);
        if (choice >= node->next.size() || visits_left-- == 0) malformed();
        node = node->next[choice];
        out = write_text(node->filler, out, end);
        if (node->column != nullptr) out = node->column->write(out, end, sibling);
      }
      out = put_length(value, out, value_room);
    }
    return out;
  }

 private:
  struct Node {
    Bytes filler;
    ColumnReader* column = nullptr;
    SeriesReader* choices = nullptr;
    std::vector<const Node*> next;
  };

  char* put_stamp(char* start, char* end, uint64_t stamp) {
    const size_t needed = (std::bit_width(stamp | 1) + 6) / 7;
    const auto size = static_cast<size_t>(end - start) - stamp_room_;
    if (needed != stamp_room_) std::memmove(start + needed, start + std::exchange(stamp_room_, needed), size);
    return write_varint(start, stamp) + size;
  }

  void read_keys(Reader& in, PackedReader& text, std::vector<ColumnReader>& heads) {
    EntryCoding coding = read_coding(in, EntryCoding::kHead);
    for (; coding == EntryCoding::kHead; coding = read_coding(in, EntryCoding::kHead)) {
      if (heads.size() == kMostHeads) malformed();
      heads.emplace_back(read_coding(in), in, text, series_, budget_);
    }
    columns_.emplace_back(coding, in, text, series_, budget_);
  }

  void read_graph(Reader& in, PackedReader& text, size_t columns) {
    for (uint64_t index = 0, column = 0; Node & node : nodes_) {
      node.filler = text.text(in.number());
      if (in.flag()) {
        column += in.signed_number() + 1;
        if (column >= columns) malformed();
        node.column = columns_.data() + column;
      }
      node.next.resize(in.number(nodes_.size()));
      spend(budget_.numbers, node.next.size());
      ++index;
      for (const Node*& next : node.next) {
        const uint64_t other = index + in.signed_number();
        if (other >= nodes_.size()) malformed();
        next = &nodes_[other];
      }
    }
  }

  Budget budget_;
  std::deque<SeriesReader> series_;
  std::vector<Node> nodes_;                       // the first are the tables' starts
  std::vector<ColumnReader> columns_;             // and their keys
  std::vector<std::vector<ColumnReader>> heads_;  // the first parts of those
  SeriesReader* tables_ = nullptr;
  SeriesReader* siblings_ = nullptr;
  std::vector<SeriesReader*> stamps_;
  size_t stamp_room_ = 1;
};

}  // namespace

void read_rows(Reader& in, PackedReader& text, std::span<const RowNote> notes, size_t size,
               std::string& out) {
  // A row's numbers may be left more room than they turn out to need.
  constexpr size_t kSpare = 10 + 2 * kMostLengthBytes;
  RowsReader reader(in, text, size);
  const size_t start = out.size();
  const size_t room = start + size + 2 * kSpare + kWriteSlack;
  out.resize_and_overwrite(room, [&](char*, size_t) { return room; });
  char* const end = out.data() + start + size;
  if (reader.write(notes, out.data() + start, end + kSpare) != end) malformed();
  out.resize(start + size);
}

}  // namespace tidemark::columns
