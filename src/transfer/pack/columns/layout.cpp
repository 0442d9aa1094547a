#include "transfer/pack/columns/layout.h"

#include "base/give_way.h"
#include "transfer/pack/columns/column_sample.h"
#include "transfer/pack/columns/text_hash.h"

namespace tidemark::columns {
namespace {

constexpr size_t kRowsPerTurn = 64;
constexpr size_t kPartJudged = 8;
// Keys of many looks, in short runs, are names or paths, whose looks say nothing of their records.
constexpr size_t kFewLooks = 8;
constexpr size_t kShortestRuns = 12;
constexpr size_t kChoicesTried = 6;
constexpr size_t kLongestKeyLooked = 100;

struct KeyLook {
  uint64_t scope = 0;  // a hash of its punctuation
  uint64_t table = 0;  // and of its first words in small letters
  size_t parent = 0;   // the size up to its last punctuation
};

KeyLook look_of(Bytes key) {
  enum Kind : uint8_t { kOther, kSmall, kPunctuation, kBinary };
  static constexpr auto kKinds = [] {
    std::array<Kind, 256> kinds{};
    for (size_t byte = 0; byte < ' '; ++byte) kinds[byte] = kBinary;
    for (size_t byte = 'a'; byte <= 'z'; ++byte) kinds[byte] = kSmall;
    for (const char byte : Bytes("/:|#")) kinds[byte] = kPunctuation;
    return kinds;
  }();
  if (key.size() > kLongestKeyLooked) return {};
  KeyLook look;
  for (size_t at = 0, words = 0; at < key.size(); ++at) {
    const Kind kind = kKinds[static_cast<uint8_t>(key[at])];
    if (kind < kPunctuation) continue;
    if (kind == kBinary) return {};
    look.scope = look.scope * 131 + static_cast<uint8_t>(key[at]);
    const Bytes word = key.substr(look.parent, at - look.parent);
    if (words < 2 && std::ranges::all_of(word, [](char byte) { return byte > '9' || byte == '-'; }))
      look.table = mix(look.table, TextHash()(word)), ++words;
    look.parent = at + 1;
  }
  look.table = mix(look.table, look.scope);
  return look;
}

// Among binary values, some look like text or a message by chance.
Syntax syntax_in(Layout::Table& table, Bytes value) {
  const Syntax syntax = syntax_of(value);
  table.binary = std::clamp(table.binary + (syntax >= Syntax::kWords ? 2 : -1), 0, 32);
  return table.binary > 8 && syntax < Syntax::kWords ? binary_syntax_of(value) : syntax;
}

// Of its column. Fields with different endings never share one.
uint64_t name_of(const Context& context, uint64_t scope) {
  const uint64_t place = context.depth << 16 | context.index << 8 | context.part;
  return mix(mix(mix(scope, context.name), context.path), place) << 4 | context.ending;
}

Column::Content content_of(Context::Ending ending) {
  switch (ending) {
    case Context::kAllLeft:
      return Column::kOpaque;
    case Context::kVarint:
      return Column::kVarints;
    case Context::kFourBytes:
    case Context::kEightBytes:
      return Column::kFixed;
    case Context::kSized:
      return Column::kSized;
    default:
      return Column::kText;
  }
}

}  // namespace

Layout Layout::of(Bytes bytes, std::span<const RowNote> notes, bool whole) {
  std::vector<Record> records(notes.size());
  ByteReader reader(bytes);
  for (Record& record : records) record = read_record(reader);
  TIDEMARK_CHECK(reader.done());
  Layout layout;
  layout.add_tables(records);
  const auto add_rows = [&](size_t from, size_t to) { layout.add_rows(records, notes, whole, from, to); };
  // Cutting a column further means starting again, so most are judged early.
  for (size_t done = 0; const size_t end : {records.size() / kPartJudged, records.size()}) {
    add_rows(std::exchange(done, end), end);
    if (!layout.judge_columns()) continue;
    layout.forget_values();
    add_rows(0, end);
  }
  return layout;
}

bool Layout::judge_columns() {
  bool cuts = false;
  for (const Column& column : columns) {
    const auto ending = static_cast<Context::Ending>(column.name & 15);
    if (ending >= Context::kPiece || !may_be_cut(column) || !judged_.insert(column.name).second) continue;
    if (const auto finer = finer_ending_for(column)) cuts |= finer_.emplace(column.name, *finer).second;
  }
  return cuts;
}

void Layout::forget_values() {
  nodes.assign(tables.size(), {});
  columns.resize(tables.size());
  for (Column& keys : columns) keys.fields.clear();
  for (Table& table : tables) table.binary = 0;
  visits.clear();
  node_with_.clear();
  column_with_.clear();
  choice_between_.clear();
}

void Layout::add_rows(std::span<const Record> records, std::span<const RowNote> notes, bool whole,
                      size_t from, size_t to) {
  // Growing step by step would copy them all, into pages that are yet to be touched.
  if (from > 0) {
    const auto reserve = [&](auto& items) { items.reserve(items.size() * to / from * 9 / 8); };
    reserve(visits);
    for (Column& column : columns) reserve(column.fields);
  }
  for (size_t i = from; i < to; ++i) {
    if (i % kRowsPerTurn == 0) give_way();
    const auto& [stamp, key, value] = records[i];
    Row& row = rows[i];
    row.position = static_cast<Position>(visits.size()) * kPositionsPerField | (row.position & 1);
    columns[row.table].fields.push_back({key.data(), static_cast<uint32_t>(key.size()), row.position + 2});
    visits.push_back({UINT16_MAX});
    row.written = stamp - notes[i].age;
    if (notes[i].op == Op::kRestamp) {
      TIDEMARK_CHECK(value.empty());
      continue;
    }
    const bool is_patch = notes[i].op == Op::kPatchBytes || notes[i].op == Op::kBorrow;
    add_value(row, value, whole || is_patch ? Syntax::kOpaque : syntax_in(tables[row.table], value));
  }
}

void Layout::add_tables(std::span<const Record> records) {
  std::vector<KeyLook> looks;
  looks.reserve(records.size());
  rows.reserve(records.size());
  size_t runs = 0;
  std::vector<uint64_t> distinct;
  Bytes last_parent;
  for (const Record& record : records) {
    const KeyLook& look = looks.emplace_back(look_of(record.key));
    if (looks.size() == 1 || look.table != (&look)[-1].table) {
      ++runs;
      if (distinct.size() <= kFewLooks && !std::ranges::count(distinct, look.table))
        distinct.push_back(look.table);
    }
    const Bytes parent = record.key.substr(0, look.parent);
    rows.push_back({0, same_text(parent, std::exchange(last_parent, parent)) ? 1U : 0U});
  }
  const bool alike = distinct.size() > kFewLooks && runs > records.size() / kShortestRuns;
  boost::unordered_flat_map<uint64_t, uint32_t> table_with;
  for (size_t i = 0; i < records.size(); ++i) {
    if (i > 0 && (alike || looks[i].table == looks[i - 1].table)) {
      rows[i].table = rows[i - 1].table;
      continue;
    }
    const bool full = tables.size() == kMostTables;
    rows[i].table = table_with.try_emplace(looks[i].table, tables.size() - (full ? 1 : 0)).first->second;
    if (rows[i].table < tables.size()) continue;
    tables.push_back({looks[i].scope});
    columns.push_back({Column::kKeys});
    nodes.emplace_back();
  }
}

void Layout::add_value(const Row& row, Bytes value, Syntax syntax) {
  const Position sibling = row.position & 1;
  const char* at = value.data();
  const char* const end = at + value.size();
  for (uint32_t current = row.table;;) {
    const char* field = nullptr;
    const char* after = nullptr;
    const auto fits = [&](uint32_t choice) {
      const Node& next = nodes[nodes[current].next[choice]];
      if (next.syntax != syntax || next.filler.size() > static_cast<size_t>(end - at) ||
          !same_text(next.filler, {at, next.filler.size()}))
        return false;
      after = field_end(next.context.ending, field = at + next.filler.size(), end);
      return after != nullptr && (after != at || next.context.ending == Context::kNoField);
    };
    uint32_t choice = nodes[current].last_choice;
    const size_t known = std::min(nodes[current].next.size(), kChoicesTried);
    if (known == 0 || !fits(choice)) {
      for (choice = 0; choice < known && (choice == nodes[current].last_choice || !fits(choice));) ++choice;
      if (choice == known) {
        choice = add_choice(current, tables[row.table].scope, syntax, {at, end});
        const Node& next = nodes[nodes[current].next[choice]];
        syntax = next.syntax;
        after = field_end(next.context.ending, field = at + next.filler.size(), end);
      }
      nodes[current].last_choice = choice;
    }
    visits.push_back({static_cast<uint16_t>(current), static_cast<uint16_t>(choice)});
    current = nodes[current].next[choice];
    if (nodes[current].column == kNoColumn) return;
    columns[nodes[current].column].fields.push_back(
        {field, static_cast<uint32_t>(after - field),
         static_cast<Position>(visits.size()) * kPositionsPerField + sibling});
    at = after;
  }
}

uint32_t Layout::add_choice(uint32_t from, uint64_t scope, Syntax syntax, Bytes rest) {
  Node node{{}, nodes[from].context, syntax};
  const char* field = pass_filler(syntax, node.context, rest.begin(), rest.end());
  for (auto finer = finer_.end(); (finer = finer_.find(name_of(node.context, scope))) != finer_.end();)
    field = enter_field(node.context, finer->second, field, rest.end());
  node.filler = {rest.begin(), field};
  const Context::Ending ending = node.context.ending;
  if (ending == Context::kNoField) node.context = {};
  const uint64_t column = name_of(node.context, scope);
  uint64_t hash =
      mix(mix(mix(column, node.context.parent), TextHash()(node.filler)), static_cast<uint64_t>(syntax));
  auto found = node_with_.find(hash);
  // Hashes may meet by chance, and only these must be the same for the bytes to come back.
  const auto same = [&](const Node& other) {
    return other.filler == node.filler && other.context.ending == ending && other.syntax == syntax;
  };
  while (found != node_with_.end() && !same(nodes[found->second])) found = node_with_.find(++hash);
  if (found == node_with_.end()) {
    if (nodes.size() >= kMostNodes - 2 * kMostTables && syntax != Syntax::kOpaque)
      return add_choice(from, scope, Syntax::kOpaque, rest);
    if (ending != Context::kNoField) {
      const auto [entry, added] = column_with_.try_emplace(column, columns.size());
      if (added) columns.push_back({content_of(ending), column});
      node.column = entry->second;
    }
    found = node_with_.emplace(hash, nodes.size()).first;
    nodes.push_back(std::move(node));
  }
  const auto [entry, added] =
      choice_between_.try_emplace(from << 16 | found->second, nodes[from].next.size());
  if (added) nodes[from].next.push_back(found->second);
  return entry->second;
}

}  // namespace tidemark::columns
