#include "group/applier.h"

#include <ranges>

#include "replica/annex.h"

namespace tidemark::group {
namespace {

constexpr size_t kLeastBatchEdits = 256;
constexpr size_t kUsualPageBytes = 4096;
constexpr size_t kMostEntriesAtOnce = 64;
constexpr size_t kMostKeysAhead = 4096;
constexpr Duration kPoll = std::chrono::milliseconds(1);

// So that their leaves are read side by side.
void prefetch(const Snapshot& snapshot, std::span<const Commit> commits) {
  size_t keys = 0;
  for (const Commit& commit : commits) {
    for (ByteReader reader(commit.encoded()); !reader.done() && ++keys <= kMostKeysAhead;)
      snapshot.prefetch(read_operation(reader).key);
  }
}

}  // namespace

void apply_entry(Store& store, const Entry& entry, uint64_t& epoch) {
  if (entry.record.empty()) return;
  if (entry.epoch != epoch) {
    Label label = store.sync()->label();
    if (const auto annex = Annex::of(label); annex && entry.version > label.version) {
      if (annex->lineage->epochs().back().id != entry.epoch) {
        const Lineage lineage = annex->lineage->with({entry.epoch, label.version, label.version + 1});
        label.annex = Annex{annex->key, std::make_shared<const Lineage>(lineage)}.encode();
        store.relabel(label);
      }
      epoch = entry.epoch;
    }
  }
  store.apply_record(entry.record);
}

Applier::Applier(Scheduler& scheduler, const ReplicaOptions& options, Index applied, Hooks hooks)
    : tuning_(options.tuning),
      batch_edits_(std::max(kLeastBatchEdits, options.store.cache_bytes / kUsualPageBytes / 64)),
      hooks_(std::move(hooks)),
      writer_(scheduler.make_prompt_executor("apply", 1)),
      publisher_(scheduler.make_prompt_executor("publish", 1)),
      applied_(applied) {}

void Applier::stop() {
  writer_->stop();
  publisher_->stop();
}

void Applier::submit(std::vector<Commit> commits, CommitDone done) {
  if (commits.empty()) return done({});
  const auto call =
      std::make_shared<Call>(std::move(done), std::vector<CommitResult>(commits.size()), commits.size());
  Lock lock(mutex_);
  if (closed_) {
    std::ranges::fill(call->results, CommitResult{.error = closed_});
    lock.unlock();
    return call->done(std::move(call->results));
  }
  for (size_t place = 0; place < commits.size(); ++place)
    arrived_.push_back({std::move(commits[place]), call, place});
  summon();
}

void Applier::open(Term term, uint64_t epoch, Index opening) {
  const Lock lock(mutex_);
  if (std::exchange(term_, term) != term) proposed_.reset();
  epoch_ = epoch;
  opening_ = opening;
  closed_.reset();
  paused_ = false;
  summon();
}

void Applier::pause() {
  const Lock lock(mutex_);
  paused_ = true;
}

void Applier::close(const Error& why) {
  Lock lock(mutex_);
  closed_ = why;
  const Batch proposed = std::exchange(proposed_batch_, {});
  const Batch arrived(std::make_move_iterator(arrived_.begin()), std::make_move_iterator(arrived_.end()));
  arrived_.clear();
  lock.unlock();
  end(proposed, Error(Code::kTimeout,
                      fmt::format("this commit may or may not survive, so send it again with the same ID: {}",
                                  why.what())));
  end(arrived, why);
}

bool Applier::settled() {
  const Lock lock(mutex_);
  return !rehearsing_ && !proposed_;
}

void Applier::apply(Index first, std::vector<EntryPtr> entries) {
  const Lock lock(mutex_);
  for (EntryPtr& entry : entries) committed_.emplace_back(first++, std::move(entry));
  summon();
}

void Applier::suspend() {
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
    publish_soon();
    summon();
  });
}

std::optional<Error> Applier::trouble() {
  const Lock lock(mutex_);
  return apply_trouble_ ? apply_trouble_ : publish_trouble_;
}

bool Applier::can_rehearse() const {
  return !closed_ && !paused_ && !suspended_ && !proposed_ && !arrived_.empty() && applied_ >= opening_;
}

void Applier::summon() {
  if ((can_apply() || can_rehearse()) && !std::exchange(summoned_, true)) writer_->post([this] { work(); });
}

void Applier::work() {
  const auto again_after = [this](Duration delay) { writer_->post_after(delay, [this] { work(); }); };
  Store& store = hooks_.store();
  if (store.needs_checkpoint_first()) {
    if (store.maintain()) return again_after({});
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
  }
  apply_trouble_.reset();
  if (can_rehearse()) rehearse(lock);
  summoned_ = false;
  summon();
}

void Applier::apply_next(Lock& lock) {
  std::vector<EntryPtr> entries;
  size_t bytes = 0;
  for (const auto& [index, entry] : committed_ | std::views::take(kMostEntriesAtOnce)) {
    // Few enough that their pages fit in the cache.
    if (!entries.empty() && (bytes += entry->record.size()) > 16 * batch_edits_) break;
    entries.push_back(entry);
  }
  lock.unlock();
  std::optional<Error> failure;
  try {
    for (const EntryPtr& entry : entries) apply_entry(hooks_.store(), *entry, store_epoch_);
  } catch (const Error& error) {
    failure = error;
  }
  lock.lock();
  apply_trouble_ = failure;
  if (failure) return;
  for (const EntryPtr& entry : entries) {
    applied_ = committed_.front().first;
    committed_.pop_front();
    if (entry != proposed_) continue;
    proposed_.reset();
    std::ranges::move(proposed_batch_, std::back_inserter(unpublished_));
    proposed_batch_.clear();
  }
  publish_soon();
}

void Applier::rehearse(Lock& lock) {
  Batch batch;
  std::vector<Commit> commits;
  bool conditions = false;
  for (size_t bytes = 0, edits = 0; !arrived_.empty() && bytes < tuning_.batch_bytes && edits < batch_edits_;
       arrived_.pop_front()) {
    const Commit& commit = commits.emplace_back(std::move(arrived_.front().commit));
    bytes += commit.encoded().size();
    edits += 1 + commit.count(Operation::Kind::kPut) + commit.count(Operation::Kind::kErase);
    conditions |= commit.has_conditions();
    batch.push_back(std::move(arrived_.front()));
  }
  const Term term = term_;
  const uint64_t epoch = epoch_;
  rehearsing_ = true;
  lock.unlock();

  Store& store = hooks_.store();
  std::optional<Error> failure;
  EntryPtr entry;
  try {
    if (conditions) prefetch(*store.current(), commits);
    Rehearsal rehearsal = store.rehearse(commits);
    for (size_t i = 0; i < batch.size(); ++i)
      batch[i].call->results[batch[i].place] = std::move(rehearsal.results[i]);
    // Even if it changes nothing, since only a majority can tell that its answers are not stale.
    entry = std::make_shared<const Entry>(term, rehearsal.version, std::move(rehearsal.record), epoch);
  } catch (const Error& error) {
    failure = error;
  }

  lock.lock();
  rehearsing_ = false;
  if (!failure) failure = closed_;
  if (!failure && term != term_)
    failure = Error(Code::kReadOnly, "the primary changed meanwhile; send it again");
  if (!failure) {
    proposed_ = entry;
    proposed_batch_ = std::exchange(batch, {});
  }
  lock.unlock();
  if (failure) {
    end(batch, failure);
  } else {
    hooks_.propose(std::move(entry));
  }
  lock.lock();
}

void Applier::publish_soon() {
  if (!std::exchange(publishing_, true)) publisher_->post([this] { publish(); });
}

void Applier::publish() {
  Lock lock(mutex_);
  publishing_ = false;
  const Index index = applied_;
  Batch batch = std::exchange(unpublished_, {});
  lock.unlock();
  try {
    hooks_.store().sync();
  } catch (const Error& error) {
    lock.lock();
    publish_trouble_ = error;
    if (!std::exchange(publishing_, true))
      publisher_->post_after(tuning_.retry_interval, [this] { publish(); });
    lock.unlock();
    return end(batch, Error(Code::kTimeout,
                            fmt::format("this commit is made but cannot be read here, so send it again "
                                        "with the same ID: {}",
                                        error.what())));
  }
  lock.lock();
  publish_trouble_.reset();
  lock.unlock();
  end(batch);
  hooks_.published(index);
}

void Applier::end(const Batch& batch, const std::optional<Error>& error) {
  for (const auto& [commit, call, place] : batch) {
    if (error) call->results[place] = {.error = error};
    if (--call->missing == 0) call->done(std::move(call->results));
  }
}

}  // namespace tidemark::group
