#include "transfer/rewritten_ranges.h"

#include "transfer/instruction.h"
#include "transfer/lower_pages.h"

namespace tidemark {
namespace {

constexpr size_t kRewriteSamples = 24;
constexpr uint64_t kRowsPerRange = 16'384;
constexpr uint64_t kLeavesPerRange = 512;
constexpr uint64_t kReadsPerPart = 1024;
// What a changed leaf adds to a raw chunk, beside its rows.
constexpr double kRawBytesPerLeaf = 32;

// Changed leaves that adjoin, by their places in their parent.
struct LeafRun {
  size_t first = 0;
  size_t end = 0;
};

// Those that take a good part of the parent. Scattered edits make many short ones.
std::vector<LeafRun> long_runs(const Floors& floors, const Subtree& parent, const Page& page) {
  std::vector<LeafRun> runs;
  for (size_t end = 0; end < page.count();) {
    const size_t first = end = next_changed(floors, parent, page, end);
    while (end < page.count() && next_changed(floors, parent, page, end) == end) ++end;
    if (end > first && 4 * (end - first) >= page.count()) runs.push_back({first, end});
  }
  return runs;
}

bool is_put_since(const Cell& cell, Version base) { return !cell.large() && cell.value_version() > base; }

// Under any other floor the receiver builds on what it has staged, and not on its base.
bool is_rewritten(const Page& leaf, const KeyRange& range, const Floors& floors, Version base) {
  size_t put = 0;
  for (size_t i = 0; i < leaf.count(); ++i) put += is_put_since(leaf.cell(i), base) ? 1 : 0;
  return 2 * put > leaf.count() && floors.at(range.low) == base;
}

// Goes down a level at a time, so that the disk is asked for all of a level's pages together.
class RewriteSampler {
 public:
  RewriteSampler(const PageSource& pages, const Floors& floors, Version base)
      : pages_(pages), floors_(floors), base_(base) {}

  RewriteSample run(const Ref& root) && {
    for (std::vector<Spot> level{{whole_tree(pages_, root), 1, kRewriteSamples, false}}; !level.empty();) {
      std::vector<Ref> refs;
      refs.reserve(level.size());
      for (const Spot& spot : level) refs.push_back(spot.subtree.ref);
      pages_.prefetch_all(refs);
      for (const Spot& spot : std::exchange(level, {})) {
        const PageHandle page = load_on_path(pages_, spot.subtree.ref, Access::kOnce, spot.subtree.range.low);
        page->is_leaf() ? add_leaf(spot, *page) : choose_children(spot, *page, level);
      }
    }
    if (sample_.leaves.empty()) return {};
    const auto raw = static_cast<double>(rows_.bytes());
    sample_.bytes = rewritten_raw_ * static_cast<double>(pack(rows_.take({})).size()) / raw;
    sample_.share = rewritten_raw_ / all_raw_;
    sample_.share_of_small = rewritten_raw_ / (all_raw_ - large_raw_);
    sample_.bytes_per_row = sample_.bytes / rewritten_rows_;
    return std::move(sample_);
  }

 private:
  struct Spot {
    Subtree subtree;
    double weight = 1;   // the pages that it stands for
    size_t samples = 0;  // to take below it
    bool in_long_run = false;
  };

  void choose_children(const Spot& parent, const Page& page, std::vector<Spot>& below) {
    std::vector<size_t> changed;
    for (size_t i = 0; (i = next_changed(floors_, parent.subtree, page, i)) < page.count(); ++i)
      changed.push_back(i);
    const auto runs = page.level() == 1 ? long_runs(floors_, parent.subtree, page) : std::vector<LeafRun>();
    const size_t taken = std::min(parent.samples, changed.size());
    for (size_t i = 0; i < taken; ++i) {
      const size_t index = changed[(2 * i + 1) * changed.size() / (2 * taken)];
      below.push_back(
          {{},
           parent.weight * static_cast<double>(changed.size()) / static_cast<double>(taken),
           (parent.samples + taken - 1) / taken,
           std::ranges::any_of(runs, [&](LeafRun run) { return run.first <= index && index < run.end; })});
      enter_child(parent.subtree, page, index, below.back().subtree);
    }
  }

  void add_leaf(const Spot& spot, const Page& leaf) {
    const KeyRange& range = spot.subtree.range;
    const bool rewritten = spot.in_long_run && is_rewritten(leaf, range, floors_, base_);
    const Version floor = floors_.at(range.low);
    all_raw_ += spot.weight * kRawBytesPerLeaf;
    double rows = 0;
    for (size_t i = 0; i < leaf.count(); ++i) {
      const Cell cell = leaf.cell(i);
      if (is_held(cell.value_version(), floor)) continue;
      const double raw =
          spot.weight * static_cast<double>(cell.key.size() + cell.value.size() + cell.large_size);
      all_raw_ += raw;
      large_raw_ += spot.weight * cell.large_size;
      if (!rewritten || cell.large()) continue;
      rewritten_raw_ += raw;
      rows += spot.weight;
      rows_.add({.op = Op::kLiteral, .record = {0, cell.key.str(), cell.value}});
    }
    rewritten_rows_ += rows;
    if (rewritten) sample_.leaves.push_back({{range, leaf.count()}, rows});
  }

  const PageSource& pages_;
  const Floors& floors_;
  const Version base_;
  RewriteSample sample_;
  InstructionWriter rows_;
  double all_raw_ = 0;
  double large_raw_ = 0;
  double rewritten_raw_ = 0;
  double rewritten_rows_ = 0;
};

}  // namespace

RewriteSample RewriteSample::of(const TargetTree& target, const Floors& floors, Version base) {
  return RewriteSampler(*target.pages, floors, base).run(target.root);
}

class RewriteFinder::Part {
 public:
  Part(RewriteFinder& finder, const PageSource& pages, size_t ranges)
      : finder_(finder), pages_(pages), most_ranges_(ranges) {}

  // Returns false if the part ends within it, which is always before a parent of leaves.
  bool visit(const Subtree& subtree) {
    if (subtree.level == 0 || subtree.range.ends_by(finder_.next_key_)) return true;
    if (subtree.level == 1 && (reads_ >= kReadsPerPart || found.size() > most_ranges_)) return false;
    const PageHandle page = load(subtree);
    if (subtree.level == 1) {
      for (const LeafRun run : long_runs(finder_.floors_, subtree, *page)) try_run(subtree, *page, run);
      finder_.next_key_ = subtree.range.high;
      return true;
    }
    Subtree child;
    for (size_t i = 0; (i = next_changed(finder_.floors_, subtree, *page, i)) < page->count(); ++i) {
      enter_child(subtree, *page, i, child);
      if (!visit(child)) return false;
    }
    return true;
  }

  std::vector<RewrittenRange> found;

 private:
  PageHandle load(const Subtree& subtree) {
    ++reads_;
    return load_on_path(pages_, subtree.ref, Access::kOnce, subtree.range.low);
  }

  [[nodiscard]] bool last_is_full() const {
    return found.back().rows >= kRowsPerRange || leaves_in_last_ >= kLeavesPerRange;
  }

  void try_run(const Subtree& parent, const Page& page, LeafRun run) {
    Subtree child;
    enter_child(parent, page, (run.first + run.end) / 2, child);
    const PageHandle leaf = load(child);
    if (!is_rewritten(*leaf, child.range, finder_.floors_, finder_.base_)) return;
    for (size_t i = run.first; i < run.end; ++i) {
      enter_child(parent, page, i, child);
      if (child.range.low < finder_.next_key_) continue;
      if (found.empty() || found.back().range.high != child.range.low || last_is_full()) {
        found.push_back({{child.range.low, {}}});
        leaves_in_last_ = 0;
      }
      found.back().range.high = child.range.high;
      found.back().rows += leaf->count();
      ++leaves_in_last_;
    }
  }

  RewriteFinder& finder_;
  const PageSource& pages_;
  const size_t most_ranges_;
  uint64_t reads_ = 0;
  uint64_t leaves_in_last_ = 0;
};

std::vector<RewrittenRange> RewriteFinder::next(const TargetTree& target, size_t ranges) {
  Part part(*this, *target.pages, ranges);
  done_ = done_ || part.visit(whole_tree(*target.pages, target.root));
  return std::move(part.found);
}

}  // namespace tidemark
