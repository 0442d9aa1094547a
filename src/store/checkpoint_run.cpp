#include "store/checkpoint_run.h"

#include "base/prefetch.h"

namespace tidemark {
namespace {

// Enough work to repay waking a thread.
constexpr size_t kPagesPerJob = 12;
// Counting a dropped page is that much quicker than saving one.
constexpr size_t kDroppedPerPage = 16;

}  // namespace

CheckpointRun::CheckpointRun(Tip& tip, PageFile& file, PageSink& sink, const PageSaver::Plan& plan,
                             CopiedLeaves copied)
    : file_(file),
      pages_(tip.unsaved_pages()),
      tree_(tip.begin_checkpoint()),
      copied_(std::move(copied)),
      saver_(file, sink, plan),
      dropped_(file.geometry()) {
  dropped_.leaked = tree_.leaked;
  if (const Ref& root = tree_.snapshot->root(); root.unsaved() != nullptr) stack_.push_back({root, 0});
}

void CheckpointRun::begin_to_stack() {
  if (tree_.blind.changes == 0 || std::exchange(stacks_, true)) return;
  boost::unordered_flat_set<uint64_t> dropped(tree_.dropped.singles.begin(), tree_.dropped.singles.end());
  for (const uint64_t where : copied_.passed) dropped.erase(where);
  saver_.stack_on(std::move(dropped));
}

void CheckpointRun::step(size_t pages, const SpareThreads& threads) {
  // Blind steps have not read the patches that it replaces. In the order of the keys, each would be an
  // operation.
  if (tree_.blind.changes != 0 && !old_patches_ && !stacks_)
    old_patches_.emplace(OrderedReads::of_patches(file_.records(), tree_.dropped.singles));
  if (old_patches_ && !stacks_ && old_patches_->step()) return;
  if (batch_.empty()) gather(pages);
  if (!batch_.empty()) return save_batch(threads);
  count_dropped(pages * kDroppedPerPage, threads);
}

void CheckpointRun::count_dropped(size_t most_pages, const SpareThreads& threads) {
  std::vector<uint64_t> places = uncounted_.next(most_pages);
  dropped_.use.add_pages_alone(
      std::erase_if(places, [&](uint64_t where) { return saver_.inherited().contains(where); }));
  const size_t pages = places.size();
  const auto still_needed = [&](uint64_t record) {
    return saver_.builds_on(record) || copied_.built_on.contains(record);
  };
  std::vector<uint64_t> stacks;
  std::ranges::copy_if(places, std::back_inserter(stacks), [&](uint64_t where) {
    return FileLayout::stack_height(where) != 0 && !copied_.folded.contains(where);
  });
  file_.records().prefetch_chains(std::move(stacks), Links::kPatches);
  std::vector parts(threads.count, DroppedRecords(file_.geometry()));
  const size_t jobs = parts.size() + 1;
  threads.share(jobs, [&](size_t job) {
    DroppedRecords& part = job < parts.size() ? parts[job] : dropped_;
    const size_t first = job * pages / jobs;
    const auto own = std::span<const uint64_t>(places).subspan(first, (job + 1) * pages / jobs - first);
    in_runs(own, RecordFile::kExpectedAtOnce, [&](std::span<const uint64_t> run) {
      file_.expect_to_drop(run);
      for (const uint64_t where : run) part.add(file_, where, still_needed, copied_.old_chain(where));
    });
  });
  for (const DroppedRecords& part : parts) dropped_.add(part);
  dropped_.leaked |= uncounted_.leaked() || saver_.met_damage();
}

void CheckpointRun::gather(size_t pages) {
  while (!stack_.empty() && batch_.size() < pages) {
    Visit& visit = stack_.back();
    if (const Page& page = *visit.ref.unsaved(); visit.next_child < page.ref_count()) {
      if (visit.next_child == 0) page.prefetch_unsaved_children();
      const size_t index = visit.next_child++;
      if ((page.where(index) & Ref::kInMemory) != 0) stack_.push_back({page.ref(index), 0});
    } else {
      batch_.push_back(visit.ref);
      stack_.pop_back();
    }
  }
  saver_.prefetch_for(batch_);
}

void CheckpointRun::save_batch(const SpareThreads& threads) {
  // A page holds its children's places, so it waits for them.
  const auto is_ready = [](const Page& page) {
    if (page.saved_where != 0) return false;
    for (size_t i = 0; i < page.ref_count(); ++i) {
      const Page* child = Ref{.where = page.where(i)}.unsaved();
      if (child != nullptr && child->saved_where == 0) return false;
    }
    return true;
  };
  const auto save_ready = [&](size_t from, size_t end) {
    in_runs(std::span<const Ref>(batch_).subspan(from, end - from), RecordFile::kExpectedAtOnce,
            [&](std::span<const Ref> run) {
              saver_.expect(run);
              for (const Ref& ref : run) {
                if (is_ready(*ref.unsaved())) saver_.save(ref);
              }
            });
  };
  if (threads.count > 0) {
    // A parent whose children are in two jobs is left for this thread alone.
    std::vector<size_t> starts{0};
    for (size_t end = 1; end <= batch_.size(); ++end) {
      const bool after_parent = batch_[end - 1].unsaved()->ref_count() > 0;
      if (end == batch_.size() || end - starts.back() >= (after_parent ? 1 : 4) * kPagesPerJob)
        starts.push_back(end);
    }
    threads.share(starts.size() - 1, [&](size_t job) { save_ready(starts[job], starts[job + 1]); });
  }
  save_ready(0, batch_.size());
  saved_ += batch_.size();
  batch_.clear();
}

}  // namespace tidemark
