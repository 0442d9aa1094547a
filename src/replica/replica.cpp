#include "replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/attempt.h"
#include "io/descriptor_reserve.h"
#include "replica/follower/abandoned_records.h"
#include "replica/repair_body.h"
#include "replica/saved_jumps.h"
#include "replica/saved_keys.h"
#include "replica/stored_history.h"
#include "replica/version_gaps.h"

namespace tidemark {
namespace {

constexpr std::chrono::seconds kLongestScrubDelay(10);
constexpr Duration kLongReview = std::chrono::milliseconds(250);
constexpr Duration kRestAfterLongReview = std::chrono::seconds(2);
constexpr std::chrono::milliseconds kApplierPoll(3);
// Warming up waits for the disk, which would hold up a checkpoint.
constexpr unsigned kBusyTurnsPerWarming = 8;

constexpr size_t kNeighbourPages = 64;

// Around a staged tree: one reads ahead, one writes, and one syncs.
constexpr unsigned kDiskThreads = 3;

// What keeps the store from writing, and what to do about it.
std::string trouble_in(const StoreStats& stats, std::string_view reported) {
  if (!stats.failure.empty()) return stats.failure;
  if (stats.out_of_space && (lately_out_of_descriptors() || reported == kOutOfDescriptors))
    return kOutOfDescriptors;
  return stats.out_of_space ? "the disk is full; reads go on, and writes resume once there is room" : "";
}

void report_witness(NodeStatus& status, const Error& trouble) {
  const bool full = trouble.code() == Code::kNoSpace;
  status.state = full ? NodeState::kNoSpace : NodeState::kFailed;
  status.state_reason = fmt::format(
      "writes have stopped: {}; {} the disk of the state directory, and this node goes on by itself",
      trouble.what(), full ? "free some room on" : "mend");
}

ReplicaOptions with_gaps(ReplicaOptions options) {
  options.store.gaps_in = gaps_in;
  return options;
}

void try_to_save(const std::function<void()>& save) {
  try {
    save();
  } catch (const Error& error) {
    spdlog::warn("cannot save how far this node has got, and will try again: {}", error.what());
  }
}

}  // namespace

Replica::Replica(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PublicKey& key)
    : environment_(environment),
      options_(with_gaps(std::move(options))),
      keys_(SavedKeys(environment.disk, options_, key).ring_with(options_.key_list)),
      witness_file_(environment.disk, options_.state_directory, options_.directory),
      witness_(witness_file_, database_id_of(key)),
      upkeep_(scheduler.make_executor("upkeep", 1)),
      savers_(scheduler.make_executor("save", 2)),
      spare_threads_(scheduler.make_executor("spare", options_.tuning.rebuild_threads + kDiskThreads)),
      timers_(scheduler.make_executor("timeouts", 1)),
      hold_budget_(environment.clock, options_),
      waiters_(environment.clock, *timers_,
               [this]() -> VersionWaiters::Showing {
                 if (showing()) return store_->current()->label();
                 return std::unexpected(refusal());
               }),
      upkeep_alarm_(environment.clock, *upkeep_, [this] { keep_up(); }),
      scrubbed_until_(environment.clock.now()) {}

void Replica::halt() {
  halted_ = true;
  halt_role();
  upkeep_->stop();
  savers_->stop();
  spare_threads_->stop();
  timers_->stop();
}

void Replica::stop() {
  if (halted_) return;
  halt();
  on_sealed({});
  try {
    prepare_to_stop();
    if (store_) store_->checkpoint();
  } catch (const Error& error) {
    spdlog::warn("no checkpoint before stopping, so the next start replays the log: {}", error.what());
  }
  try_to_save([this] {
    witness_.look_after();
    witness_file_.close();
  });
  try_to_save([this] {
    save_notes();
    save_keys_again();
  });
  try_to_save([this] { save_jumps(); });
}

void Replica::prepare_for_put_back() {
  // Once a file in use has gone, no canary is renewed, so this can run beside the timer.
  if (!environment_.disk.failure().empty()) try_to_save([this] { witness_.look_after(); });
}

SnapshotPtr Replica::view() {
  if (!showing()) throw refusal();
  return store_->current();
}

SnapshotPtr Replica::pin(Duration ttl) {
  SnapshotPtr snapshot = view();
  hold_budget_.pin(snapshot, ttl);
  return snapshot;
}

SnapshotPtr Replica::pinned(Version version, const IsEnough& is_enough, Duration renewal,
                            std::optional<uint64_t> holder) {
  if (!showing()) throw refusal();
  return hold_budget_.pinned(version, is_enough, renewal, holder);
}

void Replica::wait_version(Version version, Duration timeout, Done<Label> done) {
  waiters_.add(version, timeout, std::move(done));
}

NodeStatus Replica::status() {
  NodeStatus status{.state = NodeState::kServing, .ready = showing()};
  {
    const std::shared_lock lock(store_mutex_);
    if (store_) status.store = store_->stats();
  }
  if (std::string failure = environment_.disk.failure(); !failure.empty())
    status.store.failure = std::move(failure);
  status.damaged_ranges = damage().size();
  {
    const std::lock_guard lock(mutex_);
    status.abandoned_file = abandoned_file_;
  }
  status.repairs_applied = repairs_;
  status.free_disk_bytes = room_.file_system_bytes();
  if (status.damaged_ranges > 0) {
    status.state_reason = fmt::format(
        "{} key ranges are damaged on disk, and answer CORRUPT until another node has "
        "sent them again",
        status.damaged_ranges);
  }
  if (!status.ready) {
    const Error why = refusal();
    status.state = why.code() == Code::kFenced ? NodeState::kFenced : NodeState::kLoading;
    status.state_reason = why.what();
  }
  if (status.state != NodeState::kFenced) {
    add_role_status(status);
    if (const auto trouble = witness_file_.trouble()) report_witness(status, *trouble);
    if (status.state == NodeState::kNoSpace && lately_out_of_descriptors()) {
      status.state_reason = kOutOfDescriptors;
      status.needed_disk_bytes = 0;
    }
    if (!status.store.failure.empty()) {
      status.state = NodeState::kFailed;
      status.state_reason = status.store.failure;
    }
  }
  // Last, so that no transfer is counted ahead of its version.
  const std::shared_lock lock(store_mutex_);
  if (store_) status.label = store_->current()->label();
  return status;
}

void Replica::report_no_space(NodeStatus& status, uint64_t needed_bytes, std::string_view disk_is) {
  status.state = NodeState::kNoSpace;
  status.needed_disk_bytes = needed_bytes;
  status.state_reason = fmt::format("the disk is {}; free about {} MiB, and this node goes on by itself",
                                    disk_is, 1 + (needed_bytes >> 20));
}

SealedPtr Replica::newest() {
  const std::lock_guard lock(mutex_);
  return !showing() && refusal_.code() == Code::kFenced ? nullptr : newest_;
}

void Replica::on_sealed(std::function<void(SealedPtr)> listener) {
  const std::lock_guard lock(listener_mutex_);
  listener_ = std::move(listener);
}

std::shared_ptr<void> Replica::hold(Version version, Task let_go, bool transfer) {
  return hold_budget_.hold(version, std::move(let_go), transfer);
}

void Replica::suspect(std::string key) {
  upkeep_->post([this, key = std::move(key)] {
    const std::shared_lock lock(store_mutex_);
    // A transfer names it at each try. Each review reads all the values of its leaf, ahead of the repair.
    const auto is_it = [&](const Damage& part) { return part.is_value && part.range.contains(key); };
    if (!store_ || std::ranges::any_of(unreadable_parts(damage()), is_it)) return;
    store_->damage().suspect(key);
    review_damage();
  });
}

void Replica::list_damage(Done<void> done) {
  upkeep_->post([this, done = std::move(done)]() mutable {
    done(attempt([this] {
      const std::shared_lock lock(store_mutex_);
      if (store_) review_damage();
    }));
  });
}

std::vector<Damage> Replica::damage() {
  const std::lock_guard lock(mutex_);
  return damage_;
}

void Replica::replace_store(const std::function<std::unique_ptr<Store>()>& open) {
  TIDEMARK_CHECK(!showing());
  std::unique_lock lock(store_mutex_);
  store_.reset();
  lock.unlock();
  std::unique_ptr<Store> opened = open();
  lock.lock();
  store_ = std::move(opened);
}

void Replica::save_keys(const KeyListPtr& list) try {
  if (list) SavedKeys(environment_.disk, options_, database_key()).add(list);
  keys_unsaved_ = false;
} catch (const Error& error) {
  if (!keys_unsaved_.exchange(true)) spdlog::error("the list of keys cannot be saved yet: {}", error.what());
}

void Replica::save_keys_again() {
  if (!keys_unsaved_) return;
  const std::lock_guard lock(keys_mutex_);
  save_keys(keys_.list());
}

void Replica::learn_keys(const KeyListPtr& list) {
  const std::lock_guard lock(keys_mutex_);
  if (!supersedes(list, keys_.list())) return;
  save_keys(list);
  if (!keys_.adopt(list)) return;
  spdlog::info("the database's key has been rotated, and is now number {}", list->number);
  follow_keys();
  if (keys_listener_) keys_listener_();
}

void Replica::on_new_keys(std::function<void()> listener) {
  const std::lock_guard lock(keys_mutex_);
  keys_listener_ = std::move(listener);
}

void Replica::start_upkeep() {
  save_keys(keys_.list());
  if (witness_.standing().state() != Standing::State::kUnknown) witness_file_.adopt_directory();
  for (const char* left_by_0_3 : {"shared-ids", "fleet.ids"})
    try_to_save([&] { environment_.disk.remove(options_.directory / left_by_0_3); });
  measure_room();
  look_for_abandoned_file();
  upkeep_alarm_.ring_within(tuning().upkeep_interval);
  const Instant first = environment_.clock.now() + tuning().upkeep_interval;
  // A busy node's next version takes the canary's renewal to the disk along with it.
  const Duration grace = tuning().witness_interval / 10;
  keep_saving(first, tuning().witness_interval - grace, [this, grace] {
    witness_.look_after(WitnessFile::Sync::kLater);
    if (witness_file_.owes_sync())
      savers_->post_after(grace, [this] { try_to_save([this] { witness_file_.sync_renewal(); }); });
    save_jumps();
  });
  keep_saving(first, tuning().note_interval, [this] {
    save_notes();
    save_keys_again();
  });
}

void Replica::save_jumps() {
  LineagePtr lineage;
  // A store that is being replaced must not hold up the witness.
  if (const std::shared_lock lock(store_mutex_, std::try_to_lock); lock && store_)
    lineage = lineage_in(store_->current()->label());
  if (!lineage || lineage->latest_jump() == saved_jump_) return;
  SavedJumps(environment_.disk, options_, database_key()).add(*lineage);
  saved_jump_ = lineage->latest_jump();
}

void Replica::show() {
  showing_.store(true, std::memory_order_release);
  waiters_.wake();
}

void Replica::withhold(Error why) {
  {
    const std::lock_guard lock(mutex_);
    refusal_ = std::move(why);
  }
  showing_.store(false, std::memory_order_release);
  waiters_.wake();
}

void Replica::note_publish() {
  waiters_.wake();
  if (!published_.exchange(true)) upkeep_alarm_.ring_within(tuning().upkeep_interval);
}

void Replica::set_newest(SealedPtr sealed) {
  SealedPtr before;
  {
    const std::lock_guard lock(mutex_);
    before = std::exchange(newest_, sealed);
  }
  if (before && relate(before->position, sealed->position) == Relation::kSame) return;
  const std::lock_guard lock(listener_mutex_);
  if (listener_) listener_(std::move(sealed));
}

SnapshotPtr Replica::lend(SnapshotPtr snapshot) const {
  if (showing()) return snapshot;
  const auto loan =
      std::make_shared<std::pair<std::shared_ptr<bool>, SnapshotPtr>>(borrowers_, std::move(snapshot));
  return {loan, loan->second.get()};
}

bool Replica::withdraw_newest() {
  std::unique_lock lock(mutex_);
  SealedPtr withdrawn = std::move(newest_);
  lock.unlock();
  withdrawn.reset();
  // A copy, since use_count() alone would not order this thread after the last borrower.
  return std::shared_ptr(borrowers_).use_count() == 2;
}

std::expected<void, Error> Replica::graft(const Damage& damage, const std::vector<std::string>& chunks) {
  try {
    const SnapshotPtr mended = graft_repair(*store_, damage, chunks);
    store_->sync();
    refresh_newest();
    note_repairs(mended, {damage});
    spdlog::info("repaired a damaged page from a sound copy");
    const bool outline = !damage.is_value && stands_alone(chunks.front());
    if (outline) store_->damage().look_from(damage.range.low, kNeighbourPages);
    // A review and a checkpoint for each of many pages would take time that grows with their square.
    if (!outline && strike_off(damage) > 0) return {};
    review_damage();
    upkeep_alarm_.ring_within({});
    return {};
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

void Replica::note_repairs(const SnapshotPtr& mended, const std::vector<Damage>& pages) {
  if (!pages.empty()) hold_budget_.lend_to_pins(*store_, mended, unreadable_parts(pages));
  repairs_ += pages.size();
}

void Replica::note_repairs_among(std::vector<Damage> damaged) {
  if (damaged.empty()) return;
  review_damage();
  const std::vector<Damage> left = damage();
  const auto low = [](const Damage& page) -> Bytes { return page.range.low; };
  std::erase_if(damaged,
                [&](const Damage& page) { return std::ranges::binary_search(left, low(page), {}, low); });
  note_repairs(store_->current(), damaged);
}

size_t Replica::strike_off(const Damage& mended) {
  const std::lock_guard lock(mutex_);
  struck_off_.push_back(mended.hash);
  for (auto page = damage_.begin(); page != damage_.end(); ++page) {
    if (!page->range.contains(mended.range.low)) continue;
    std::erase_if(page->values,
                  [&](const Damage& value) { return !mended.is_value || value.range == mended.range; });
    if (page->values.empty()) damage_.erase(page);
    break;
  }
  return damage_.size();
}

void Replica::review_damage() {
  std::unique_lock lock(mutex_);
  struck_off_.clear();
  lock.unlock();
  std::vector<Damage> found = store_->damage().list();
  // A bad sector holds several pages, which would otherwise be found and fetched one by one.
  if (!found.empty() && damage().empty() && !found.front().range.high.empty()) {
    store_->damage().look_from(found.front().range.low, kNeighbourPages);
    found = store_->damage().list();
  }
  lock.lock();
  std::erase_if(found, [&](const Damage& page) { return std::ranges::count(struck_off_, page.hash) != 0; });
  if (found.size() > damage_.size()) {
    spdlog::error("{} key ranges are damaged on disk; asking other nodes for them; check the disk",
                  found.size());
  }
  damage_ = std::move(found);
}

void Replica::keep_up() {
  const std::shared_lock lock(store_mutex_);
  if (!store_) return;
  if (environment_.clock.now() < patient_until_ && applying()) return upkeep_alarm_.ring_within(kApplierPoll);
  published_ = false;
  const bool busy = store_->upkeep().maintain();
  // Catching up needs the disk for the pages above the leaves, and outdates many of those.
  const bool late = catching_up() || (applying() && store_->stager().has_tree());
  const bool warms = (!busy || busy_turns_++ % kBusyTurnsPerWarming == 0) && !late &&
                     !store_->upkeep().needs_checkpoint_first();
  const bool more = (warms && store_->warmer().step()) || busy;
  upkeep_alarm_.ring_within(more ? Duration::zero() : tuning().idle_upkeep_interval);

  const Instant now = environment_.clock.now();
  patient_until_ = more ? now + tuning().upkeep_patience : Instant();
  if (more && now < next_review_) return;
  const StoreStats stats = store_->stats();
  room_.review(*store_, stats);
  if (now < next_review_) return;
  next_review_ = now + tuning().idle_upkeep_interval;

  if (std::string trouble = trouble_in(stats, reported_trouble_); trouble != reported_trouble_) {
    if (trouble.empty()) {
      spdlog::info("the disk has room again");
    } else {
      spdlog::error("{}", trouble);
    }
    reported_trouble_ = std::move(trouble);
  }
  look_for_abandoned_file();
  refresh_newest();
  review_role(stats);
  scrub(now);
  const Instant began = environment_.clock.now();
  review_damage();
  // That reads all the values of a damaged leaf again, on the thread for which its repair waits.
  const Instant ended = environment_.clock.now();
  if (ended - began > kLongReview) next_review_ = std::max(next_review_, ended + kRestAfterLongReview);
}

RoomShares Replica::measure_room() {
  const std::shared_lock lock(store_mutex_);
  return store_ ? room_.measure(*store_)
                : room_.measure({.file_system = environment_.disk.free_bytes(options_.directory)});
}

bool Replica::ask_for_room(RoomWish wish) {
  room_.note_wish(wish);
  refresh_newest();
  upkeep_alarm_.ring_within(tuning().upkeep_interval);
  return room_.shares().offer.could_have(wish.bytes);
}

// After a checkpoint or a repair the same version has other pages, and the old ones should be let go.
void Replica::refresh_newest() {
  const std::lock_guard lock(mutex_);
  SnapshotPtr current = store_->current();
  if (!newest_ || newest_->snapshot == current || newest_->position.version() != current->version()) return;
  newest_ = std::make_shared<const Sealed>(lend(std::move(current)), newest_->position);
}

void Replica::look_for_abandoned_file() {
  const std::lock_guard looking(looking_);
  Path file = newest_abandoned_file(environment_.disk, options_.directory);
  const std::lock_guard lock(mutex_);
  abandoned_file_ = std::move(file);
}

void Replica::scrub(Instant now) {
  if (tuning().scrub_bytes_per_second == 0 || now <= scrubbed_until_) return;
  if ((store_->upkeep().behind() || catching_up()) && now < scrubbed_until_ + kLongestScrubDelay) return;
  const std::chrono::duration<double> owed =
      std::min(now - scrubbed_until_, 2 * tuning().idle_upkeep_interval);
  const double bytes = owed.count() * static_cast<double>(tuning().scrub_bytes_per_second);
  const bool pass_ended =
      store_->damage().scrub(1 + static_cast<size_t>(bytes) / store_->geometry().page_size);
  scrubbed_until_ = pass_ended ? now + tuning().scrub_pause : now;
}

void Replica::keep_saving(Instant due, Duration interval, const std::function<void()>& save) {
  savers_->post_after(std::max(due - environment_.clock.now(), Duration::zero()), [=, this] {
    const Instant began = environment_.clock.now();
    try_to_save(save);
    keep_saving(began + interval, interval, save);
  });
}

Error Replica::refusal() {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

}  // namespace tidemark
