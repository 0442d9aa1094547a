#include "transfer/rebuild_state.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint8_t kStateFormat = 2;  // 1 has no cut leaves or gaps

void put_range(std::string& out, const KeyRange& range) {
  put_sized(out, range.low);
  put_sized(out, range.high);
}

KeyRange read_range(ByteReader& reader) { return {std::string(reader.sized()), std::string(reader.sized())}; }

void put_span(std::string& out, unsigned level, const KeyRange& range) {
  put_varint(out, level);
  put_range(out, range);
}

void read_span(ByteReader& reader, unsigned& level, KeyRange& range) {
  const uint64_t number = reader.varint();
  if (number > kMaxLevel + 1) fail(Code::kCorrupt, "a saved transfer names a page at level {}", number);
  level = static_cast<unsigned>(number);
  range = read_range(reader);
}

void put_cell(std::string& out, const Cell& cell) {
  put_sized(out, cell.key.str());
  put_sized(out, cell.value);
  put_varint(out, cell.stamp);
  put_varint(out, cell.written);
  put_varint(out, cell.large_size);
  put_fixed(out, cell.ref);
}

Cell read_cell(ByteReader& reader) {
  Cell cell;
  cell.key.tail = reader.sized();
  cell.value = reader.sized();
  cell.stamp = reader.varint();
  cell.written = reader.varint();
  cell.large_size = static_cast<uint32_t>(reader.varint());
  cell.ref = reader.fixed<Ref>();
  return cell;
}

void put_cells(std::string& out, const Cells& cells) {
  put_varint(out, cells.size());
  for (const Cell& cell : cells) put_cell(out, cell);
}

Cells read_cells(ByteReader& reader) {
  Cells cells;
  for (uint64_t left = reader.varint(); left > 0; --left) cells.push_back(read_cell(reader));
  return cells;
}

}  // namespace

std::string RebuildState::save() const {
  std::string out;
  put_fixed(out, kStateFormat);
  put_varint(out, chunks);
  put_varint(out, done ? 1 : 0);
  put_sized(out, cursor);
  put_varint(out, open.size());
  for (const OpenPage& page : open) {
    put_span(out, page.level, page.range);
    put_cells(out, page.cells);
  }
  put_varint(out, partial_trees.size());
  for (const PartialTree& partial_tree : partial_trees) {
    put_varint(out, partial_tree.target);
    put_varint(out, partial_tree.subtrees.size());
    for (const Subtree& subtree : partial_tree.subtrees) {
      put_span(out, subtree.level, subtree.range);
      put_fixed(out, subtree.ref);
    }
    put_varint(out, partial_tree.cut_leaf ? 1 : 0);
    if (const std::optional<CutLeaf>& leaf = partial_tree.cut_leaf) {
      put_range(out, leaf->range);
      put_cells(out, leaf->cells);
    }
    put_varint(out, partial_tree.gaps.size());
    for (const KeyRange& gap : partial_tree.gaps) put_range(out, gap);
  }
  return out;
}

RebuildState RebuildState::load(Bytes saved) {
  RebuildState state;
  if (saved.empty()) return state;
  ByteReader reader(saved);
  const auto format = reader.fixed<uint8_t>();
  if (format == 0 || format > kStateFormat) {
    fail(Code::kInvalid, "a saved transfer has format {}, and this release reads up to format {}", format,
         kStateFormat);
  }
  state.chunks = reader.varint();
  state.done = reader.varint() != 0;
  state.cursor = reader.sized();
  for (uint64_t pages = reader.varint(); pages > 0; --pages) {
    OpenPage& page = state.open.emplace_back();
    read_span(reader, page.level, page.range);
    page.cells = read_cells(reader);
  }
  for (uint64_t partial_trees = reader.varint(); partial_trees > 0; --partial_trees) {
    PartialTree& partial_tree = state.partial_trees.emplace_back(reader.varint());
    for (uint64_t subtrees = reader.varint(); subtrees > 0; --subtrees) {
      Subtree& subtree = partial_tree.subtrees.emplace_back();
      read_span(reader, subtree.level, subtree.range);
      subtree.ref = reader.fixed<Ref>();
    }
    if (format > 1) {
      if (reader.varint() != 0) partial_tree.cut_leaf = CutLeaf{read_range(reader), read_cells(reader)};
      for (uint64_t gaps = reader.varint(); gaps > 0; --gaps) partial_tree.gaps.push_back(read_range(reader));
    }
    if (partial_tree.empty()) fail(Code::kCorrupt, "a saved transfer is malformed");
  }
  return state;
}

bool RebuildState::can_be_resumed() const {
  const auto stored = [](const auto& part) { return part.ref.unsaved() == nullptr; };
  return (!done || (!open.empty() && !open.front().cells.empty())) &&
         std::ranges::all_of(open,
                             [&](const OpenPage& page) { return std::ranges::all_of(page.cells, stored); }) &&
         std::ranges::all_of(partial_trees, [&](const PartialTree& each) {
           return std::ranges::all_of(each.subtrees, stored) &&
                  (!each.cut_leaf || std::ranges::all_of(each.cut_leaf->cells, stored));
         });
}

void RebuildState::for_each_root(const std::function<void(Ref&)>& visit) {
  for (OpenPage& page : open) {
    for (Cell& cell : page.cells) {
      if (page.level > 0 || cell.large()) visit(cell.ref);
    }
  }
  for (PartialTree& partial_tree : partial_trees) {
    for (Subtree& subtree : partial_tree.subtrees) visit(subtree.ref);
    if (!partial_tree.cut_leaf) continue;
    for (Cell& cell : partial_tree.cut_leaf->cells) {
      if (cell.large()) visit(cell.ref);
    }
  }
}

const std::string& RebuildState::finished_until() const {
  return !open.empty() && open.back().level == 0 ? open.back().range.low : cursor;
}

bool RebuildState::has_passed(const PartialTree& partial_tree) const {
  return done || partial_tree.last_range().ends_by(finished_until());
}

void RebuildState::abandon(Version target) {
  PartialTree partial_tree{target};
  for (size_t depth = 0; depth < open.size() && open[depth].level > 0; ++depth) {
    const OpenPage& page = open[depth];
    const std::string& end = depth + 1 < open.size() ? open[depth + 1].range.low : cursor;
    for (size_t i = 0; i < page.cells.size(); ++i) {
      KeyRange range{i == 0 ? page.range.low : page.cells[i].key.str(),
                     i + 1 < page.cells.size() ? page.cells[i + 1].key.str() : end};
      partial_tree.subtrees.push_back({page.level - 1, std::move(range), page.cells[i].ref});
    }
  }
  if (!open.empty() && open.back().level == 0 && std::ranges::any_of(open.back().cells, &Cell::large))
    partial_tree.cut_leaf = CutLeaf{{open.back().range.low, cursor}, std::move(open.back().cells)};
  if (!partial_tree.empty()) {
    const std::string& end = partial_tree.end();
    std::erase_if(partial_trees, [&](const PartialTree& older) {
      return end.empty() || (!older.end().empty() && older.end() <= end);
    });
    partial_trees.insert(partial_trees.begin(), std::move(partial_tree));
  }
  *this = {.partial_trees = std::move(partial_trees)};
}

}  // namespace tidemark
