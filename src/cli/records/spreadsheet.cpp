// Cells stay strings: whether 1.234 or 01/02 is a number or a date, and which, is not in the file.
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/records/csv_table.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

void require_utf8(CsvRow row) {
  if (!std::ranges::all_of(row, is_utf8)) throw BadRecord("this is not UTF-8: save the file as CSV UTF-8");
}

class SpreadsheetReader {
 public:
  SpreadsheetReader(Bytes key_name, Bytes prefix, const RecordSink& sink)
      : key_name_(key_name), prefix_(prefix), sink_(sink) {}

  [[nodiscard]] size_t find_key(CsvRow row) const {
    return std::ranges::find_if(row, [&](Bytes name) { return same_name(name, key_name_); }) - row.begin();
  }

  void take_header(CsvRow row) {
    require_utf8(row);
    key_column_ = find_key(row);
    if (key_column_ == row.size()) {
      throw BadRecord(fmt::format("the first row must be a header with the column '{}', and is '{}'",
                                  key_name_,
                                  without_controls(fmt::to_string(fmt::join(row, ",")).substr(0, 200))));
    }
    for (const Bytes cell : row) {
      const Bytes name = trimmed(cell);
      if (!name.empty() && std::ranges::any_of(names_, [&](Bytes other) { return same_name(name, other); }))
        throw BadRecord(fmt::format("two columns are named '{}'", without_controls(name)));
      names_.emplace_back(name);
    }
  }

  void take(CsvRow row) {
    if (is_blank(row)) return;
    require_utf8(row);
    const Bytes key = trimmed(row[key_column_]);
    if (key.empty()) throw BadRecord(fmt::format("the key, in the column '{}', is empty", key_name_));
    value_ = "{";
    for (size_t column = 0; column < row.size(); ++column) {
      if (column != key_column_) add_member(column, row[column]);
    }
    value_ += '}';
    sink_(key_.assign(prefix_).append(key), value_, {});
  }

 private:
  void add_member(size_t column, Bytes cell) {
    if (names_[column].empty()) {
      if (trimmed(cell).empty()) return;
      throw BadRecord(fmt::format("column {} has data but no name: give it one in the header", column + 1));
    }
    if (value_.size() > 1) value_ += ',';
    append_json_string(value_, names_[column]);
    value_ += ':';
    append_json_string(value_, cell);
  }

  Bytes key_name_;
  Bytes prefix_;
  const RecordSink& sink_;
  std::vector<std::string> names_;
  size_t key_column_ = 0;
  std::string key_;
  std::string value_;
};

}  // namespace

void read_spreadsheet(InputFile& file, Bytes key_column, Bytes prefix, const RecordSink& sink) {
  SpreadsheetReader reader(key_column, prefix, sink);
  read_csv_table(
      file, [&](CsvRow row) { return reader.find_key(row) < row.size(); },
      [&](CsvRow row) { reader.take_header(row); }, [&](CsvRow row) { reader.take(row); });
}

}  // namespace tidemark::cli
