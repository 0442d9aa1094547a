// Splits CSV text into rows, with libcsv.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cli/records/record.h"

namespace tidemark::cli {

struct CsvDialect {
  char delimiter = ',';
  bool pads_fields = false;  // as in "key, value". Otherwise spaces are data.
};

using CsvRow = std::span<const Bytes>;
using CsvRowSink = std::function<void(CsvRow)>;

// The rows of a piece of text that begins at the start of a row.
class CsvPiece {
 public:
  CsvPiece(Bytes text, CsvDialect dialect);

  // Gives each row that is not empty, and advances `line` past it. Throws BadRecord at a malformed row.
  void visit(uint64_t& line, const CsvRowSink& take) const;

 private:
  struct Row {
    uint32_t cell_count = 0;
    uint32_t line_count = 0;
  };

  void add_cell(Bytes cell);
  void end_row(int terminator);

  std::string cells_;  // end to end
  std::vector<uint32_t> cell_sizes_;
  std::vector<Row> rows_;
  Row open_row_;
  int last_terminator_ = 0;
  const char* fault_ = nullptr;  // in the row after the last
};

// Gives the rows of `first_block` and the rest of the file, in order, parsing ahead on other threads.
// Turns a BadRecord, the sink's too, into an Error that names the line.
void read_csv_rows(InputFile& file, Bytes first_block, CsvDialect dialect, const CsvRowSink& take);

}  // namespace tidemark::cli
