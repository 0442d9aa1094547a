#include <csv.h>

#include <algorithm>
#include <exception>
#include <vector>

#include "cli/records/record.h"

namespace tidemark::cli {
namespace {

constexpr size_t kMaxColumns = 16'384;
constexpr size_t kMaxHeaderBytes = size_t{64} << 10;

using Row = std::span<const std::string>;

// libcsv, giving whole rows and the line on which each begins. Rows with nothing in them are left out.
class RowParser {
 public:
  RowParser(char delimiter, bool trim, std::function<void(Row)> take) : take_(std::move(take)) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
    csv_set_blk_size(&parser_, size_t{1} << 20);
    if (trim) {
      csv_set_space_func(&parser_, [](unsigned char byte) -> int { return byte == ' '; });
    } else {
      csv_set_space_func(&parser_, [](unsigned char) { return 0; });
    }
  }
  RowParser(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  // Both throw BadRecord.
  void feed(Bytes text) {
    const size_t parsed = csv_parse(&parser_, text.data(), text.size(), on_cell, on_row, this);
    if (failure_) std::rethrow_exception(failure_);
    if (parsed < text.size()) {
      throw BadRecord(
          "a quote is out of place: put the whole field in quotes, and double the quotes inside it");
    }
    if (csv_get_buffer_size(&parser_) + row_bytes_ > kMaxRecordText) {
      throw BadRecord("the row is too long: is a closing quote missing?");
    }
  }
  void finish() {
    if (csv_fini(&parser_, on_cell, on_row, this) != 0) throw BadRecord("a closing quote is missing");
    if (failure_) std::rethrow_exception(failure_);
  }
  [[nodiscard]] uint64_t line() const { return line_; }

 private:
  static void on_cell(void* bytes, size_t size, void* self) {
    static_cast<RowParser*>(self)->guarded(
        [&](RowParser& parser) { parser.add_cell({static_cast<char*>(bytes), size}); });
  }
  static void on_row(int terminator, void* self) {
    static_cast<RowParser*>(self)->guarded([&](RowParser& parser) { parser.end_row(terminator); });
  }
  // Exceptions must not pass through C.
  void guarded(const auto& step) {
    try {
      if (!failure_) step(*this);
    } catch (...) {
      failure_ = std::current_exception();
    }
  }

  void add_cell(Bytes cell) {
    if (count_ == kMaxColumns) throw BadRecord("the row has too many fields");
    if (count_ == cells_.size()) cells_.emplace_back();
    cells_[count_++] = cell;
    row_bytes_ += cell.size();
  }

  void end_row(int terminator) {
    const Row row(cells_.data(), count_);
    const auto is_blank = [](Bytes cell) { return cell.find_first_not_of(" \t") == Bytes::npos; };
    if (!std::ranges::all_of(row, is_blank)) take_(row);
    for (const Bytes cell : row) {
      for (size_t at = cell.find('\n'); at != Bytes::npos; at = cell.find('\n', at + 1)) ++line_;
    }
    const bool completes_crlf = row.empty() && terminator == '\n' && last_terminator_ == '\r';
    if (!completes_crlf) ++line_;
    last_terminator_ = terminator;
    count_ = row_bytes_ = 0;
  }

  csv_parser parser_{};
  std::function<void(Row)> take_;
  std::vector<std::string> cells_;  // kept from row to row, for their memory
  size_t count_ = 0;
  size_t row_bytes_ = 0;
  uint64_t line_ = 1;
  int last_terminator_ = 0;
  std::exception_ptr failure_;
};

bool is_header(Row row) {
  const auto has = [&](Field plain, Field encoded) {
    return std::ranges::any_of(row, [&](Bytes name) {
      const auto field = field_named(name);
      return field == plain || field == encoded;
    });
  };
  return has(kKey, kKeyBase64) && has(kValue, kValueBase64);
}

struct Dialect {
  char delimiter = ',';
  bool pads_fields = false;  // as in "key, value". Otherwise spaces are data.
};

// The header is the one row whose content is known, so it decides the dialect and no data is guessed at.
Dialect find_dialect(Bytes start) {
  for (const char delimiter : Bytes(",;\t|")) {
    std::vector<std::string> header;
    RowParser parser(delimiter, true, [&](Row row) {
      if (header.empty() && is_header(row)) header.assign(row.begin(), row.end());
    });
    try {
      parser.feed(start);
      parser.finish();
    } catch (const BadRecord&) {
      // Only the header matters here.
    }
    if (header.empty()) continue;
    const Bytes from_header = start.substr(start.find(header.front()));
    return {delimiter, from_header.substr(from_header.find(delimiter) + 1).starts_with(' ')};
  }
  return {};
}

class TableReader {
 public:
  explicit TableReader(const RecordSink& sink) : decoder_(sink) {}

  [[nodiscard]] bool has_header() const { return !columns_.empty(); }

  void take(Row row) {
    if (!has_header()) return take_header(row);
    if (row.size() != columns_.size()) {
      throw BadRecord(fmt::format(
          "the row has {} fields and the header {}{}", row.size(), columns_.size(),
          row.size() > columns_.size() ? ": put quotes round a field that holds the separator" : ""));
    }
    Fields fields;
    for (size_t index = 0; index < row.size(); ++index) {
      if (!columns_[index]) continue;
      if (!is_utf8(row[index])) {
        throw BadRecord(
            "this is not UTF-8: save the file as CSV UTF-8, with binary data in the base64 columns");
      }
      fields[*columns_[index]] = row[index];
    }
    decoder_.deliver(fields);
  }

 private:
  void take_header(Row row) {
    if (row.front().starts_with("sep=")) return;  // Excel's hint
    if (!is_header(row))
      throw BadRecord("the first row must be a header that names the columns key and value");
    for (const Bytes name : row) {
      const auto field = field_named(name);
      if (field && std::ranges::count(columns_, field) > 0) {
        throw BadRecord(fmt::format("two columns are named {}", kFieldNames[*field]));
      }
      if (!field && !name.empty()) decoder_.note_ignored_field(name);
      columns_.push_back(field);
    }
  }

  RecordDecoder decoder_;
  std::vector<std::optional<Field>> columns_;
};

void read_csv(InputFile& file, const RecordSink& sink) {
  Bytes block = first_text_block(file);
  const Dialect dialect = find_dialect(block.substr(0, kMaxHeaderBytes));
  TableReader table(sink);
  RowParser parser(dialect.delimiter, dialect.pads_fields, [&](Row row) { table.take(row); });
  try {
    for (; !block.empty(); block = file.next_block()) parser.feed(block);
    parser.finish();
    if (!table.has_header()) throw BadRecord("the file is empty: it lacks even the header");
  } catch (const BadRecord& bad) {
    bad.throw_at(file, parser.line());
  }
}

bool reads_as_formula(Bytes text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  if (text.starts_with('=') || text.starts_with('@')) return true;
  return (text.starts_with('+') || text.starts_with('-')) &&
         text.find_first_not_of("0123456789.", 1) != Bytes::npos;
}

// Whether a spreadsheet shows it as text, and CSV readers give it back unchanged.
bool is_safe_as_text(Bytes bytes) {
  const bool is_blank = !bytes.empty() && bytes.find_first_not_of(" \t") == Bytes::npos;
  return is_utf8(bytes) && !bytes.contains('\0') && !reads_as_formula(bytes) && !is_blank;
}

void append_quoted(std::string& out, Bytes text) {
  const size_t start = out.size();
  const size_t room = 2 * text.size() + 2;
  out.resize_and_overwrite(start + room, [&](char* buffer, size_t) {
    return start + csv_write(buffer + start, room, text.data(), text.size());
  });
}

void append_csv_row(std::string& out, Bytes key, Bytes value) {
  const bool key_is_text = is_safe_as_text(key);
  const bool value_is_text = is_safe_as_text(value);
  if (key_is_text) append_quoted(out, key);
  out += ',';
  if (value_is_text && !value.empty()) append_quoted(out, value);
  out += ',';
  if (!key_is_text) append_base64(out, key);
  out += ',';
  if (!value_is_text) append_base64(out, value);
  out += "\r\n";
}

}  // namespace

const RecordFormat kCsv{.name = "csv",
                        .read = read_csv,
                        .header = "key,value,key_base64,value_base64\r\n",
                        .append = append_csv_row};

}  // namespace tidemark::cli
