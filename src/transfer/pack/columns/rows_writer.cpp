#include "transfer/pack/columns/guess.h"
#include "transfer/pack/columns/layout.h"
#include "transfer/pack/columns/rows.h"

namespace tidemark::columns {
namespace {

constexpr size_t kMostSources = 10;  // among the fields just before
constexpr size_t kMostVisitsBack = 32;

// Within the positions of a visit: a field's numbers come first. A row's has its table's before its key's.
constexpr Position kChoiceOffset = kPositionsPerField - 2;
static_assert(2 * (kMostSlots + 2) < kChoiceOffset);

class RowsWriter {
 public:
  RowsWriter(Writer& out, PackedWriter& text, Bytes records, std::span<const RowNote> notes, bool whole)
      : out_(out), text_(text), layout_(Layout::of(records, notes, whole)) {}

  bool put() {
    put_graph();
    add_choices();
    size_t numbers = 0;
    for (Column& column : layout_.columns) {
      numbers += kNumbersPerEntry * put_column(out_, text_, column, set_);
      column.fields = {};
    }
    for (Series& series : set_.all()) {
      series.varies = std::ranges::adjacent_find(series.numbers, std::not_equal_to()) != series.numbers.end();
      if (series.varies) numbers += 2 * (series.numbers.size() + Memo::numbers_for(series.numbers.size()));
    }
    if (numbers + edges_ > kMostNumbers || set_.all().size() > kMostSeries) return false;
    for (const Series& series : set_.all()) put_series(out_, series, sources_for(series));
    return true;
  }

 private:
  void put_graph() {
    for (const size_t count : {layout_.columns.size(), layout_.nodes.size(), layout_.tables.size()})
      out_.put_number(count);
    uint32_t last_column = 0;
    for (size_t index = 0; const Layout::Node& node : layout_.nodes) {
      out_.put_number(node.filler.size());
      text_.put_text(node.filler);
      out_.put_flag(node.column != Layout::kNoColumn);
      if (node.column != Layout::kNoColumn)
        out_.put_signed(uint64_t{node.column} - std::exchange(last_column, node.column) - 1);
      out_.put_number(node.next.size());
      edges_ += node.next.size();
      ++index;
      for (const uint32_t next : node.next) out_.put_signed(uint64_t{next} - index);
    }
  }

  // In the order in which the reader makes these series.
  void add_choices() {
    Series& tables = set_.add(true);
    Series& siblings = set_.add(false);
    for (size_t i = 0; i < layout_.tables.size(); ++i) stamps_.push_back(&set_.add(false));
    for (const Layout::Node& node : layout_.nodes)
      choices_.push_back(node.next.size() > 1 ? &set_.add(true) : nullptr);
    for (size_t i = 0; i < layout_.rows.size(); ++i) {
      const auto& [table, position, stamp] = layout_.rows[i];
      const Position sibling = position & 1;
      tables.add(table, position - sibling);
      siblings.add(sibling, position - sibling);
      stamps_[table]->add(stamp, position + kChoiceOffset);
      const size_t end = i + 1 < layout_.rows.size() ? layout_.rows[i + 1].position / kPositionsPerField
                                                     : layout_.visits.size();
      for (Position visit = position / kPositionsPerField + 1; visit < end; ++visit) {
        const auto [node, choice] = layout_.visits[visit];
        if (choices_[node] != nullptr)
          choices_[node]->add(choice, visit * kPositionsPerField + kChoiceOffset + sibling);
      }
    }
  }

  // Judged from one of its records: the stamp, the key, the first choice, and the fields just before it.
  std::vector<const Series*> sources_for(const Series& series) const {
    std::vector<const Series*> sources;
    if (!series.varies || series.index < 2) return sources;
    const auto offer = [&](const Series* other) {
      if (other != nullptr && other != &series && other->varies &&
          4 * other->numbers.size() >= series.numbers.size() &&
          std::ranges::find(sources, other) == sources.end())
        sources.push_back(other);
    };
    const Position position = series.positions[series.positions.size() / 2];
    const Layout::Row& row =
        std::ranges::upper_bound(layout_.rows, position | 1, {}, &Layout::Row::position)[-1];
    offer(stamps_[row.table]);
    for (const Series* other : layout_.columns[row.table].series) offer(other);
    offer(choices_[row.table]);
    const size_t most = std::min(sources.size(), kMostSources) + kMostSources;
    const size_t first = row.position / kPositionsPerField + 2;
    for (size_t visit = position / kPositionsPerField, back = 0;
         visit >= first && back < kMostVisitsBack && sources.size() < most; --visit, ++back) {
      const uint16_t node = layout_.visits[visit].node;
      for (const Series* other : layout_.columns[layout_.nodes[node].column].series) offer(other);
    }
    sources.resize(std::min(sources.size(), most));
    return sources;
  }

  Writer& out_;
  PackedWriter& text_;
  Layout layout_;
  SeriesSet set_;
  std::vector<Series*> stamps_;   // of each table
  std::vector<Series*> choices_;  // of each node that has some
  size_t edges_ = 0;
};

}  // namespace

bool put_rows(Writer& out, PackedWriter& text, Bytes records, std::span<const RowNote> notes, bool whole) {
  return RowsWriter(out, text, records, notes, whole).put();
}

}  // namespace tidemark::columns
