#include "transfer/lower_pages.h"

#include "base/give_way.h"

namespace tidemark {
namespace {

// Enough to repay waking a thread, and to keep a disk busy where each parent has one changed leaf.
constexpr size_t kParentsAtOnce = 128;
constexpr size_t kLeavesAtOnce = 512;
constexpr size_t kPagesPerJob = 16;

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
  leaves_.clear();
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
  pages_.prefetch_all(refs);
}

void LowerPages::read_leaves(SpareThreads threads, StoredLeafWriter* writer) {
  std::vector<const Ref*> refs;
  for (size_t i = 0; i < std::min(parents_read_, kParentsAtOnce) && refs.size() < kLeavesAtOnce; ++i) {
    for (const Ref& leaf : std::span(families_[i].leaves).subspan(i == 0 ? leaves_taken_ : 0))
      refs.push_back(&leaf);
  }
  leaves_.resize(refs.size());
  in_groups(threads, refs.size(), [&](size_t index) {
    try {
      auto& [page, record] = leaves_[index];
      page = pages_.load(*refs[index], Access::kOnce);
      if (writer != nullptr && can_go_stored(*page)) record = writer->record_of(*page);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the walk meets it again, and knows the key
    }
  });
}

ReadLeaf LowerPages::next_leaf(SpareThreads threads, StoredLeafWriter* writer) {
  if (!reads_leaves_) return {};
  if (leaves_.empty() && threads.count > 0) read_leaves(threads, writer);
  ++leaves_taken_;
  if (leaves_.empty()) return {};
  ReadLeaf leaf = std::move(leaves_.front());
  leaves_.pop_front();
  if (!leaves_.empty() && leaves_.front().page && writer == nullptr) warm(*leaves_.front().page);
  return leaf;
}

}  // namespace tidemark
