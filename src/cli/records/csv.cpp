#include <csv.h>

#include <algorithm>
#include <vector>

#include "cli/records/csv_table.h"

namespace tidemark::cli {
namespace {

// Base64 can begin with a plus sign, and would then be a formula. A spreadsheet takes it for text after this.
constexpr Bytes kMarkedPlus = "'+";

bool is_header(CsvRow row) {
  const auto has = [&](Field plain, Field encoded) {
    return std::ranges::any_of(row, [&](Bytes name) {
      const auto field = field_named(name);
      return field == plain || field == encoded;
    });
  };
  return has(kKey, kKeyBase64) && has(kValue, kValueBase64);
}

class TableReader {
 public:
  explicit TableReader(const RecordSink& sink) : decoder_(sink) {}

  void take(CsvRow row) {
    Fields fields;
    for (size_t index = 0; index < row.size(); ++index) {
      if (!columns_[index]) continue;
      if (!is_utf8(row[index])) {
        throw BadRecord(
            "this is not UTF-8: save the file as CSV UTF-8, with binary data in the base64 columns");
      }
      const Field field = *columns_[index];
      const bool marked =
          (field == kKeyBase64 || field == kValueBase64) && row[index].starts_with(kMarkedPlus);
      fields[field] = Bytes(row[index]).substr(marked ? 1 : 0);
    }
    decoder_.deliver(fields);
  }

  void take_header(CsvRow row) {
    if (!is_header(row)) {
      throw BadRecord(
          "the first row must be a header that names the columns key and value; for other columns, give "
          "--key-column");
    }
    for (const Bytes name : row) {
      const auto field = field_named(name);
      if (field && std::ranges::count(columns_, field) > 0) {
        throw BadRecord(fmt::format("two columns are named {}", kFieldNames[*field]));
      }
      if (!field && !name.empty()) ignored_.report(name);
      columns_.push_back(field);
    }
  }

 private:
  RecordDecoder decoder_;
  IgnoredFields ignored_;
  std::vector<std::optional<Field>> columns_;
};

void read_csv(InputFile& file, const RecordSink& sink) {
  TableReader table(sink);
  read_csv_table(
      file, is_header, [&](CsvRow row) { table.take_header(row); }, [&](CsvRow row) { table.take(row); });
}

bool is_formula(Bytes cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of(" \""), cell.size()));
  if (cell.starts_with('=') || cell.starts_with('@')) return true;
  return (cell.starts_with('+') || cell.starts_with('-')) &&
         cell.find_first_not_of("0123456789.", 1) != Bytes::npos;
}

// A spreadsheet that expects another separator overlooks the quotes, and begins a cell after each of these.
bool holds_formula(Bytes text, char separator) {
  const auto ends_cell = [separator](char byte) {
    return (byte == ',' && separator != ',') || byte == ';' || byte == '\t' || byte == '\r' || byte == '\n';
  };
  while (true) {
    const size_t size = std::ranges::find_if(text, ends_cell) - text.begin();
    if (is_formula(text.substr(0, size))) return true;
    if (size == text.size()) return false;
    text.remove_prefix(size + 1);
  }
}

// Whether a spreadsheet shows it as text, and CSV readers give it back unchanged.
bool is_safe_as_text(Bytes bytes, char separator) {
  const bool is_blank = !bytes.empty() && bytes.find_first_not_of(" \t") == Bytes::npos;
  return is_utf8(bytes) && !bytes.contains('\0') && !holds_formula(bytes, separator) && !is_blank &&
         !bytes.starts_with(kByteOrderMark);
}

void append_quoted(std::string& out, Bytes text) {
  const size_t start = out.size();
  const size_t room = 2 * text.size() + 2;
  out.resize_and_overwrite(start + room, [&](char* buffer, size_t) {
    return start + csv_write(buffer + start, room, text.data(), text.size());
  });
}

void append_encoded(std::string& out, Bytes bytes) {
  const size_t start = out.size();
  append_base64(out, bytes);
  if (out[start] == '+') out.replace(start, 1, kMarkedPlus);
}

template <char kSeparator>
void append_row(std::string& out, Bytes key, Bytes value) {
  const bool key_is_text = is_safe_as_text(key, kSeparator);
  const bool value_is_text = is_safe_as_text(value, kSeparator);
  if (key_is_text) append_quoted(out, key);
  out += kSeparator;
  if (value_is_text && !value.empty()) append_quoted(out, value);
  out += kSeparator;
  if (!key_is_text) append_encoded(out, key);
  out += kSeparator;
  if (!value_is_text) append_encoded(out, value);
  out += "\r\n";
}

}  // namespace

const RecordFormat kCsv{.name = "csv",
                        .read = read_csv,
                        .header = "key,value,key_base64,value_base64\r\n",
                        .append = append_row<','>};
const RecordFormat kTsv{.name = "tsv",
                        .read = read_csv,
                        .header = "key\tvalue\tkey_base64\tvalue_base64\r\n",
                        .append = append_row<'\t'>};

}  // namespace tidemark::cli
