// Sorts the fields of a chunk's records into columns. A value is a path through a graph, whose nodes each
// have some filler (punctuation and names) and then a field of one column. So an optional field costs only a
// choice.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "transfer/pack/columns/column_writer.h"
#include "transfer/pack/columns/row_notes.h"
#include "transfer/pack/columns/scanner.h"

namespace tidemark::columns {

constexpr size_t kMostNodes = 4096;
constexpr size_t kMostTables = 32;

struct Layout {
  static constexpr uint32_t kNoColumn = UINT32_MAX;

  struct Node {
    Bytes filler;
    Context context;
    Syntax syntax = Syntax::kOpaque;
    uint32_t column = kNoColumn;
    std::vector<uint32_t> next;  // empty at the end of a value
    uint32_t last_choice = 0;
  };
  // The records whose keys look alike. Its index is also that of its keys' column, and of its starting node.
  struct Table {
    uint64_t scope = 0;  // tables with the same one share the columns of their values
    int binary = 0;      // rises with each binary value, and falls with each other
  };
  // One visit of a node. Its position is its index times kPositionsPerField.
  struct Visit {
    uint16_t node = 0;
    uint16_t choice = 0;  // of the next
  };
  struct Row {
    uint32_t table = 0;
    // Of its key. The stamp has the next, and then comes the visit of its table's start.
    Position position = 0;
    Version written = 0;
  };

  // With `whole`, every value is one field.
  static Layout of(Bytes bytes, std::span<const RowNote> notes, bool whole);

  std::vector<Node> nodes;
  std::vector<Column> columns;
  std::vector<Table> tables;
  std::vector<Row> rows;
  std::vector<Visit> visits;

 private:
  using FinerEndings = boost::unordered_flat_map<uint64_t, Context::Ending>;  // by the columns' names

  Layout() = default;
  void add_tables(std::span<const Record> records);
  void add_rows(std::span<const Record> records, std::span<const RowNote> notes, bool whole, size_t from,
                size_t to);
  // Those that have become long enough to tell. Returns whether any is to be cut further.
  bool judge_columns();
  void forget_values();
  void add_value(const Row& row, Bytes value, Syntax syntax);
  uint32_t add_choice(uint32_t from, uint64_t scope, Syntax syntax, Bytes rest);

  FinerEndings finer_;
  boost::unordered_flat_set<uint64_t> judged_;
  boost::unordered_flat_map<uint64_t, uint32_t> node_with_;
  boost::unordered_flat_map<uint64_t, uint32_t> column_with_;
  boost::unordered_flat_map<uint32_t, uint32_t> choice_between_;
};

}  // namespace tidemark::columns
