#include "cli/records/csv_table.h"

#include <algorithm>

namespace tidemark::cli {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

// Excel's hint, or a blank line.
bool may_precede_header(CsvRow row) { return row.front().starts_with("sep=") || is_blank(row); }

Bytes after_lines(Bytes text, uint64_t count) {
  for (; count > 0; --count) {
    text.remove_prefix(std::min(text.find_first_of("\r\n"), text.size()));
    text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(text.size(), 1));
  }
  return text;
}

bool has_space_after_first_separator(Bytes row, char delimiter) {
  bool in_quotes = false;
  for (size_t at = 0; at < row.size(); ++at) {
    in_quotes ^= row[at] == '"';
    if (!in_quotes && row[at] == delimiter) return row.substr(at + 1).starts_with(' ');
    if (!in_quotes && (row[at] == '\r' || row[at] == '\n')) break;
  }
  return false;
}

// The header is the one row whose content is known, so it decides the dialect and no data is guessed at.
CsvDialect find_dialect(Bytes start, const std::function<bool(CsvRow)>& is_header) {
  for (const char delimiter : Bytes(",;\t|")) {
    uint64_t line = 0;
    std::optional<uint64_t> first_row;
    bool fits = false;
    try {
      CsvPiece(start, {delimiter, true}).visit(line, [&](CsvRow row) {
        if (first_row || may_precede_header(row)) return;
        first_row = line;
        fits = is_header(row);
      });
    } catch (const BadRecord&) {
      // Only the header matters here.
    }
    if (first_row && fits)
      return {delimiter, has_space_after_first_separator(after_lines(start, *first_row), delimiter)};
  }
  return {};
}

// Where files were joined, the next one has its header, and perhaps its byte-order mark.
bool begins_another_file(CsvRow row, const std::vector<std::string>& names,
                         const std::function<bool(CsvRow)>& is_header) {
  if (row.front().starts_with(kByteOrderMark)) {
    std::vector<Bytes> cells(row.begin(), row.end());
    cells.front().remove_prefix(kByteOrderMark.size());
    return is_header(cells);
  }
  const auto is_name = [&](Bytes cell) {
    return std::ranges::any_of(names, [&](Bytes name) { return same_name(cell, name); });
  };
  return is_name(row.front()) && is_header(row) && std::ranges::is_permutation(row, names, same_name);
}

}  // namespace

bool is_blank(CsvRow row) {
  return std::ranges::all_of(row, [](Bytes cell) { return cell.find_first_not_of(" \t") == Bytes::npos; });
}

void read_csv_table(InputFile& file, const std::function<bool(CsvRow)>& is_header,
                    const CsvRowSink& take_header, const CsvRowSink& take_row) {
  const Bytes block = first_text_block(file);
  std::vector<std::string> names;
  read_csv_rows(file, block, find_dialect(block.substr(0, kMaxHeaderBytes), is_header), [&](CsvRow row) {
    const size_t width = names.size();
    if (width == 0) {
      if (may_precede_header(row)) return;
      take_header(row);
      names.assign(row.begin(), row.end());
    } else if (begins_another_file(row, names, is_header)) {
      throw BadRecord("this repeats the header: delete the row, or import joined files one by one");
    } else if (row.size() == width) {
      take_row(row);
    } else if (!is_blank(row)) {
      throw BadRecord(
          fmt::format("the row has {} fields and the header {}{}", row.size(), width,
                      row.size() > width ? ": put quotes round a field that holds the separator" : ""));
    }
  });
  if (names.empty()) BadRecord("the file is empty: it lacks even the header").throw_at(file, 1);
}

}  // namespace tidemark::cli
