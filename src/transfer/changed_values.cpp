#include "transfer/changed_values.h"

#include "transfer/instruction.h"
#include "transfer/lower_pages.h"
#include "transfer/value_prints.h"

namespace tidemark {
namespace {

constexpr size_t kMostRangeBytes = size_t{8} << 20;
constexpr size_t kMostSamples = 32;
constexpr uint64_t kLeavesPerHalving = 512;
constexpr uint64_t kReadingPerCall = uint64_t{8} << 20;

// For a leaf: whether it is known, unread, to have no large value.
bool is_childless(const Ref& ref) {
  return ref.unsaved() != nullptr ? ref.unsaved()->ref_count() == 0 : ref.childless();
}

// Each bound is what it shares with the one before, and the rest.
class RangeWriter {
 public:
  explicit RangeWriter(std::string& out) : out_(out) {}

  void add(Bytes low, Bytes high) {
    if (out_.size() > kMostRangeBytes - 4 * kMaxKeyBytes) return;
    for (const Bytes key : {low, high}) {
      const Bound bound = Bound::of(key, last_);
      put_varint(out_, bound.shared);
      put_sized(out_, bound.rest);
      last_ = key;
    }
  }

 private:
  std::string& out_;
  std::string last_;
};

}  // namespace

class ValueFinder::Walk {
 public:
  Walk(Floors floors, Aim aim, Observer observer)
      : floors_(std::move(floors)), aim_(aim), observer_(std::move(observer)) {}

  void advance(const TargetTree& target, uint64_t pages) {
    pages_ = target.pages.get();
    reads_left_ = pages;
    done = pages_->newest_large_value() <= floors_.lowest() || visit(whole_tree(*pages_, target.root));
    if (done) end_gap({});
  }

  ChangedValues found;
  std::string next_key;
  bool done = false;

 private:
  // Returns false if the part ends within it, which is always after a parent of leaves.
  bool visit(const Subtree& subtree) {
    // If the read fails, another call goes on from here.
    if (next_key < subtree.range.low) next_key = subtree.range.low;
    const PageHandle page = load_on_path(*pages_, subtree.ref, Access::kOnce, subtree.range.low);
    if (reads_left_ > 0) --reads_left_;
    if (subtree.level == 0) {
      visit_leaf(subtree, *page);
      return true;
    }
    const auto plain = [&](size_t index) { return subtree.level == 1 && is_childless(page->ref(index)); };
    const auto changed_from = [&](size_t index) { return next_changed(floors_, subtree, *page, index); };
    size_t first = 0;
    while (first + 1 < page->count() && page->key(first + 1).compare(next_key) <= 0) ++first;
    std::vector<bool> chosen(page->count());
    for (size_t index = changed_from(first); index < page->count(); index = changed_from(index + 1)) {
      chosen[index] = subtree.level > 1 || (!plain(index) && leaves_with_values_++ % leaf_weight_ == 0);
      if (chosen[index]) pages_->prefetch(page->ref(index));
    }
    Subtree child;
    for (size_t index = first, changed = changed_from(first); index < page->count(); ++index) {
      const auto low = [&] { return index == 0 ? subtree.range.low : page->key(index).str(); };
      if (index != changed) {
        if (in_gap_ && !plain(index)) end_gap(low());
        continue;
      }
      changed = changed_from(index + 1);
      if (!chosen[index]) {
        ++found.leaves;
        if (!in_gap_) begin_gap(low());
      } else {
        enter_child(subtree, *page, index, child);
        if (!visit(child)) return false;
      }
    }
    if (subtree.level > 1) return true;
    if (aim_ == Aim::kEstimate && leaves_read_ >= kLeavesPerHalving) {
      leaves_read_ = 0;
      leaf_weight_ *= 2;
    }
    next_key = subtree.range.high;
    return reads_left_ > 0 || next_key.empty();
  }

  // A delete stamps the next cell, unless there is none in its leaf.
  void visit_leaf(const Subtree& subtree, const Page& leaf) {
    ++found.leaves;
    ++leaves_read_;
    std::string cursor = subtree.range.low;
    for (size_t index = 0; index < leaf.count(); ++index) {
      const Cell cell = leaf.cell(index);
      const std::string key = cell.key.str();
      const Version floor = floors_.at(key);
      if (!in_gap_ && !is_held(cell.stamp, floor)) begin_gap(cursor);
      move_past(cursor, cell.key);
      if (!cell.large()) continue;
      end_gap(key);
      if (is_held(cell.value_version(), floor)) continue;
      if (aim_ == Aim::kRanges) own_keys_.add(key, cursor);
      if (observer_) observer_(cell, leaf_weight_ * cell.large_size);
      count(key, leaf_weight_ * cell.large_size);
    }
    if (!in_gap_) begin_gap(cursor);
  }

  void begin_gap(Bytes low) {
    gap_low_ = low;
    in_gap_ = aim_ == Aim::kRanges;
  }

  void end_gap(Bytes high) {
    if (std::exchange(in_gap_, false) && (high.empty() || gap_low_ < high)) gaps_.add(gap_low_, high);
  }

  void count(const std::string& key, uint64_t size) {
    std::vector<std::string>& samples = found.samples;
    found.count += leaf_weight_;
    for (found.bytes += size; samples.size() * stride_ < found.bytes;) {
      samples.push_back(key);
      if (samples.size() < kMostSamples) continue;
      for (size_t i = 1; i < kMostSamples / 2; ++i) samples[i] = std::move(samples[2 * i]);
      samples.resize(kMostSamples / 2);
      stride_ *= 2;
    }
  }

  const Floors floors_;
  const Aim aim_;
  const Observer observer_;
  const PageSource* pages_ = nullptr;  // of the present part
  uint64_t reads_left_ = 0;
  RangeWriter own_keys_{found.own_keys};
  RangeWriter gaps_{found.gaps};
  bool in_gap_ = false;
  std::string gap_low_;
  uint64_t stride_ = 1;  // the bytes between samples
  uint64_t leaves_with_values_ = 0;
  uint64_t leaf_weight_ = 1;  // how many of those each one that is read stands for
  uint64_t leaves_read_ = 0;  // at that weight
};

ValueFinder::ValueFinder(Floors floors, Aim aim, Observer observer)
    : walk_(std::make_unique<Walk>(std::move(floors), aim, std::move(observer))) {}
ValueFinder::~ValueFinder() = default;

bool ValueFinder::advance(const TargetTree& target, uint64_t pages) {
  if (!done()) walk_->advance(target, pages);
  return done();
}

bool ValueFinder::done() const { return walk_->done; }
bool ValueFinder::has_passed(Bytes key) const { return done() || key < walk_->next_key; }
ChangedValues& ValueFinder::found() const { return walk_->found; }

ChangedValues ChangedValues::find(const TargetTree& target, const Floors& floors) {
  ValueFinder finder(floors, ValueFinder::Aim::kRanges);
  finder.advance(target, UINT64_MAX);
  return std::move(finder.found());
}

bool ChangedValues::read_samples(const TargetTree& target, size_t& next,
                                 const std::function<void(Bytes, Bytes)>& each) const {
  HeldTree tree(*target.pages, {whole_tree(*target.pages, target.root)});
  std::string buffer;
  for (uint64_t read = 0; next < samples.size() && read < kReadingPerCall;) {
    const std::string& key = samples[next];
    const std::optional<Cell> cell = tree.cell(key);
    const Bytes value = cell && cell->large() ? value_on_path(*target.pages, *cell, buffer) : Bytes();
    read += value.size();
    for (; next < samples.size() && samples[next] == key; ++next) {
      if (!value.empty()) each(key, value);
    }
  }
  return next == samples.size();
}

ValuePrinter::ValuePrinter(TargetTree tree, std::string ranges, uint64_t most_bytes, unsigned least_grain)
    : tree_(std::move(tree)),
      ranges_(std::move(ranges)),
      bytes_left_(most_bytes),
      least_grain_(std::clamp(least_grain, kFinestGrain, kCoarsestGrain)) {}

std::string ValuePrinter::next(size_t bytes) {
  if (!held_) held_.emplace(*tree_.pages, std::vector{whole_tree(*tree_.pages, tree_.root)});
  std::string out;
  for (uint64_t read = 0; !done() && out.size() < bytes && read < kReadingPerCall;) read += advance(out);
  return out;
}

uint64_t ValuePrinter::advance(std::string& out) {
  if (!within_) {
    rest_.low = Bound{reader_.varint(), reader_.sized()}.from(rest_.high);
    rest_.high = Bound{reader_.varint(), reader_.sized()}.from(rest_.low);
  }
  const Subtree& subtree = *held_->find(0, rest_.low);
  if (!is_childless(subtree.ref)) {
    const Page& leaf = *held_->page(0);
    for (size_t index = leaf.lower_bound(rest_.low); index < leaf.count(); ++index) {
      const Cell cell = leaf.cell(index);
      if (!cell.large()) continue;
      const std::string key = cell.key.str();
      if (!rest_.contains(key)) break;
      std::string buffer;
      put_print(out, key, value_on_path(*tree_.pages, cell, buffer), least_grain_);
      bytes_left_ -= std::min<uint64_t>(bytes_left_, cell.large_size);
      move_past(rest_.low, cell.key);
      within_ = !rest_.ends_by(rest_.low);
      return cell.large_size;
    }
  }
  rest_.low = subtree.range.high;
  within_ = !rest_.low.empty() && !rest_.ends_by(rest_.low);
  return tree_.pages->geometry().page_size;
}

}  // namespace tidemark
