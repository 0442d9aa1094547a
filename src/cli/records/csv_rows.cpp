#include "cli/records/csv_rows.h"

#include <csv.h>

#include <algorithm>

#include "cli/records/pieces.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxColumns = 16'384;

// Eight bytes at a time: the top bit of a byte of `matches` flips for each quote in that position.
bool has_odd_quotes(Bytes text) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  constexpr uint64_t kLowBits = 0x7f * kOnes;
  uint64_t matches = 0;
  for (; text.size() >= 8; text.remove_prefix(8)) {
    const uint64_t word = load_fixed<uint64_t>(text.data()) ^ ('"' * kOnes);
    matches ^= ~(((word & kLowBits) + kLowBits) | word | kLowBits);
  }
  return (std::popcount(matches) + std::ranges::count(text, '"')) % 2 != 0;
}

// Where the block's last whole row ends, or zero. A line end is inside a field exactly when an odd number of
// quotes comes before it; a stray quote breaks that, but then parsing stops there with an error.
size_t end_of_last_row(Bytes block, bool ends_in_quotes) {
  bool in_quotes = ends_in_quotes;
  for (size_t end = block.size(); end > 0; --end) {
    const char last = block[end - 1];
    const bool may_split_crlf = last == '\r' && end == block.size();
    if ((last == '\n' || last == '\r') && !in_quotes && !may_split_crlf) return end;
    in_quotes ^= last == '"';
  }
  return 0;
}

}  // namespace

CsvPiece::CsvPiece(Bytes text, CsvDialect dialect) {
  cells_.reserve(text.size());
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, dialect.delimiter);
  csv_set_blk_size(&parser, text.size() + 1);
  csv_set_space_func(
      &parser,
      dialect.pads_fields ? +[](unsigned char byte) -> int { return byte == ' '; }
                          : +[](unsigned char) { return 0; });
  const auto on_cell = [](void* bytes, size_t size, void* self) noexcept {
    static_cast<CsvPiece*>(self)->add_cell({static_cast<char*>(bytes), size});
  };
  const auto on_row = [](int terminator, void* self) noexcept {
    static_cast<CsvPiece*>(self)->end_row(terminator);
  };

  const char* fault = nullptr;
  if (const size_t parsed = csv_parse(&parser, text.data(), text.size(), on_cell, on_row, this);
      parsed < text.size()) {
    const Bytes read = text.substr(0, parsed);
    fault = read.ends_with(kByteOrderMark)
                ? "another file begins here: import joined files one by one"
                : "a quote is out of place: put the whole field in quotes, and double the quotes inside it";
    if (csv_error(&parser) == CSV_ENOMEM) fault = "there is not enough memory for the row";
  } else if (text.size() > kMaxRecordText) {
    fault = "the row is too long: is a closing quote missing?";
  } else if (csv_fini(&parser, on_cell, on_row, this) != 0) {
    fault = "a closing quote is missing";
  }
  if (fault_ == nullptr) fault_ = fault;
  csv_free(&parser);
}

void CsvPiece::add_cell(Bytes cell) {
  if (open_row_.cell_count == kMaxColumns) fault_ = "the row has too many fields";
  if (fault_ != nullptr) return;
  cells_.append(cell);
  cell_sizes_.push_back(cell.size());
  ++open_row_.cell_count;
  for (size_t at = cell.find('\n'); at != Bytes::npos; at = cell.find('\n', at + 1)) ++open_row_.line_count;
}

void CsvPiece::end_row(int terminator) {
  const bool completes_crlf = open_row_.cell_count == 0 && terminator == '\n' && last_terminator_ == '\r';
  last_terminator_ = terminator;
  if (completes_crlf || fault_ != nullptr) return;
  ++open_row_.line_count;
  rows_.push_back(std::exchange(open_row_, {}));
}

void CsvPiece::visit(uint64_t& line, const CsvRowSink& take) const {
  ByteReader text(cells_);
  auto size = cell_sizes_.begin();
  std::vector<Bytes> cells;
  for (const Row& row : rows_) {
    cells.resize(row.cell_count);
    for (Bytes& cell : cells) cell = text.take(*size++);
    if (!std::ranges::all_of(cells, &Bytes::empty)) take(cells);
    line += row.line_count;
  }
  if (fault_ != nullptr) throw BadRecord(fault_);
}

void read_csv_rows(InputFile& file, Bytes first_block, CsvDialect dialect, const CsvRowSink& take) {
  uint64_t line = 1;
  const auto end_of_rows = [in_quotes = false](Bytes block) mutable {
    in_quotes ^= has_odd_quotes(block);
    return end_of_last_row(block, in_quotes);
  };
  try {
    read_in_pieces(
        file, first_block, end_of_rows,
        [dialect](const std::string& text) { return CsvPiece(text, dialect); },
        [&](const CsvPiece& piece) { piece.visit(line, take); });
  } catch (const BadRecord& bad) {
    bad.throw_at(file, line);
  }
}

}  // namespace tidemark::cli
