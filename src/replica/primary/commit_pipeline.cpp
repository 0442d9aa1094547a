#include "replica/primary/commit_pipeline.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <set>

#include "io/descriptor_reserve.h"
#include "page/page_pool.h"

namespace tidemark {
namespace {

// Of a free caller. With more, it is better off reading the next commits while these are written.
constexpr size_t kMostOperationsOnCaller = 32;
// So many commits in one sync show a load several times the usual.
constexpr size_t kCrowdedSync = 24;
constexpr size_t kOperationsPerPreparing = 2048;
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

size_t operations_in(std::span<const Commit> commits) {
  size_t operations = 0;
  for (const Commit& commit : commits) operations += commit.size();
  return operations;
}

bool is_answered(const Admission::Part& entry) { return entry.results.size() == entry.commits.size(); }

std::span<Commit> unanswered_of(Admission::Part& entry) {
  return std::span(entry.commits).subspan(entry.results.size());
}

// Of those that have no result yet, so that they can be put in another order.
Admission::Parts one_commit_each(Admission::Parts entries) {
  Admission::Parts singles;
  for (Admission::Part& entry : entries) {
    const size_t answered = entry.results.size();
    Admission::Parts rest;
    for (Commit& commit : unanswered_of(entry)) {
      rest.push_back(
          {.held_up = entry.held_up, .call = entry.call, .first = entry.first + answered + rest.size()});
      rest.back().commits.push_back(std::move(commit));
    }
    if (!rest.empty()) rest.back().pins = std::move(entry.pins);
    entry.commits.erase(entry.commits.begin() + static_cast<ptrdiff_t>(answered), entry.commits.end());
    if (answered != 0 || rest.empty()) singles.push_back(std::move(entry));
    std::ranges::move(rest, std::back_inserter(singles));
  }
  return singles;
}

}  // namespace

CommitPipeline::CommitPipeline(Store& store, Clock& clock, Scheduler& scheduler,
                               const ReplicaOptions& options, Hooks hooks)
    : store_(store),
      clock_(clock),
      tuning_(options.tuning),
      hooks_(std::move(hooks)),
      writers_(scheduler.make_prompt_executor("commit", 3)),
      editors_(scheduler.make_prompt_executor("edit", std::max(tuning_.edit_threads, 1U))),
      memory_preparers_(scheduler.make_prompt_executor("memory", 2)),
      admission_(clock, scheduler, options.store,
                 {.store = [&store]() -> Store& { return store; },
                  .ready =
                      [this] {
                        Lock lock(mutex_);
                        summon(lock);
                      },
                  .refuse = [this](Entry entry, const Error& why) { end({&entry, 1}, why); }}),
      room_wait_(clock, hooks_.needs_room) {}

void CommitPipeline::stop() {
  admission_.stop();
  writers_->stop();
  editors_->stop();
  memory_preparers_->stop();
}

void CommitPipeline::submit(CommitCall call) {
  const bool alone = unanswered_ == 0;
  if (alone) moved_at_ = clock_.now();
  unanswered_ += call.commits.size();
  const bool here = alone && call.may_wait && operations_in(call.commits) <= kMostOperationsOnCaller;
  admission_.add(std::move(call));
  Lock lock(mutex_);
  if (here && idle() && can_write()) {
    write_batch(lock);
    if (can_sync()) return sync_written(lock, 0);
  }
  summon(lock);
}

void CommitPipeline::close(const Error& why) {
  admission_.close(why);
  Lock lock(mutex_);
  closed_ = why;
  Entries unwritten = std::exchange(retries_, {});
  lock.unlock();
  end(unwritten, why);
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
  const Admission::Memory memory = admission_.memory();
  if (sync_lacks_room_) {
    // Once written, it could be neither acknowledged nor refused.
    failure = disk_is_full();
  } else if (memory == Admission::Memory::kForNone) {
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
  } else if (std::exchange(helped_, false) || memory == Admission::Memory::kForLight) {
    hooks_.needs_upkeep();
  }

  Entries batch = take_batch(lock, memory);
  if (batch.empty() && memory == Admission::Memory::kForLight) {
    lock.lock();
    return resume_after(kPoll, writing_);
  }
  try {
    if (!failure && !batch.empty()) write(batch);
  } catch (const Error& error) {
    failure = error;
  }
  if (failure && failure->code() != Code::kNoSpace) {
    end(batch, failure);
    batch.clear();
  } else if (!failure) {
    room_wait_.end();
  } else if (may_wait_for_room(batch)) {
    return wait_for_room(lock, std::move(batch));
  } else {
    hooks_.out_of_space();
    refuse(batch, *failure);
  }
  if (!batch.empty() && !is_answered(batch.back())) {
    // Until what was written is synced, the current version keeps the pages that it replaced.
    batch.emplace(batch.begin());
    return wait_for_room(lock, std::move(batch));
  }
  lock.lock();
  std::ranges::move(batch, std::back_inserter(written_));
  writing_ = false;
}

CommitPipeline::Entries CommitPipeline::take_batch(Lock& lock, Admission::Memory memory) {
  lock.lock();
  Entries batch = std::exchange(retries_, {});
  lock.unlock();
  return batch.empty() ? admission_.take(tuning_.batch_bytes, memory) : std::move(batch);
}

// The first use of memory costs up to several seconds a GB, which a load into an empty cache would wait for.
void CommitPipeline::prepare_memory(std::span<const Commit> batch) {
  edits_since_preparing_ += operations_in(batch);
  if (edits_since_preparing_ < kOperationsPerPreparing) return;
  edits_since_preparing_ = 0;
  memory_preparers_->post([size = store_.geometry().page_size, pages = admission_.batch_operations()] {
    PagePool::keep_ready(size, uint64_t{size} * pages);
  });
}

void CommitPipeline::write(Entries& batch) {
  hooks_.before_write();
  std::vector<Commit>& commits = batch_commits_;
  for (const Entry& entry : batch) __builtin_prefetch(entry.commits.data());
  for (Entry& entry : batch) std::ranges::move(unanswered_of(entry), std::back_inserter(commits));
  for (const Commit& commit : commits) __builtin_prefetch(commit.encoded().data());
  prepare_memory(commits);
  std::vector<CommitResult> results;
  // Each commit goes back, to be tried again or freed by the thread that acknowledges it, which has more
  // time.
  const auto hand_back = [&] {
    size_t next = 0;
    for (Entry& entry : batch) {
      for (Commit& commit : unanswered_of(entry)) {
        commit = std::move(commits[next]);
        if (next < results.size()) add_result(entry, std::move(results[next]));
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

void CommitPipeline::add_result(Entry& entry, CommitResult result) {
  if (entry.held_up != Instant::max() && !result.error)
    last_taken_[unanswered_of(entry).front().sender()] = clock_.now();
  entry.results.push_back(std::move(result));
}

// Time behind its sender's own commits does not count while those are being taken, or any pipeline that
// outlasts the longest wait would end in refusals.
Instant CommitPipeline::waits_since(const Commit& commit, Instant held_up) const {
  const auto taken = last_taken_.find(commit.sender());
  return taken == last_taken_.end() ? held_up : std::max(held_up, taken->second);
}

bool CommitPipeline::may_wait_for_room(Entries& batch) {
  const auto first = std::ranges::find_if_not(batch, is_answered);
  if (first == batch.end()) return room_wait_.goes_on(store_);
  const Commit& commit = unanswered_of(*first).front();
  const bool frees = !store_.stats().write_lacked_room && !sync_lacks_room_ && RoomWait::only_deletes(commit);
  return room_wait_.goes_on(store_, frees, frees ? Instant::max() : waits_since(commit, first->held_up));
}

bool CommitPipeline::needs_no_sync(const Entry& entry) const {
  return std::ranges::all_of(
      entry.results, [shown = store_.current()->version()](const CommitResult& result) {
        if (!result.error) return result.version <= shown;
        return result.error->code() == Code::kNoSpace || result.error->code() == Code::kTimeout;
      });
}

// A much smaller commit behind the one that failed may fit, and a delete may be what frees the disk. So it
// stops at a delete that has not had a wait of its own.
void CommitPipeline::refuse(Entries& batch, const Error& why, size_t entries) {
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
  std::map<CommitId, size_t> sends;  // that have no answer yet
  for (Entry& entry : batch) {
    for (const Commit& commit : unanswered_of(entry)) {
      if (commit.id()) ++sends[*commit.id()];
    }
  }
  admission_.count_sends(sends);
  for (Entry& entry : batch | std::views::take(std::min(entries, batch.size()))) {
    for (const Commit& commit : unanswered_of(entry)) {
      std::optional<CommitResult> result = answer(commit);
      if (!result) return;
      if (commit.id() && --sends[*commit.id()] != 0 && result->error &&
          result->error->code() == Code::kNoSpace)
        result->error = may_have_happened(*result->error);
      add_result(entry, std::move(*result));
    }
  }
}

// Each delete has a wait of its own, and those add up. So other senders' puts that have waited their longest
// go ahead of it, and get their one try.
void CommitPipeline::answer_overdue(Entries& batch) {
  const auto first = std::ranges::find_if_not(batch, is_answered);
  if (first == batch.end() || !RoomWait::only_deletes(unanswered_of(*first).front())) return;
  const Instant due = clock_.now() - RoomWait::kLongest;
  std::set<Sender> waiting;
  const auto is_overdue = [&](std::span<const Commit> commits, Instant held_up) {
    return waits_since(commits.front(), held_up) <= due && !waiting.contains(commits.front().sender()) &&
           std::ranges::none_of(commits, RoomWait::only_deletes);
  };
  Entries ahead;
  Entries behind;
  for (Entry& entry : one_commit_each(std::move(batch))) {
    const bool passes = is_answered(entry) || is_overdue(entry.commits, entry.held_up);
    if (!passes) waiting.insert(entry.commits.front().sender());
    (passes ? ahead : behind).push_back(std::move(entry));
  }
  std::ranges::move(admission_.take(tuning_.batch_bytes, admission_.memory(), is_overdue),
                    std::back_inserter(ahead));
  const size_t passing = ahead.size();
  batch = std::move(ahead);
  std::ranges::move(behind, std::back_inserter(batch));
  if (passing != 0) refuse(batch, disk_is_full(), passing);
}

void CommitPipeline::wait_for_room(Lock& lock, Entries batch) {
  answer_overdue(batch);
  const bool helped = store_.upkeep().maintain();
  helped_ |= helped;
  const Instant now = clock_.now();
  admission_.note_held_up(now);
  std::erase_if(last_taken_, [&](const auto& each) { return now - each.second > RoomWait::kLongest; });
  lock.lock();
  const auto first = std::ranges::find_if_not(batch, is_answered);
  retries_.assign(std::make_move_iterator(first), std::make_move_iterator(batch.end()));
  batch.erase(first, batch.end());
  for (Entry& entry : retries_) entry.held_up = std::min(entry.held_up, now);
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
  for (const Entry& entry : group) commits += entry.commits.size();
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
      (!entry.commits.empty() && needs_no_sync(entry) ? settled : in_tip).push_back(std::move(entry));
    if (in_tip.empty()) in_tip.emplace_back();
    lock.lock();
    written_.insert(written_.begin(), std::make_move_iterator(in_tip.begin()),
                    std::make_move_iterator(in_tip.end()));
    resume_after(tuning_.retry_interval, syncing_);
    lock.unlock();
    end(settled);
    return hooks_.out_of_space();
  }
  lock.lock();
  if (more > 0 && !failure && !written_.empty()) {
    // The disk would stand idle while another thread is woken for the next sync.
    lock.unlock();
    writers_->post([this, group = std::move(group)]() mutable { acknowledge(group); });
    lock.lock();
    return sync_written(lock, more - 1);
  }
  syncing_ = false;
  summon(lock);
  failure ? end(group, failure) : acknowledge(group);
}

void CommitPipeline::acknowledge(Entries& group) {
  end(group);
  hooks_.after_sync();
}

Duration CommitPipeline::stalled_for() {
  return unanswered_ == 0 ? Duration() : clock_.now() - moved_at_.load();
}

void CommitPipeline::resume_after(Duration delay, bool& flag) {
  writers_->post_after(delay, [this, &flag] {
    Lock lock(mutex_);
    flag = false;
    summon(lock);
  });
}

void CommitPipeline::end(std::span<Entry> entries, const std::optional<Error>& error) {
  if (!entries.empty()) moved_at_ = clock_.now();
  for (Entry& entry : entries) {
    if (entry.commits.empty()) continue;
    if (error) {
      // These have been written.
      for (CommitResult& result : entry.results) result = {.error = outcome_unknown(*error)};
      entry.results.resize(entry.commits.size(), CommitResult{.error = error});
    }
    unanswered_ -= entry.commits.size();
    entry.answer();
  }
}

}  // namespace tidemark
