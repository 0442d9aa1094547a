#include "group/applier.h"

#include <ranges>

#include "replica/stored_history.h"
#include "store/disk/read_count.h"
#include "store/logged_commits.h"
#include "store/trial.h"
namespace tidemark::group {
namespace {

constexpr size_t kLeastBatchEdits = 256;
constexpr size_t kUsualPageBytes = 4096;
constexpr size_t kMostEntriesAtOnce = 64;
// Enough to fill a round trip of tens of milliseconds. A dry run reads through all that are ahead of it.
constexpr size_t kMostProposals = 64;
// Of the pages that a scattered commit makes.
constexpr uint64_t kWorstOverUsual = 2;
constexpr Duration kPoll = std::chrono::milliseconds(1);

Error ask_later() {
  return {Code::kLoading,
          "this may be a resend, and this primary has yet to get the commit IDs that it lost from the other "
          "members; send it again with the same ID"};
}

}  // namespace

void apply_entry(Store& store, const Entry& entry, uint64_t& epoch) {
  if (entry.record.empty()) return;
  const Version first = LoggedCommits(entry.record).first;
  const bool skips = LoggedCommits(entry.record).reader.done();
  if ((entry.epoch != epoch || skips) && entry.version >= first) {
    Label label = store.current()->label();
    if (entry.version > label.version) label = store.sync()->label();
    const auto history = StoredHistory::of(label);
    if (!history) fail(Code::kCorrupt, "the store has no version for the group's log to go on from");
    if (first <= label.version) {
      if (entry.version <= label.version && history->lineage->contains({entry.epoch, entry.version})) return;
      fail(Code::kCorrupt, "its store has another version {} than the group's log", first);
    }
    if (skips) {
      if (first != label.version + 1)
        fail(Code::kCorrupt, "its store ends at version {}, and the group's log skips from {}", label.version,
             first);
      const Lineage lineage = history->lineage->with({Epoch::kSkipped, label.version, first})
                                  .with({entry.epoch, entry.version - 1, entry.version});
      label.version = entry.version;
      // Or the next skip would count the same time again.
      label.commit_time_ms = std::max(label.commit_time_ms, LoggedCommits(entry.record).time_ms);
      label.history = history->going_on(lineage).encode();
      return store.relabel(label, Leap::kSkip);
    }
    if (history->lineage->epochs().back().id != entry.epoch) {
      const Lineage lineage = history->lineage->with({entry.epoch, label.version, label.version + 1});
      label.history = history->going_on(lineage).encode();
      store.relabel(label);
    }
    epoch = entry.epoch;
  }
  store.apply_record(entry.record);
}

Applier::Applier(Clock& clock, Scheduler& scheduler, const ReplicaOptions& options, RoomKeeper& room,
                 Index applied, Hooks hooks)
    : tuning_(options.tuning),
      batch_edits_(std::max(kLeastBatchEdits, options.store.cache_bytes / kUsualPageBytes / 64)),
      clock_(clock),
      hooks_(std::move(hooks)),
      writer_(scheduler.make_prompt_executor("apply", 1)),
      saver_(scheduler.make_executor("sync", 1)),
      shower_(scheduler.make_prompt_executor("show", 1)),
      admission_(clock, scheduler, options.store,
                 {.store = hooks_.store,
                  .ready =
                      [this] {
                        const Lock lock(mutex_);
                        summon();
                      },
                  .refuse = [this](Admission::Part part,
                                   const Error& why) { refuse(unpack(std::move(part)), why); }}),
      room_(clock, room),
      room_wait_(clock, std::bind_front(&MemberRoom::ask, &room_)),
      applied_(applied),
      saved_(applied) {
  admission_.close(*closed_);
}

void Applier::stop() {
  admission_.stop();
  writer_->stop();
  shower_->stop();
  saver_->stop();
}

void Applier::measure_ids() {
  const IdReach ids = hooks_.store().ids().reach();
  const Lock lock(mutex_);
  ids_ = ids;
}

IdReach Applier::ids() {
  const Lock lock(mutex_);
  return ids_;
}

void Applier::submit(CommitCall call) {
  const int t = trial(); __atomic_add_fetch(&trial_calls, 1, __ATOMIC_RELAXED);
  if (const int kind = t & 4 ? PTHREAD_MUTEX_ADAPTIVE_NP : 0; mutex_.native_handle()->__data.__kind != kind) mutex_.native_handle()->__data.__kind = kind;
  if ((t & 2) && call.commits.front().size() < 30 && call.commits.size() < 64) {
    if (!(t & 1)) {
      const SnapshotPtr current = hooks_.store().current();
      for (const Commit& commit : call.commits)
        for (ByteReader reader(commit.encoded()); !reader.done();) (void)current->warm(read_operation(reader).key, Access::kKeepIfPrompt);
    }
    auto commits = std::move(call.commits);
    Batch batch = unpack({.commits = std::move(commits), .call = std::make_shared<CommitCall>(std::move(call))});
    const Lock lock(mutex_);
    std::ranges::move(batch, std::back_inserter(taken_));
    return summon();
  }
  admission_.add(std::move(call));
  if ((t & 8) && std::atomic_ref(summoned_).load()) return;
  const Lock lock(mutex_);
  summon();
}

Applier::Batch Applier::unpack(Admission::Part part) {
  std::vector<Commit> commits = std::move(part.commits);
  part.results.resize(commits.size());
  const auto call = std::make_shared<Call>(std::move(part), commits.size());
  Batch batch;
  batch.reserve(commits.size());
  for (Commit& commit : commits) batch.push_back({std::move(commit), call, batch.size()});
  return batch;
}

// Of a member's refusals only this one says that nothing changed. An earlier send may be waiting in the log.
void Applier::refuse(Batch batch, Error why) {
  const bool full = why.code() == Code::kNoSpace;
  if (batch.empty() || !(full || answers_resends_)) return end(batch, why);
  writer_->post([this, full, batch = std::move(batch), why = std::move(why)] {
    for (const Waiting& each : batch) {
      CommitResult& result = each.result() = hooks_.store().refuse(each.commit, why, InDoubt::kAllButShown);
      if (!full && result.error && result.error->code() == Code::kTimeout) result.error = why;
    }
    end(batch);
  });
}

void Applier::skip_past(Version version) {
  const Lock lock(mutex_);
  to_skip_ = std::max(to_skip_, version);
  summon();
}

void Applier::skip_first() {
  const Lock lock(mutex_);
  unsure_ = true;
}

void Applier::open(Term term, uint64_t epoch, Index opening, size_t window_bytes) {
  admission_.open();
  const Lock lock(mutex_);
  if (std::exchange(term_, term) != term) proposed_.clear();
  epoch_ = epoch;
  opening_ = opening;
  window_bytes_ = window_bytes;
  closed_.reset();
  answers_resends_ = false;
  paused_ = false;
  allowed_bytes_ = UINT64_MAX;
  summon();
}

void Applier::pause() {
  const Lock lock(mutex_);
  paused_ = true;
}

void Applier::allow(uint64_t bytes) {
  const Lock lock(mutex_);
  allowed_bytes_ = bytes;
  summon();
}

void Applier::admit(bool admitted) {
  const Lock lock(mutex_);
  admitted_ = admitted;
  summon();
}

void Applier::rehearse_fully(bool fully) {
  const Lock lock(mutex_);
  fully_ = fully;
  summon();
}

Admission::Backlog Applier::backlog(Duration usual_wait) {
  Admission::Backlog backlog = admission_.backlog();
  const Instant due = clock_.now() - usual_wait;
  const Lock lock(mutex_);
  backlog.commits += taken_.size();
  for (const Proposal& proposal : proposed_) {
    if (proposal.made > due) break;
    backlog.commits += proposal.batch.size();
    backlog.bytes += proposal.entry->record.size();
  }
  return backlog;
}

void Applier::close(const Error& why, bool answers_resends) {
  Lock lock(mutex_);
  answers_resends_ = answers_resends;
  closed_ = why;
  Batch proposed;
  for (Proposal& proposal : proposed_)
    std::ranges::move(std::exchange(proposal.batch, {}), std::back_inserter(proposed));
  Batch taken(std::make_move_iterator(taken_.begin()), std::make_move_iterator(taken_.end()));
  taken_.clear();
  lock.unlock();
  refuse(std::move(taken), why);
  admission_.close(why);
  end(proposed, may_have_happened(why));
}

Applier::Activity Applier::activity() {
  const Lock lock(mutex_);
  if (rehearsing_) return Activity::kRehearsing;
  return summoned_ ? Activity::kApplying : Activity::kIdle;
}

std::optional<uint64_t> Applier::reads() {
  const Lock lock(mutex_);
  return writers_reads_ != nullptr ? std::optional(writers_reads_->load()) : std::nullopt;
}

bool Applier::settled() {
  const Lock lock(mutex_);
  return !rehearsing_ && proposed_.empty();
}

void Applier::apply(Index first, std::vector<EntryPtr> entries) {
  const Lock lock(mutex_);
  for (EntryPtr& entry : entries) committed_.emplace_back(first++, std::move(entry));
  summon();
}

void Applier::suspend() {
  showing_.finish();
  const Lock lock(mutex_);
  suspended_ = true;
}

void Applier::resume(Index applied) {
  // Behind whatever else uses the store.
  writer_->post([this, applied] {
    const Lock lock(mutex_);
    applied_ = std::max(applied_, applied);
    while (!committed_.empty() && committed_.front().first <= applied_) committed_.pop_front();
    suspended_ = false;
    store_epoch_ = 0;
    apply_trouble_.reset();
    show_trouble_.reset();
    unshown_ = true;
    summon();
  });
}

Index Applier::saved() {
  const Lock lock(mutex_);
  return saved_;
}

std::optional<Error> Applier::trouble() {
  const Lock lock(mutex_);
  return apply_trouble_ ? apply_trouble_ : show_trouble_ ? show_trouble_ : save_trouble_;
}

bool Applier::can_rehearse() const {
  if (closed_ || paused_ || allowed_bytes_ == 0 || !admitted_ || suspended_ || show_trouble_ ||
      applied_ < opening_)
    return false;
  if (to_skip_ != 0) return proposed_.empty();
  if (taken_.empty() && !admission_.has_ready()) return false;
  if (unsure_) return proposed_.empty();
  // A batch does not wait for a sync, as on a single primary, since each member gathers entries for its own.
  if (proposed_.size() >= kMostProposals) return false;
  size_t ahead = 0;
  size_t commits = 0;
  for (const Proposal& proposal : proposed_) {
    ahead += proposal.entry->record.size();
    commits += proposal.batch.size();
  }
  // A full rehearsal would make every edit of those ahead again. Refusals have none.
  if ((may_not_fit_ || fully_) && ahead != 0) return false;
  // Or small batches would use all places early in a long round trip, and the rest wait for its end.
  constexpr size_t kHalf = kMostProposals / 2;
  if (proposed_.size() >= kHalf && taken_.size() + admission_.waiting() < commits / kHalf) return false;
  // With more under way than a standby's window takes, one that is not waited for could never catch up.
  return ahead <= window_bytes_ / 2;
}

void Applier::summon() {
  if ((can_apply() || can_rehearse()) && !std::exchange(summoned_, true)) writer_->post([this] { work(); });
}

void Applier::work() {
  const auto again_after = [this](Duration delay) { writer_->post_after(delay, [this] { work(); }); };
  static const int once = pthread_getcpuclockid(pthread_self(), &trial_clock); (void)once;
  Store& store = hooks_.store();
  const Admission::Memory memory = admission_.memory();
  if (memory == Admission::Memory::kForNone) {
    if (store.upkeep().maintain()) return again_after({});
    const StoreStats stats = store.stats();
    if (!stats.out_of_space && stats.failure.empty()) return again_after(kPoll);
    const Lock lock(mutex_);
    apply_trouble_ =
        stats.failure.empty() ? Error(Code::kNoSpace, "the disk is full") : Error(Code::kIo, stats.failure);
    return again_after(tuning_.retry_interval);
  }
  Lock lock(mutex_);
  if (can_apply()) {
    apply_next(lock);
    if (apply_trouble_) return again_after(tuning_.retry_interval);
    unshown_ = false;
    lock.unlock();
    showing_.request();
    lock.lock();
  }
  apply_trouble_.reset();
  if (to_skip_ != 0 || (unsure_ && can_rehearse())) {
    lock.unlock();
    showing_.finish();
    lock.lock();
    if (can_rehearse()) propose_skip(lock);
  }
  if (to_skip_ == 0 && !unsure_ && can_rehearse()) {
    // Asked again, since what has just been applied may have taken the memory.
    uint64_t promised = 0;
    for (const Proposal& proposal : proposed_)
      promised += proposal.heavy ? proposal.most_bytes / kWorstOverUsual : 0;
    const Admission::Memory left = admission_.memory(promised);
    if ((taken_.empty() || admission_.has_ready()) && left != Admission::Memory::kForNone) take_batch(left);
    if (taken_.empty() && left == Admission::Memory::kForLight && !can_apply()) return again_after(kPoll);
    if (!taken_.empty() && !rehearse(lock)) {
      lock.unlock();
      return again_after(store.upkeep().maintain() ? Duration() : kPoll);
    }
  }
  room_wait_.end();
  __atomic_store_n(&summoned_, false, __ATOMIC_SEQ_CST);
  summon();
}

void Applier::apply_next(Lock& lock) {
  std::vector<EntryPtr> entries;
  size_t bytes = 0;
  for (const auto& [index, entry] : committed_ | std::views::take(kMostEntriesAtOnce)) {
    // Few enough that their pages fit in the cache.
    if (bytes > 16 * batch_edits_) break;
    bytes += entry->record.size();
    entries.push_back(entry);
  }
  writers_reads_ = &pages_read_by_this_thread;
  lock.unlock();
  std::optional<Error> failure;
  try {
    for (size_t i = 0; i < entries.size(); ++i) {
      apply_entry(hooks_.store(), *entries[i], store_epoch_);
      // A short entry can copy large values, by appending to them.
      if (hooks_.store().upkeep().needs_checkpoint_first()) entries.resize(i + 1);
    }
  } catch (const Error& error) {
    failure = error;
  }
  measure_ids();
  room_.watch(hooks_.store());
  lock.lock();
  writers_reads_ = nullptr;
  apply_trouble_ = failure;
  if (failure) return;
  for (const EntryPtr& entry : entries) {
    applied_ = committed_.front().first;
    committed_.pop_front();
    if (proposed_.empty() || entry != proposed_.front().entry) continue;
    std::ranges::move(proposed_.front().batch, std::back_inserter(unacknowledged_));
    proposed_.pop_front();
  }
}

void Applier::show() {
  Lock lock(mutex_);
  const Index index = applied_;
  const Batch batch = std::exchange(unacknowledged_, {});
  if (!std::exchange(saving_, true)) saver_->post_after(tuning_.retry_interval, [this] { save(); });
  lock.unlock();
  std::optional<Error> failure;
  try {
    hooks_.store().make_current();
    if (!batch.empty()) trial_count(batch.size());
    end(batch);
    hooks_.published(index);
  } catch (const Error& error) {
    failure = error;
    end(batch, Error(Code::kTimeout,
                     fmt::format("this commit is made but cannot be read here, so send it again with the "
                                 "same ID: {}",
                                 error.what())));
  }
  lock.lock();
  show_trouble_ = failure;
  if (!failure) return summon();
  if (std::exchange(resting_, true)) return;
  writer_->post_after(tuning_.retry_interval, [this] {
    const Lock rested(mutex_);
    resting_ = false;
    unshown_ = true;
    summon();
  });
}

void Applier::save() {
  Lock lock(mutex_);
  saving_ = false;
  const Index index = applied_;
  lock.unlock();
  try {
    hooks_.store().sync_log();
    lock.lock();
    saved_ = index;
  } catch (const Error& error) {
    lock.lock();
    save_trouble_ = error;
  }
}

void Applier::put_back(Batch& batch, std::vector<Commit>& commits, size_t first) {
  for (; batch.size() > first; batch.pop_back()) {
    batch.back().commit = std::move(commits[batch.size() - 1]);
    taken_.push_front(std::move(batch.back()));
  }
}

void Applier::take_batch(Admission::Memory memory) {
  const auto t0 = std::chrono::steady_clock::now();
  for (Admission::Part& part :
       admission_.take(std::min<uint64_t>(tuning_.batch_bytes, allowed_bytes_), memory))
    std::ranges::move(unpack(std::move(part)), std::back_inserter(taken_));
  trial_take_ns += (std::chrono::steady_clock::now() - t0).count();
}

bool Applier::has_another_send(const Commit& commit) {
  if (!commit.id()) return false;
  std::map<CommitId, size_t> sends{{*commit.id(), 0}};
  admission_.count_sends(sends);
  return sends.begin()->second != 0 ||
         std::ranges::any_of(taken_, [&](const Waiting& each) { return each.commit.id() == commit.id(); });
}

bool Applier::rehearse(Lock& lock) {
  Batch batch;
  std::vector<Commit> commits;
  for (; !taken_.empty() && !(singly_ && !batch.empty()); taken_.pop_front()) {
    commits.push_back(std::move(taken_.front().commit));
    batch.push_back(std::move(taken_.front()));
  }
  const bool expects_ids = expects_ids_ && !ids_.full && ids_.since != 0;
  const Term term = term_;
  const uint64_t epoch = epoch_;
  std::vector<EntryPtr> entries_ahead;
  std::vector<Bytes> ahead;
  RoomLimit limit{.elsewhere = room_.majoritys(), .every_edit = fully_};
  for (const Proposal& proposal : proposed_) {
    limit.taken += proposal.entry->record.empty() ? 0 : proposal.most_bytes;
    if (!proposal.entry->record.empty())
      ahead.emplace_back(entries_ahead.emplace_back(proposal.entry)->record);
  }
  rehearsing_ = true; ++trial_batches;
  writers_reads_ = &pages_read_by_this_thread;
  lock.unlock();

  Store& store = hooks_.store();
  std::optional<Error> failure;
  DryRun dry_run;
  try {
    dry_run = store.rehearse(commits, ahead, limit);
  } catch (const Error& error) {
    failure = error;
  }
  const size_t tried = dry_run.results.size();
  for (size_t i = 0; i < tried; ++i) {
    CommitResult& result = batch[i].result() = std::move(dry_run.results[i]);
    if (result.error && result.error->code() == Code::kUnknown && expects_ids) result.error = ask_later();
  }
  singly_ = !failure && tried == 0 && ahead.empty();
  if (singly_ || !dry_run.record.empty()) room_.note_lack(singly_);
  if (tried != 0) room_wait_.end();
  const bool waits =
      singly_ && room_wait_.goes_on(store, !commits.empty() && RoomWait::only_deletes(commits.front()));

  lock.lock();
  rehearsing_ = false;
  writers_reads_ = nullptr;
  if (!failure) failure = closed_;
  if (!failure && term != term_)
    failure = Error(Code::kReadOnly, "the primary changed meanwhile; send it again");
  may_not_fit_ = tried < batch.size();
  if (failure) {
    lock.unlock();
    for (size_t i = 0; i < batch.size(); ++i) batch[i].commit = std::move(commits[i]);
    refuse(std::move(batch), *failure);
    lock.lock();
    return true;
  }
  // The rehearsal has looked its ID up, and has not found it.
  const bool lacks_room = singly_ && !waits && !batch.empty();
  put_back(batch, commits, lacks_room ? 1 : tried);
  if (lacks_room) {
    const Error why(Code::kNoSpace,
                    "the group's disks have too little room for this commit; free some, or delete data, then "
                    "send it again");
    batch.front().result() = {.error = has_another_send(commits.front()) ? may_have_happened(why) : why};
  }
  if (batch.empty()) return !waits;
  if (lacks_room && !commits.front().id()) {
    lock.unlock();
    end(batch);
    lock.lock();
    return true;
  }

  // Even if it changes nothing, since only a majority can tell that its answers are not stale.
  EntryPtr entry = std::make_shared<const Entry>(term, dry_run.version, std::move(dry_run.record), epoch);
  const bool heavy = std::ranges::any_of(batch, [](const Waiting& each) { return each.call->part.heavy; });
  proposed_.push_back({entry, std::move(batch), dry_run.most_bytes, clock_.now(), heavy});
  allowed_bytes_ -= std::min<uint64_t>(allowed_bytes_, entry->record.size());
  lock.unlock();
  commits.clear();
  hooks_.propose(std::move(entry));
  lock.lock();
  return true;
}

// With nothing proposed or being shown, the current version is the log's last.
void Applier::propose_skip(Lock& lock) {
  const Label label = hooks_.store().current()->label();
  const Version last = label.version;
  if (std::exchange(unsure_, false)) to_skip_ = std::max(to_skip_, hooks_.last_to_skip(label));
  if (last > to_skip_) {
    to_skip_ = 0;
    return;
  }
  EntryPtr entry =
      std::make_shared<const Entry>(term_, std::max(to_skip_, last + 1) + 1,
                                    record_of_no_commits(last + 1, clock_.unix_micros() / 1000), epoch_);
  proposed_.push_back({entry});
  lock.unlock();
  hooks_.propose(std::move(entry));
  lock.lock();
}

void Applier::end(const Batch& batch, const std::optional<Error>& error) {
  for (const Waiting& each : batch) {
    CommitResult& result = each.result();
    if (error) result = {.version = error->code() == Code::kTimeout ? result.version : 0, .error = error};
    if (--each.call->missing == 0) each.call->part.answer();
  }
}

}  // namespace tidemark::group
