#include "transfer/unchanged_ranges.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint64_t kUnchangedPerBlock = 16;
// Fewer rows cost less to send than to name.
constexpr size_t kLeastUnchangedRows = 3;
constexpr uint64_t kUnchangedReadingPerCall = uint64_t{16} << 20;

void put_bound_after(std::string& out, Bytes before, Bytes bound) {
  const size_t shared = common_prefix(before, bound);
  put_varint(out, shared);
  put_sized(out, bound.substr(shared));
}

// Turns the bound before into the next.
void read_next_bound(ByteReader& reader, std::string& bound) {
  const uint64_t shared = reader.varint();
  const Bytes rest = reader.sized();
  if (shared > bound.size() || shared + rest.size() > kMaxKeyBytes + 1)
    fail(Code::kCorrupt, "a bound of an unchanged range is malformed");
  bound.resize(shared);
  bound += rest;
}

}  // namespace

void UnchangedRanges::add(Bytes printed) {
  KeyRange range;
  for (ByteReader reader(printed); !reader.done(); ++count_) {
    read_next_bound(reader, range.low = last_high_);
    read_next_bound(reader, range.high = range.low);
    if (range.ends_by(range.low) || (count_ > 0 && (last_high_.empty() || range.low <= last_high_)))
      fail(Code::kCorrupt, "unchanged ranges are out of order");
    const bool begins_block = count_ % kUnchangedPerBlock == 0;
    if (begins_block) {
      if (count_ > 0) blocks_.back().bounds.shrink_to_fit();
      blocks_.push_back({range.low, {}});
      memory_bytes_ += 3 * sizeof(Block) / 2 + range.low.size();
    }
    std::string& bounds = blocks_.back().bounds;
    const size_t before = bounds.size();
    if (!begins_block) put_bound_after(bounds, last_high_, range.low);
    put_bound_after(bounds, range.low, range.high);
    memory_bytes_ += bounds.size() - before;
    last_high_ = range.high;
  }
}

bool UnchangedRanges::cover(Bytes low, Bytes high) const {
  const auto after = std::ranges::upper_bound(blocks_, low, std::less(), &Block::low);
  if (after == blocks_.begin()) return false;
  thread_local std::string bound;
  bound = std::prev(after)->low;
  for (ByteReader reader(std::prev(after)->bounds); bound <= low; read_next_bound(reader, bound)) {
    read_next_bound(reader, bound);
    if (bound.empty()) return true;
    if (low < bound) return !high.empty() && high <= bound;
    if (reader.done()) break;
  }
  return false;
}

std::string UnchangedPrinter::next(size_t bytes) {
  if (!std::exchange(begun_, true)) walk_.open_root(whole_tree(*tree_.pages, tree_.root));
  for (uint64_t read = 0; !walk_.path().empty();) {
    if (out_.size() >= bytes || read >= kUnchangedReadingPerCall) return std::exchange(out_, {});
    const PageVisit& visit = walk_.top();
    if (visit.page->is_leaf()) {
      pass_leaf(*visit.page, visit.subtree.range);
      walk_.close();
    } else if (walk_.pass_held(); visit.next == visit.page->count()) {
      walk_.close();
    } else {
      walk_.open_child({});
      read += tree_.pages->geometry().page_size;
    }
  }
  if (from_) print_until({});
  from_.reset();
  return std::exchange(out_, {});
}

// A stamp stands for its cell and the gap before it. Nothing stands for the gap after the last cell, so that
// is always left out, and with it the leaf.
void UnchangedPrinter::pass_leaf(const Page& leaf, const KeyRange& range) {
  std::string gap = range.low;
  size_t rows = *from_ < range.low ? kLeastUnchangedRows : 0;
  for (size_t i = 0; i < leaf.count(); ++i) {
    const std::string past = leaf.key(i).str() + '\0';
    if (leaf.stamp(i) > since_ || past == range.high) {
      if (std::exchange(rows, 0) >= kLeastUnchangedRows) print_until(gap);
      from_ = past;
    } else {
      ++rows;
    }
    gap = past;
  }
  if (rows >= kLeastUnchangedRows) print_until(gap);
  from_ = range.high.empty() ? std::nullopt : std::optional(range.high);
}

void UnchangedPrinter::print_until(Bytes high) {
  put_bound_after(out_, last_high_, *from_);
  put_bound_after(out_, *from_, high);
  last_high_ = high;
}

}  // namespace tidemark
