#include "transfer/changed_values.h"

#include "transfer/instruction.h"
#include "transfer/lower_pages.h"
#include "transfer/value_prints.h"

namespace tidemark {
namespace {

constexpr size_t kMostRangeBytes = size_t{8} << 20;
constexpr size_t kMostSamples = 32;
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

class Finder {
 public:
  Finder(const PageSource& pages, const Floors& floors, ChangedValues& found)
      : pages_(pages), floors_(floors), found_(found), own_keys_(found.own_keys), gaps_(found.gaps) {}

  void run(const Ref& root) {
    visit(whole_tree(pages_, root));
    end_gap({});
  }

 private:
  void visit(const Subtree& subtree) {
    const PageHandle page = load_on_path(pages_, subtree.ref, Access::kOnce, subtree.range.low);
    if (subtree.level == 0) return visit_leaf(subtree, *page);
    const auto plain = [&](size_t index) { return subtree.level == 1 && is_childless(page->ref(index)); };
    const auto changed_from = [&](size_t index) { return next_changed(floors_, subtree, *page, index); };
    for (size_t index = changed_from(0); index < page->count(); index = changed_from(index + 1)) {
      if (!plain(index)) pages_.prefetch(page->ref(index));
    }
    Subtree child;
    for (size_t index = 0, changed = changed_from(0); index < page->count(); ++index) {
      const auto low = [&] { return index == 0 ? subtree.range.low : page->key(index).str(); };
      if (index != changed) {
        if (in_gap_ && !plain(index)) end_gap(low());
        continue;
      }
      changed = changed_from(index + 1);
      if (plain(index)) {
        ++found_.leaves;
        if (!in_gap_) begin_gap(low());
      } else {
        enter_child(subtree, *page, index, child);
        visit(child);
      }
    }
  }

  // A delete stamps the next cell, unless there is none in its leaf.
  void visit_leaf(const Subtree& subtree, const Page& leaf) {
    ++found_.leaves;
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
      own_keys_.add(key, cursor);
      count(key, cell.large_size);
    }
    if (!in_gap_) begin_gap(cursor);
  }

  void begin_gap(Bytes low) {
    gap_low_ = low;
    in_gap_ = true;
  }

  void end_gap(Bytes high) {
    if (std::exchange(in_gap_, false) && (high.empty() || gap_low_ < high)) gaps_.add(gap_low_, high);
  }

  void count(const std::string& key, uint64_t size) {
    std::vector<std::string>& samples = found_.samples;
    ++found_.count;
    for (found_.bytes += size; samples.size() * stride_ < found_.bytes;) {
      samples.push_back(key);
      if (samples.size() < kMostSamples) continue;
      for (size_t i = 1; i < kMostSamples / 2; ++i) samples[i] = std::move(samples[2 * i]);
      samples.resize(kMostSamples / 2);
      stride_ *= 2;
    }
  }

  const PageSource& pages_;
  const Floors& floors_;
  ChangedValues& found_;
  RangeWriter own_keys_;
  RangeWriter gaps_;
  bool in_gap_ = false;
  std::string gap_low_;
  uint64_t stride_ = 1;  // the bytes between samples
};

}  // namespace

ChangedValues ChangedValues::find(const TargetTree& target, const Floors& floors) {
  ChangedValues found;
  if (target.pages->newest_large_value() > floors.lowest())
    Finder(*target.pages, floors, found).run(target.root);
  return found;
}

void ChangedValues::read_samples(const TargetTree& target,
                                 const std::function<void(Bytes, Bytes)>& each) const {
  HeldTree tree(*target.pages, {whole_tree(*target.pages, target.root)});
  std::string value;
  for (Bytes last; const std::string& key : samples) {
    if (std::exchange(last, key) != key) value_on_path(*target.pages, tree.cell(key).value(), value);
    each(key, value);
  }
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
