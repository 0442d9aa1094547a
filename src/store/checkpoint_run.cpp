#include "store/checkpoint_run.h"

namespace tidemark {
namespace {

// Enough work to repay waking a thread.
constexpr size_t kPagesPerJob = 16;
// Counting a dropped page is that much quicker than saving one.
constexpr size_t kDroppedPerPage = 16;

}  // namespace

CheckpointRun::CheckpointRun(Tip& tip, PageFile& file, PageSink& sink, const Ref& saved_root,
                             const SegmentSet& avoided, CopiedLeaves copied)
    : file_(file),
      pages_(tip.unsaved_pages()),
      tree_(tip.begin_checkpoint()),
      copied_(std::move(copied)),
      saver_(file, sink, saved_root, avoided),
      dropped_(file.geometry()) {
  dropped_.leaked = tree_.leaked;
  if (const Ref& root = tree_.snapshot->root(); root.unsaved() != nullptr) stack_.push_back({root, 0});
}

void CheckpointRun::step(size_t pages, const SpareThreads& threads) {
  if (batch_.empty()) gather(pages);
  if (!batch_.empty()) return save_batch(threads);
  const size_t end = std::min(tree_.dropped.size(), counted_ + pages * kDroppedPerPage);
  for (; counted_ < end; ++counted_)
    dropped_.add(file_, tree_.dropped[counted_], [&](uint64_t record) {
      return saver_.builds_on(record) || copied_.built_on.contains(record);
    });
}

void CheckpointRun::gather(size_t pages) {
  while (!stack_.empty() && batch_.size() < pages) {
    Visit& visit = stack_.back();
    if (const Page& page = *visit.ref.unsaved(); visit.next_child < page.ref_count()) {
      if (const Ref child = page.ref(visit.next_child++); child.unsaved() != nullptr)
        stack_.push_back({child, 0});
    } else {
      batch_.push_back(visit.ref);
      stack_.pop_back();
    }
  }
}

void CheckpointRun::save_batch(const SpareThreads& threads) {
  // A page holds its children's places, so it waits for them.
  const auto is_ready = [](const Page& page) {
    for (size_t i = 0; i < page.ref_count(); ++i) {
      const Page* child = Ref{.where = page.where(i)}.unsaved();
      if (child != nullptr && child->saved_where == 0) return false;
    }
    return page.saved_where == 0;
  };
  const auto save_ready = [&](size_t from, size_t count) {
    for (size_t i = from; i < std::min(batch_.size(), from + count); ++i) {
      if (is_ready(*batch_[i].unsaved())) saver_.save(batch_[i]);
    }
  };
  if (threads.count > 0) {
    threads.share((batch_.size() + kPagesPerJob - 1) / kPagesPerJob,
                  [&](size_t job) { save_ready(job * kPagesPerJob, kPagesPerJob); });
  }
  save_ready(0, batch_.size());
  saved_ += batch_.size();
  batch_.clear();
}

}  // namespace tidemark
