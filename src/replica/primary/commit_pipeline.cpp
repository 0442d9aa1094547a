#include "replica/primary/commit_pipeline.h"

#include <algorithm>
#include <atomic>
#include <ranges>

#include "io/descriptor_reserve.h"
#include "page/page_pool.h"

namespace tidemark {
namespace {

// A caller with this many probably has more to read, and probing would take over half of its time.
constexpr size_t kEditsProbedByLoader = 48;
// To list more would keep the caller from its other clients for over a millisecond.
constexpr size_t kOperationsListedByCaller = 100'000;
constexpr size_t kLeastBatchEdits = 256;
// A larger batch leaves the processor's cache, and costs more when a split makes the writer do it again
// alone.
constexpr size_t kMostBatchEdits = 2048;
// Of a free caller. With more, it is better off reading the next commits while these are written.
constexpr size_t kMostEditsOnCaller = 32;
// So many commits in one sync show a load several times the usual.
constexpr size_t kCrowdedSync = 24;
constexpr size_t kMostEntriesPrefetched = 128;
constexpr int kBatchesPerTask = 64;
constexpr Duration kPoll = std::chrono::milliseconds(1);

Error outcome_unknown(const Error& cause) {
  return {
      cause.code(),
      fmt::format("{}; this commit may or may not survive, so send it again with the same ID", cause.what())};
}

Error disk_is_full() {
  return {Code::kNoSpace, lately_out_of_descriptors()
                              ? kOutOfDescriptors
                              : "the disk is full; free some room, then send the commit again"};
}

size_t edits_in(const Commit& commit) {
  return commit.count(Operation::Kind::kPut) + commit.count(Operation::Kind::kErase) +
         commit.count(Operation::Kind::kEraseRange);
}

// The results of a call that became several entries.
struct Gathering {
  CommitDone done;
  std::vector<CommitResult> results;
  std::atomic<size_t> missing;

  void add(size_t first, std::vector<CommitResult> part) {
    std::ranges::move(part, results.data() + first);
    if (missing.fetch_sub(part.size()) == part.size()) done(std::move(results));
  }
};

}  // namespace

CommitPipeline::CommitPipeline(Store& store, Clock& clock, Scheduler& scheduler,
                               const ReplicaOptions& options, Hooks hooks)
    : store_(store),
      clock_(clock),
      tuning_(options.tuning),
      batch_edits_(
          std::max<size_t>(kLeastBatchEdits, options.store.cache_bytes / store.geometry().page_size / 64)),
      most_loads_(options.store.most_commit_pages(store.geometry())),
      hooks_(std::move(hooks)),
      writers_(scheduler.make_prompt_executor("commit", 3)),
      editors_(scheduler.make_prompt_executor("edit", std::max(tuning_.edit_threads, 1U))),
      loaders_(scheduler.make_prompt_executor("load", tuning_.loader_threads)),
      room_wait_(clock, hooks_.needs_room) {}

void CommitPipeline::stop() {
  loaders_->stop();
  writers_->stop();
  editors_->stop();
}

// An entry is written whole, so one with several wide commits would hold the pages of them all in memory.
void CommitPipeline::submit(std::vector<Commit> commits, CommitDone done, Caller caller) {
  const auto end_of_entry = [&](size_t first) {
    size_t next = first;
    for (size_t edits = 0; next < commits.size(); ++next) {
      edits += edits_in(commits[next]);
      if (next > first && edits * kPagesPerEdit > most_loads_) break;
    }
    return next;
  };
  if (end_of_entry(0) == commits.size()) return enqueue(std::move(commits), std::move(done), caller);

  const auto gathering =
      std::make_shared<Gathering>(std::move(done), std::vector<CommitResult>(commits.size()), commits.size());
  for (size_t first = 0, next = 0; first < commits.size(); first = next) {
    next = end_of_entry(first);
    enqueue(
        {std::make_move_iterator(commits.data() + first), std::make_move_iterator(commits.data() + next)},
        [gathering, first](std::vector<CommitResult> part) { gathering->add(first, std::move(part)); },
        Caller::kBusy);
  }
}

void CommitPipeline::enqueue(std::vector<Commit> commits, CommitDone done, Caller caller) {
  const auto entry = std::make_shared<Entry>(std::move(commits), std::move(done));
  entry->count = entry->commits.size();
  entry->results.reserve(entry->count);  // here, so that the writer shares no allocator lock with callers
  for (const Commit& commit : entry->commits) {
    entry->bytes += commit.encoded().size();
    entry->edits += edits_in(commit);
    entry->operations += commit.size();
  }
  entry->most_cold = std::min(entry->operations, most_loads_);
  if (entry->operations <= kOperationsListedByCaller) {
    entry->cold = operations_of(*entry);
    entry->probed = entry->edits < kEditsProbedByLoader || entry->count == 1;
    if (entry->probed) drop_warm(entry->cold);
    entry->most_cold = entry->cold.size();
  }
  const size_t loads = entry->loads_left = entry->probed ? loads_for(*entry) : 1;

  Lock lock(mutex_);
  if (closed_) {
    const Error why = *closed_;
    lock.unlock();
    end({entry}, why);
    return;
  }
  if (idle()) moved_at_ = clock_.now();
  const bool here = caller == Caller::kFree && loads == 0 && entry->edits <= kMostEditsOnCaller && idle();
  arrived_.push_back(entry);
  if (here) {
    write_batch(lock);
    if (can_sync()) return sync_written(lock, 0);
  }
  if (entry->most_cold > 0) unloaded_.push_back(entry);
  const Entries loadable = take_loadable();
  summon(lock);
  load(loadable);
}

void CommitPipeline::close(const Error& why) {
  Lock lock(mutex_);
  closed_ = why;
  const Entries unwritten = take_all(arrived_);
  unloaded_.clear();
  lock.unlock();
  end(unwritten, why);
}

bool CommitPipeline::can_write() const {
  return !writing_ && !arrived_.empty() && arrived_.front()->loads_left == 0;
}

void CommitPipeline::summon(Lock& lock) {
  const bool needed = (can_write() || can_sync()) && !std::exchange(summoned_, true);
  lock.unlock();
  if (needed) writers_->post([this] { work(); });
}

void CommitPipeline::work() {
  Lock lock(mutex_);
  summoned_ = false;
  if (!can_sync()) keep_writing(lock);
  if (can_sync()) return sync_written(lock, kBatchesPerTask);
  summon(lock);
}

// While commits keep arriving, the writer stays on its core, where the top of the tree is cached.
void CommitPipeline::keep_writing(Lock& lock) {
  for (int batches = 0; batches < kBatchesPerTask && can_write(); ++batches) {
    write_batch(lock);
  }
}

void CommitPipeline::write_batch(Lock& lock) {
  writing_ = true;
  summon(lock);
  if (hooks_.must_wait()) {
    lock.lock();
    return resume_after(kPoll, writing_);
  }
  std::optional<Error> failure;
  if (sync_lacks_room_) {
    // Once written, it could be neither acknowledged nor refused.
    failure = disk_is_full();
  } else if (store_.upkeep().needs_checkpoint_first()) {
    const StoreStats stats = store_.stats();
    if (stats.write_lacked_room && !room_wait_.goes_on(store_)) {
      failure = disk_is_full();
    } else if (stats.write_lacked_room || stats.failure.empty()) {
      const bool helped = store_.upkeep().maintain();
      helped_ |= helped;
      lock.lock();
      resume_after(helped ? Duration::zero() : kPoll, writing_);
      return;
    }
  } else if (std::exchange(helped_, false)) {
    hooks_.after_helping();
  }

  lock.lock();
  Entries batch = take_batch();
  const Entries loadable = take_loadable();
  lock.unlock();
  load(loadable);
  try {
    if (!failure && !batch.empty()) write(batch);
  } catch (const Error& error) {
    failure = error;
  }
  if (failure && failure->code() != Code::kNoSpace) {
    end(std::exchange(batch, {}), failure);
  } else if (!failure) {
    room_wait_.end();
  } else if (may_wait_for_room(batch)) {
    return wait_for_room(lock, std::move(batch));
  } else {
    hooks_.out_of_space();
    refuse(batch, *failure);
  }
  if (!batch.empty() && !batch.back()->answered()) {
    // Until what was written is synced, the current version keeps the pages that it replaced.
    batch.insert(batch.begin(), empty_entry());
    return wait_for_room(lock, std::move(batch));
  }
  lock.lock();
  std::ranges::move(batch, std::back_inserter(written_));
  writing_ = false;
}

CommitPipeline::Entries CommitPipeline::take_batch() {
  Entries batch;
  batch.reserve(std::min(arrived_.size(), batch_edits_));
  // These come from other cores, and the misses of the processor's cache can overlap.
  for (const auto& entry : arrived_ | std::views::take(kMostEntriesPrefetched))
    __builtin_prefetch(&entry->count);
  size_t bytes = 0;
  size_t edits = 0;
  while (bytes < tuning_.batch_bytes && edits < std::min(batch_edits_, kMostBatchEdits) &&
         !arrived_.empty() && arrived_.front()->loads_left == 0) {
    bytes += arrived_.front()->bytes;
    edits += arrived_.front()->edits;
    loaded_ahead_ -= arrived_.front()->most_cold;
    batch.push_back(std::move(arrived_.front()));
    arrived_.pop_front();
  }
  return batch;
}

// The first use of memory costs up to several seconds a GB, which a load into an empty cache would wait for.
void CommitPipeline::prepare_memory(const Entries& batch) {
  for (const auto& entry : batch) edits_since_preparing_ += entry->edits;
  if (edits_since_preparing_ < kMostBatchEdits) return;
  edits_since_preparing_ = 0;
  loaders_->post([size = store_.geometry().page_size, pages = std::min(batch_edits_, kMostBatchEdits)] {
    PagePool::keep_ready(size, uint64_t{size} * pages);
  });
}

void CommitPipeline::write(Entries& batch) {
  hooks_.before_write();
  std::vector<Commit>& commits = batch_commits_;
  for (const auto& entry : batch) __builtin_prefetch(entry->commits.data());
  for (const auto& entry : batch) std::ranges::move(entry->unanswered(), std::back_inserter(commits));
  for (const Commit& commit : commits) __builtin_prefetch(commit.encoded().data());
  prepare_memory(batch);
  std::vector<CommitResult> results;
  // Each commit goes back, to be tried again or freed by the thread that acknowledges it, which has more
  // time.
  const auto hand_back = [&] {
    size_t next = 0;
    for (const auto& entry : batch) {
      for (Commit& commit : entry->unanswered()) {
        commit = std::move(commits[next]);
        if (next < results.size()) entry->results.push_back(std::move(results[next]));
        ++next;
      }
    }
    commits.clear();
  };
  try {
    results =
        store_.commit(commits, {.executor = editors_.get(), .count = tuning_.edit_threads, .prompt = true},
                      tuning_.edits_per_thread);
  } catch (const Error&) {
    hand_back();
    throw;
  }
  hand_back();
}

bool CommitPipeline::may_wait_for_room(const Entries& batch) {
  const auto first = std::ranges::find_if_not(batch, &Entry::answered);
  if (first == batch.end()) return room_wait_.goes_on(store_);
  const bool frees = !store_.stats().write_lacked_room && !sync_lacks_room_ &&
                     RoomWait::only_deletes((*first)->unanswered().front());
  return room_wait_.goes_on(store_, frees, frees ? Instant::max() : (*first)->held_up);
}

bool CommitPipeline::needs_no_sync(const Entry& entry) const {
  return std::ranges::all_of(
      entry.results, [shown = store_.current()->version()](const CommitResult& result) {
        return result.error ? result.error->code() == Code::kNoSpace : result.version <= shown;
      });
}

// A much smaller commit behind the one that failed may fit, and a delete may be what frees the disk. So it
// stops at a delete that has not had a wait of its own.
void CommitPipeline::refuse(Entries& batch, const Error& why) {
  size_t worth_trying =
      sync_lacks_room_ || (store_.upkeep().needs_checkpoint_first() && store_.stats().write_lacked_room)
          ? 0
          : SIZE_MAX;
  const auto answer = [&](const Commit& commit) -> std::optional<CommitResult> {
    const size_t bytes = RoomWait::only_deletes(commit) ? 0 : commit.encoded().size();
    if (bytes >= worth_trying) return store_.refuse(commit, why);
    try {
      hooks_.before_write();
      return store_.commit({&commit, 1}).front();
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) return CommitResult{.error = error};
      const bool write_failed = store_.stats().write_lacked_room;
      if (bytes == 0 && !write_failed && room_wait_.would_wait(true)) return std::nullopt;
      // A full disk can be slow to refuse a write.
      worth_trying = bytes == 0 && write_failed ? 0 : bytes / 2 + 1;
      return store_.refuse(commit, error);
    }
  };
  for (const auto& entry : batch) {
    for (const Commit& commit : entry->unanswered()) {
      std::optional<CommitResult> result = answer(commit);
      if (!result) return;
      entry->results.push_back(std::move(*result));
    }
  }
}

void CommitPipeline::wait_for_room(Lock& lock, Entries batch) {
  const bool helped = store_.upkeep().maintain();
  helped_ |= helped;
  lock.lock();
  for (; !batch.empty() && !batch.back()->answered(); batch.pop_back()) {
    batch.back()->most_cold = 0;
    arrived_.push_front(std::move(batch.back()));
  }
  const Instant now = clock_.now();
  for (const auto& entry : std::views::reverse(arrived_)) {
    if (entry->held_up <= now) break;
    entry->held_up = now;
  }
  std::ranges::move(batch, std::back_inserter(written_));
  if (closed_) {
    const Error why = *closed_;
    lock.unlock();
    close(why);
    lock.lock();
  }
  resume_after(helped ? Duration::zero() : kPoll, writing_);
}

void CommitPipeline::sync_written(Lock& lock, int more) {
  syncing_ = true;
  Entries group = std::exchange(written_, {});
  summon(lock);
  size_t commits = 0;
  for (const auto& entry : group) commits += entry->count;
  if (commits >= kCrowdedSync) writers_->stay_awake();
  std::optional<Error> failure;
  try {
    store_.sync();
  } catch (const Error& error) {
    failure = error;
  }

  sync_lacks_room_ = failure && failure->code() == Code::kNoSpace;
  if (sync_lacks_room_) {
    // Those in the tip will be durable once there is room, so they cannot be refused.
    Entries settled;
    Entries in_tip;
    for (auto& entry : group)
      (entry->count != 0 && needs_no_sync(*entry) ? settled : in_tip).push_back(std::move(entry));
    if (in_tip.empty()) in_tip.push_back(empty_entry());
    lock.lock();
    written_.insert(written_.begin(), in_tip.begin(), in_tip.end());
    resume_after(tuning_.retry_interval, syncing_);
    lock.unlock();
    end(settled);
    return hooks_.out_of_space();
  }
  lock.lock();
  if (more > 0 && !failure && !written_.empty()) {
    // The disk would stand idle while another thread is woken for the next sync.
    lock.unlock();
    writers_->post([this, group = std::move(group)] { acknowledge(group); });
    lock.lock();
    return sync_written(lock, more - 1);
  }
  syncing_ = false;
  summon(lock);
  failure ? end(group, failure) : acknowledge(group);
}

void CommitPipeline::acknowledge(const Entries& group) {
  end(group);
  hooks_.after_sync();
}

Duration CommitPipeline::stalled_for() {
  const Lock lock(mutex_);
  return idle() ? Duration() : clock_.now() - moved_at_.load();
}

void CommitPipeline::resume_after(Duration delay, bool& flag) {
  writers_->post_after(delay, [this, &flag] {
    Lock lock(mutex_);
    flag = false;
    summon(lock);
  });
}

CommitPipeline::Entries CommitPipeline::take_all(Queue& queue) {
  const Queue taken = std::exchange(queue, {});
  return {taken.begin(), taken.end()};
}

void CommitPipeline::end(const Entries& entries, const std::optional<Error>& error) {
  if (!entries.empty()) moved_at_ = clock_.now();
  for (const auto& entry : entries) {
    if (error) {
      // These have been written.
      for (CommitResult& result : entry->results) result = {.error = outcome_unknown(*error)};
      entry->results.resize(entry->count, CommitResult{.error = error});
    }
    entry->done(std::move(entry->results));
  }
}

}  // namespace tidemark
