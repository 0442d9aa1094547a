#include "transfer/pack/records.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/give_way.h"
#include "transfer/fields.h"
#include "transfer/instruction.h"
#include "transfer/pack/column.h"

namespace tidemark {
namespace {

constexpr size_t kFewestRows = 12;  // a smaller table costs more to describe than it saves
constexpr size_t kMostRelated = 16;
constexpr size_t kUsualBytes = 1100 << 10;  // of a full chunk
constexpr size_t kRecordsPerTurn = 64;      // reading the clock costs a third of a record

// What a packed chunk may claim. The encoder's limit on a chunk's bytes keeps it within these.
constexpr size_t kMaxRecords = kMaxChunkItems / 4;
constexpr size_t kMaxTables = 256;
constexpr size_t kMaxColumns = kMaxFields + 1;  // of a key or of a value

// The stamps of a table, and its latest columns of numbers.
class Related {
 public:
  explicit Related(const Numbers& stamps) : series_{&stamps} {}
  void add(const Numbers& series) {
    if (series.empty()) return;
    if (series_.size() == kMostRelated) series_.erase(series_.begin() + 2);  // the key's first number stays
    series_.push_back(&series);
  }
  [[nodiscard]] RelatedSeries series() const { return series_; }

 private:
  std::vector<const Numbers*> series_;
};

struct Table {
  std::string key_outline;
  std::string value_outline;
  Numbers stamps;
  std::vector<Bytes> fields;  // row by row
};

class TableWriter {
 public:
  TableWriter(PackedWriter& out, const Table& table) : out_(out), table_(table), related_(table.stamps) {}

  void put() {
    put_series(out_.numbers, table_.stamps);
    find_varying();
    put_part(table_.key_outline, true);
    put_part(table_.value_outline, false);
  }

 private:
  void find_varying() {
    const size_t width = table_.fields.size() / table_.stamps.size();
    varies_.assign(width, 0);
    for (size_t start = width; start < table_.fields.size(); start += width) {
      for (size_t i = 0; i < width; ++i) {
        if (varies_[i] == 0 && table_.fields[start + i] != table_.fields[i]) varies_[i] = 1;
      }
    }
  }

  void put_part(Bytes outline, bool is_key) {
    std::vector<std::string> constants(1);
    std::vector<size_t> columns;
    for (const char symbol : outline) {
      if (symbol != kFieldMark) {
        constants.back().push_back(symbol);
      } else if (const size_t index = next_field_++; varies_[index] == 0) {
        constants.back().append(table_.fields[index]);
      } else {
        columns.push_back(index);
        constants.emplace_back();
      }
    }
    out_.numbers.put_number(columns.size());
    for (const std::string& constant : constants) out_.put_sized_text(constant);
    std::vector<Bytes> fields(table_.stamps.size());
    for (const size_t index : columns) {
      for (size_t row = 0; row < fields.size(); ++row)
        fields[row] = table_.fields[row * varies_.size() + index];
      related_.add(series_.emplace_back(put_column(out_, fields, is_key, related_.series())));
    }
  }

  PackedWriter& out_;
  const Table& table_;
  Related related_;
  std::deque<Numbers> series_;
  std::vector<uint8_t> varies_;
  size_t next_field_ = 0;
};

// Sorts records into tables. Table 0 takes, unsplit, the records whose shape is rare.
class Sorter {
 public:
  Sorter(Bytes bytes, Split split) {
    tables_.push_back({{kFieldMark}, {kFieldMark}});
    for (ByteReader reader(bytes); !reader.done();) {
      give_way();
      add(records_.emplace_back(read_record(reader)), split);
    }
    dissolve_rare_tables();
  }

  void put(PackedWriter& out) const {
    out.numbers.put_number(table_of_.size());
    out.numbers.put_number(tables_.size() - 1);
    put_series(out.numbers, table_of_);
    for (const Table& table : tables_) {
      if (!table.stamps.empty()) TableWriter(out, table).put();
    }
  }

 private:
  void add(const Record& record, Split split) {
    key_.split(record.key, is_ascii(record.key));
    value_.split(record.value, split == Split::kIntoFields);
    const auto fits = [&](const Table& table) {
      return table.value_outline == value_.outline() && table.key_outline == key_.outline();
    };
    uint64_t index = table_of_.empty() ? 0 : table_of_.back();
    if (index == 0 || !fits(tables_[index])) {
      shape_.assign(key_.outline()).append(1, '\1').append(value_.outline());
      index = table_with_.try_emplace(shape_, tables_.size()).first->second;
      if (index == tables_.size())
        tables_.push_back({std::string(key_.outline()), std::string(value_.outline())});
    }
    table_of_.push_back(index);
    Table& table = tables_[index];
    table.stamps.push_back(record.stamp);
    for (const Fields* part : {&key_, &value_}) {
      table.fields.insert(table.fields.end(), part->fields().begin(), part->fields().end());
    }
  }

  void dissolve_rare_tables() {
    Numbers new_index(tables_.size());
    size_t kept = 1;
    for (size_t i = 1; i < tables_.size() && kept < kMaxTables; ++i) {
      if (tables_[i].stamps.size() < kFewestRows) continue;
      new_index[i] = kept;
      std::swap(tables_[kept++], tables_[i]);
    }
    tables_.resize(kept);
    for (size_t i = 0; i < records_.size(); ++i) {
      table_of_[i] = new_index[table_of_[i]];
      if (table_of_[i] != 0) continue;
      tables_[0].stamps.push_back(records_[i].stamp);
      tables_[0].fields.insert(tables_[0].fields.end(), {records_[i].key, records_[i].value});
    }
  }

  static bool is_ascii(Bytes key) {
    return std::ranges::all_of(key, [](char byte) { return static_cast<uint8_t>(byte) < 0x80; });
  }

  std::vector<Record> records_;
  std::vector<Table> tables_;
  Numbers table_of_;
  boost::unordered_flat_map<std::string, uint64_t> table_with_;
  Fields key_;
  Fields value_;
  std::string shape_;
};

class TableReader {
 public:
  // Lowers `fields_left` by the table's fields.
  TableReader(PackedReader& in, size_t rows, size_t& fields_left) : stamps_(read_series(in.numbers, rows)) {
    if (rows == 0) return;
    Related related(stamps_);
    for (Part& part : parts_) {
      const size_t columns = in.numbers.number(std::min(kMaxColumns, fields_left / rows));
      fields_left -= columns * rows;
      for (size_t i = 0; i <= columns; ++i)
        part.longest += part.constants.emplace_back(in.sized_text()).size();
      part.columns.reserve(columns);
      for (size_t i = 0; i < columns; ++i) {
        related.add(part.columns.emplace_back(in, rows, related.series()).series());
        part.longest += part.columns.back().longest();
      }
      if (part.longest > kMaxChunkBytes) RangeDecoder::malformed();
    }
  }

  [[nodiscard]] size_t most_bytes() const {
    return stamps_.size() * (parts_[0].longest + parts_[1].longest + 16);
  }

  [[gnu::flatten]] void append_next(std::string& out, std::string& scratch) {
    const size_t row = row_++;
    put_varint(out, stamps_[row]);
    for (Part& part : parts_) {
      if (scratch.size() < part.longest + kCopySlack) scratch.resize(part.longest + kCopySlack);
      const Bytes* constant = part.constants.data();
      char* end = copy_with_slack(*constant, scratch.data());
      for (ColumnReader& column : part.columns) end = copy_with_slack(*++constant, column.write(row, end));
      put_sized(out, {scratch.data(), end});
    }
  }

 private:
  struct Part {
    std::vector<Bytes> constants;
    std::vector<ColumnReader> columns;
    size_t longest = 0;
  };

  Numbers stamps_;
  std::array<Part, 2> parts_;  // the key and the value
  size_t row_ = 0;
};

}  // namespace

void put_records(PackedWriter& out, Bytes records, Split split) { Sorter(records, split).put(out); }

void read_records(PackedReader& in, std::string& out) {
  const size_t count = in.numbers.number(kMaxRecords);
  std::vector<size_t> rows(in.numbers.number(kMaxTables - 1) + 1);
  const Numbers table_of = read_series(in.numbers, count);
  for (const uint64_t index : table_of) {
    if (index >= rows.size()) RangeDecoder::malformed();
    ++rows[index];
  }
  size_t fields_left = kMaxChunkItems;
  std::vector<TableReader> tables;
  tables.reserve(rows.size());
  size_t most_bytes = 0;
  for (const size_t table_rows : rows)
    most_bytes += tables.emplace_back(in, table_rows, fields_left).most_bytes();
  out.reserve(out.size() + std::min(most_bytes, kUsualBytes));
  std::string scratch;
  for (size_t i = 0; i < count; ++i) {
    if (i % kRecordsPerTurn == 0) give_way();
    tables[table_of[i]].append_next(out, scratch);
    if (out.size() > kMaxChunkBytes) RangeDecoder::malformed();
  }
}

}  // namespace tidemark
