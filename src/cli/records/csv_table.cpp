#include "cli/records/csv_table.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

// The header is the one row whose content is known, so it decides the dialect and no data is guessed at.
CsvDialect find_dialect(Bytes start, const std::function<bool(CsvRow)>& is_header) {
  for (const char delimiter : Bytes(",;\t|")) {
    std::optional<std::string> first_name;
    try {
      uint64_t line = 0;
      CsvPiece(start, {delimiter, true}).visit(line, [&](CsvRow row) {
        if (!first_name && is_header(row)) first_name = row.front();
      });
    } catch (const BadRecord&) {
      // Only the header matters here.
    }
    if (!first_name) continue;
    const size_t separator = start.find(delimiter, start.find(*first_name));
    return {delimiter, start.substr(separator + 1).starts_with(' ')};
  }
  return {};
}

}  // namespace

void read_csv_table(InputFile& file, const std::function<bool(CsvRow)>& is_header,
                    const CsvRowSink& take_header, const CsvRowSink& take_row) {
  const Bytes block = first_text_block(file);
  size_t width = 0;
  read_csv_rows(file, block, find_dialect(block.substr(0, kMaxHeaderBytes), is_header), [&](CsvRow row) {
    if (width == 0) {
      if (row.front().starts_with("sep=")) return;  // Excel's hint
      take_header(row);
      width = row.size();
    } else if (row.size() == width) {
      take_row(row);
    } else {
      throw BadRecord(
          fmt::format("the row has {} fields and the header {}{}", row.size(), width,
                      row.size() > width ? ": put quotes round a field that holds the separator" : ""));
    }
  });
  if (width == 0) BadRecord("the file is empty: it lacks even the header").throw_at(file, 1);
}

}  // namespace tidemark::cli
