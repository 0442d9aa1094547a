#include "transfer/rebuild_state.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint8_t kStateFormat = 1;

void put_span(std::string& out, unsigned level, const KeyRange& range) {
  put_varint(out, level);
  put_sized(out, range.low);
  put_sized(out, range.high);
}

void read_span(ByteReader& reader, unsigned& level, KeyRange& range) {
  const uint64_t number = reader.varint();
  if (number > kMaxLevel + 1) fail(Code::kCorrupt, "a saved transfer names a page at level {}", number);
  level = static_cast<unsigned>(number);
  range.low = reader.sized();
  range.high = reader.sized();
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
    put_varint(out, page.cells.size());
    for (const Cell& cell : page.cells) put_cell(out, cell);
  }
  put_varint(out, partial_trees.size());
  for (const PartialTree& partial_tree : partial_trees) {
    put_varint(out, partial_tree.target);
    put_varint(out, partial_tree.subtrees.size());
    for (const Subtree& subtree : partial_tree.subtrees) {
      put_span(out, subtree.level, subtree.range);
      put_fixed(out, subtree.ref);
    }
  }
  return out;
}

RebuildState RebuildState::load(Bytes saved) {
  RebuildState state;
  if (saved.empty()) return state;
  ByteReader reader(saved);
  if (const auto format = reader.fixed<uint8_t>(); format != kStateFormat) {
    fail(Code::kInvalid, "a saved transfer has format {}, and this release reads format {}", format,
         kStateFormat);
  }
  state.chunks = reader.varint();
  state.done = reader.varint() != 0;
  state.cursor = reader.sized();
  for (uint64_t pages = reader.varint(); pages > 0; --pages) {
    OpenPage& page = state.open.emplace_back();
    read_span(reader, page.level, page.range);
    for (uint64_t cells = reader.varint(); cells > 0; --cells) page.cells.push_back(read_cell(reader));
  }
  for (uint64_t partial_trees = reader.varint(); partial_trees > 0; --partial_trees) {
    PartialTree& partial_tree = state.partial_trees.emplace_back(reader.varint());
    for (uint64_t subtrees = reader.varint(); subtrees > 0; --subtrees) {
      Subtree& subtree = partial_tree.subtrees.emplace_back();
      read_span(reader, subtree.level, subtree.range);
      subtree.ref = reader.fixed<Ref>();
    }
    if (partial_tree.subtrees.empty()) fail(Code::kCorrupt, "a saved transfer is malformed");
  }
  return state;
}

bool RebuildState::can_be_resumed() const {
  const auto stored = [](const auto& part) { return part.ref.unsaved() == nullptr; };
  return (!done || (!open.empty() && !open.front().cells.empty())) &&
         std::ranges::all_of(open,
                             [&](const OpenPage& page) { return std::ranges::all_of(page.cells, stored); }) &&
         std::ranges::all_of(partial_trees, [&](const PartialTree& each) {
           return std::ranges::all_of(each.subtrees, stored);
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
  }
}

const std::string& RebuildState::finished_until() const {
  return !open.empty() && open.back().level == 0 ? open.back().range.low : cursor;
}

bool RebuildState::has_passed(const PartialTree& partial_tree) const {
  return done || partial_tree.subtrees.back().range.ends_by(finished_until());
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
  if (!partial_tree.subtrees.empty()) {
    const std::string& end = partial_tree.end();
    std::erase_if(partial_trees, [&](const PartialTree& older) {
      return end.empty() || (!older.end().empty() && older.end() <= end);
    });
    partial_trees.insert(partial_trees.begin(), std::move(partial_tree));
  }
  *this = {.partial_trees = std::move(partial_trees)};
}

}  // namespace tidemark
