#include "transfer/lower_pages.h"

#include <ranges>

#include "base/give_way.h"
#include "io/read_pace.h"

namespace tidemark {
namespace {

// Enough to repay waking a thread, and to keep a disk busy where each parent has one changed leaf.
constexpr size_t kParentsAtOnce = 128;
constexpr size_t kLeavesAtOnce = 512;
constexpr size_t kPagesPerJob = 16;
// The walk does not wait for a thread that has lost its core until it needs that thread's leaves.
constexpr size_t kLeavesPerBatch = 48;
constexpr size_t kBatchesPerThread = 4;

void in_groups(SpareThreads threads, size_t count, const std::function<void(size_t)>& each) {
  threads.share((count + kPagesPerJob - 1) / kPagesPerJob, [&](size_t job) {
    for (size_t i = job * kPagesPerJob; i < std::min(count, (job + 1) * kPagesPerJob); ++i) {
      give_way();
      each(i);
    }
  });
}

}  // namespace

size_t next_changed(const Floors& floors, const Subtree& parent, const Page& page, size_t index) {
  if (floors.uniform()) {
    const Version floor = floors.at({});
    while (index < page.count() && is_held(page.ref(index).birth, floor)) ++index;
    return index;
  }
  for (Subtree child; index < page.count(); ++index) {
    enter_child(parent, page, index, child);
    if (!is_held(child, floors)) break;
  }
  return index;
}

void prefetch_changed(const PageSource& pages, const Floors& floors, const Subtree& parent,
                      const Page& page) {
  for (size_t i = 0; i < page.ref_count(); ++i) {
    if (page.is_leaf()) {
      if (!is_held(page.ref(i).birth, floors.lowest(parent.range.low, parent.range.high)))
        pages.prefetch(page.ref(i));
    } else if (i = next_changed(floors, parent, page, i); i < page.count()) {
      pages.prefetch(page.ref(i));
    }
  }
}

LowerPages::LowerPages(const PageSource& pages, const Floors& floors, const Subtree& root, bool leaves)
    : pages_(pages), floors_(floors), reads_leaves_(leaves) {
  descend(root);
}

LowerPages::LowerPages(const PageSource& pages, const Floors& floors, std::span<const PageVisit> path,
                       bool leaves)
    : pages_(pages), floors_(floors), reads_leaves_(leaves) {
  for (const PageVisit& visit : path) {
    if (visit.subtree.level > 1) path_.push_back(visit);
    if (visit.subtree.level != 1) continue;
    families_.push_back({visit.subtree, visit.page, leaves_of(visit.subtree, *visit.page, visit.next)});
    begun_ = true;
  }
  rest();
}

std::vector<Ref> LowerPages::leaves_of(const Subtree& parent, const Page& page, size_t from) const {
  std::vector<Ref> leaves;
  for (size_t i = from; reads_leaves_ && (i = next_changed(floors_, parent, page, i)) < page.count(); ++i)
    leaves.push_back(page.ref(i));
  return leaves;
}

void LowerPages::descend(const Subtree& subtree) {
  path_.push_back({subtree, load_on_path(pages_, subtree.ref, Access::kOnce, subtree.range.low)});
  prefetch_changed(pages_, floors_, subtree, *path_.back().page);
}

void LowerPages::find_families() {
  while (!path_.empty() && families_.size() < parents_read_ + 2 * kParentsAtOnce) {
    auto& [subtree, page, next] = path_.back();
    next = next_changed(floors_, subtree, *page, next);
    if (next == page->count()) {
      path_.pop_back();
      continue;
    }
    Subtree child;
    enter_child(subtree, *page, next++, child);
    if (child.level == 1) {
      families_.push_back({std::move(child)});
    } else {
      descend(child);
    }
  }
}

void LowerPages::read_parents(SpareThreads threads) {
  find_families();
  const size_t count = std::min(kParentsAtOnce, families_.size() - parents_read_);
  in_groups(threads, count, [&](size_t index) {
    auto& [subtree, parent, leaves] = families_[parents_read_ + index];
    parent = load_on_path(pages_, subtree.ref, Access::kOnce, subtree.range.low);
    leaves = leaves_of(subtree, *parent, 0);
  });
  parents_read_ += count;
}

PageHandle LowerPages::next_parent(SpareThreads threads) {
  if (std::exchange(begun_, true)) {
    leaves_ahead_ -= families_.front().leaves.size();
    families_.pop_front();
    --parents_read_;
    --prefetched_;
  }
  leaves_taken_ = 0;
  if (parents_read_ <= kParentsAtOnce) read_parents(threads);
  if (leaves_ahead_ < 3 * kLeavesAtOnce) prefetch_leaves();
  return families_.front().parent;
}

void LowerPages::rest() {
  batches_.clear();
  batch_taken_ = 0;
  unbatched_.clear();
  if (begun_) {
    const auto left = std::span(families_.front().leaves).subspan(leaves_taken_);
    unbatched_.assign(left.begin(), left.end());
  }
  const size_t kept = begun_ ? 1 : 0;
  for (size_t i = kept; i < parents_read_; ++i) families_[i] = {std::move(families_[i].subtree)};
  parents_read_ = prefetched_ = kept;
  leaves_ahead_ = begun_ ? families_.front().leaves.size() : 0;
}

// Many at once, since it waits for their patches.
void LowerPages::prefetch_leaves() {
  std::vector<Ref> refs;
  for (; prefetched_ < parents_read_ && leaves_ahead_ + refs.size() < 5 * kLeavesAtOnce; ++prefetched_)
    refs.insert(refs.end(), families_[prefetched_].leaves.begin(), families_[prefetched_].leaves.end());
  leaves_ahead_ += refs.size();
  unbatched_.insert(unbatched_.end(), refs.begin(), refs.end());
  pages_.prefetch_all(refs);
}

void LowerPages::read(Batch& batch, StoredLeafWriter* writer) const {
  batch.begun = true;
  for (const Ref& ref : batch.refs) {
    give_way();
    auto& [page, record] = batch.leaves.emplace_back();
    try {
      page = pages_.load(ref, Access::kOnce);
      if (writer != nullptr && can_go_stored(*page)) record = writer->record_of(*page);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the walk meets it again, and knows the key
    }
  }
  batch.done = true;
}

void LowerPages::start_batches(SpareThreads threads, StoredLeafWriter* writer) {
  while (batches_.size() < kBatchesPerThread * threads.count && !unbatched_.empty()) {
    const auto end = unbatched_.begin() + std::min<ptrdiff_t>(kLeavesPerBatch, std::ssize(unbatched_));
    batches_.emplace_back().refs.assign(unbatched_.begin(), end);
    unbatched_.erase(unbatched_.begin(), end);
  }
  for (Batch& batch : batches_) {
    if (batch.begun || batch.task) continue;
    batch.task.emplace(threads.count > 0 ? threads.executor : nullptr,
                       [this, &batch, writer, patient = PatientReads::active()] {
                         std::optional<PatientReads> as_its_owner;
                         if (patient) as_its_owner.emplace();
                         read(batch, writer);
                       });
    batch.task->request();
  }
}

// While another thread has it, this one reads the later ones.
void LowerPages::await_first_batch() {
  Batch& first = batches_.front();
  for (Batch& batch : batches_) {
    if (!first.done && !batch.begun) batch.task->finish();
  }
  if (first.task) first.task->finish();
}

void LowerPages::pause() {
  for (Batch& batch : std::views::reverse(batches_)) batch.task.reset();
}

ReadLeaf LowerPages::next_leaf(SpareThreads threads, StoredLeafWriter* writer) {
  if (!reads_leaves_) return {};
  ++leaves_taken_;
  if (batch_taken_ == 0) {
    start_batches(threads, writer);
    if (batches_.empty()) {
      unbatched_.pop_front();
      return {};
    }
    await_first_batch();
  }
  std::vector<ReadLeaf>& leaves = batches_.front().leaves;
  ReadLeaf leaf = std::move(leaves.at(batch_taken_++));
  if (batch_taken_ == batches_.front().refs.size()) {
    batches_.pop_front();
    batch_taken_ = 0;
  } else if (leaves.at(batch_taken_).page && writer == nullptr) {
    warm(*leaves[batch_taken_].page);
  }
  return leaf;
}

}  // namespace tidemark
