// Everything that changes a follower's store runs on one executor, in the order asked for. Steps that are
// queued together share a sync, and no outcome is told before the steps ahead of it are durable and current.
#include "replica/follower/follower.h"

#include <spdlog/spdlog.h>

#include "replica/annex.h"
#include "replica/engine.h"
#include "replica/follower/assembler.h"
#include "replica/follower/follower_store.h"
#include "replica/follower/shortcut.h"
#include "replica/follower/show_gate.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr size_t kMostStepsPerSync = 16;
constexpr Duration kLongestUnsynced = std::chrono::milliseconds(100);
constexpr unsigned kWritingThreads = 2;

class FollowerEngine final : public Follower, public Engine {
 public:
  FollowerEngine(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PublicKey& key,
                 std::string name)
      : Engine(environment, scheduler, std::move(options), key),
        name_(std::move(name)),
        shortcuts_(environment.disk, this->options()),
        // If it gave way, readers that use every core would double the lag.
        applier_(scheduler.make_prompt_executor("apply", 1)),
        stagers_(scheduler.make_executor("stage", tuning().rebuild_threads + kWritingThreads)),
        retry_alarm_(environment.clock, *applier_, [this] { retry(); }) {
    recover_store();
    gate_ = std::make_unique<ShowGate>(environment, witness(), database_id_of(key), assembler_->tip(),
                                       assembler_->restore_id());
    // The node takes its id from this once, and the first settle() may fail on a full disk.
    standing_.follower_id = gate_->node_id();
    settle();
    if (!showing()) spdlog::info("{}", refusal().what());
    applier_->post_after(tuning().ask_patience, [this] { give_up_asking(); });
    start_upkeep();
  }
  ~FollowerEngine() override { halt(); }

  void want(std::move_only_function<void(Want)> done) override {
    run_settled([this, done = std::move(done)]() mutable {
      if (assembler_ && !stall_) account(assembler_->pause());
      done(assembler_ ? assembler_->want() : Want());
    });
  }

  void make_way() override {
    run_settled([this] {
      if (!std::exchange(body_stalled_, false)) return;
      assembler_->make_way();
      retry();
    });
  }

  void receive(OfferPtr offer, uint64_t index, std::string chunk, std::move_only_function<void(Outcome)> done,
               Channel channel) override {
    ++queued_;
    applier_->post([=, this, chunk = std::move(chunk), done = std::move(done)]() mutable {
      if (untold_.empty()) settle_by_ = environment().clock.now() + kLongestUnsynced;
      Outcome outcome = take(offer, index, std::move(chunk), channel);
      untold_.emplace_back(std::move(done), std::move(outcome));
      const bool due = untold_.size() >= kMostStepsPerSync || environment().clock.now() >= settle_by_;
      if (--queued_ == 0 || !unsynced_ || due) settle();
    });
  }

  std::shared_ptr<void> reserve_for_file() override {
    const std::lock_guard lock(mutex_);
    if (!file_turn_.expired()) return nullptr;
    auto turn = std::make_shared<bool>();
    file_turn_ = turn;
    return turn;
  }

  std::optional<Challenge> challenge() override {
    const std::lock_guard lock(mutex_);
    if (!nonce_) return std::nullopt;
    return Challenge{*nonce_, standing_.follower_id, name_};
  }

  void take_voucher(const Voucher& voucher) override {
    run_settled([this, voucher] {
      if (!assembler_ || voucher.nonce != gate_->nonce() || !voucher.signed_by(database_key())) return;
      try {
        gate_->take_voucher(voucher, assembler_->tip());
      } catch (const Error& error) {
        spdlog::error("cannot write the witness, and will ask the primary again: {}", error.what());
      }
      settle();
    });
  }

  void give_up_asking() override {
    applier_->post([this] {
      gate_->stop_asking();
      settle();
    });
  }

  void take_new_id(Done<uint64_t> done) override {
    run_settled([this, done = std::move(done)]() mutable {
      try {
        gate_->take_new_id();
      } catch (const Error& error) {
        return done(std::unexpected(error));
      }
      settle();
      done(gate_->node_id());
    });
  }

  std::optional<SignedHeader> evidence() override {
    const auto testimony = witness().read(database_id_of(database_key()));
    const SealedPtr held = newest();
    if (!testimony || !testimony->header || (held && held->position.includes(testimony->header->point))) {
      return std::nullopt;
    }
    return testimony->header;
  }

  Standing standing() override {
    const std::lock_guard lock(mutex_);
    return standing_;
  }

  void seal_current(Done<SealedPtr> done) override {
    run_settled([this, done = std::move(done)]() mutable {
      if (!showing()) return done(std::unexpected(refusal()));
      if (SealedPtr sealed = newest()) return done(std::move(sealed));
      done(std::unexpected(Error(Code::kLoading, "this follower's version is not signed; let it catch up")));
    });
  }

  void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) override {
    run_settled(
        [this, damage = std::move(damage), chunks = std::move(chunks), done = std::move(done)]() mutable {
          if (!assembler_ || assembler_->staging() || unsynced_) {
            return done(std::unexpected(Error(Code::kLoading, "a transfer is under way; repair after it")));
          }
          auto result = graft(damage, chunks);
          settle();
          done(std::move(result));
        });
  }

 private:
  SpareThreads spare_threads() { return {stagers_.get(), tuning().rebuild_threads}; }

  StoreOptions store_options() {
    StoreOptions settings = options().store;
    settings.spare_threads = spare_threads();
    settings.before_publish = [this](const Snapshot& snapshot) {
      const auto annex = Annex::of(snapshot.label());
      if (!gate_ || !annex || !annex->header) return;
      ShowGate::bear_witness(witness(), *annex->header, *annex->lineage, snapshot.label().restore_id);
    };
    return with_step_replay(settings);
  }

  void open_store(const std::function<std::unique_ptr<Store>()>& open) {
    assembler_.reset();
    replace_store(open);
    assembler_ =
        std::make_unique<Assembler>(environment().disk, store(), database_key(), options(), spare_threads(),
                                    [this](const Position& target) { return gate_->restore_id_for(target); });
  }

  void recover_store() {
    open_store([&] {
      return open_follower_store(environment(), options().directory, store_options(), database_key(),
                                 witness());
    });
  }

  void run_settled(Task task) {
    applier_->post([this, task = std::move(task)]() mutable {
      if (!untold_.empty()) settle();
      task();
    });
  }

  Outcome take(const OfferPtr& offer, uint64_t index, std::string chunk, Channel channel) {
    if (const std::lock_guard lock(mutex_); channel == Channel::kNetwork && !file_turn_.expired()) {
      return {Verdict::kSkipped, "a delta file is being applied"};
    }
    if (stall_) return *stall_;
    try {
      make_room();
      if (index == 0 && !assembler_->tip()) adopt_page_size(*offer);
    } catch (const Error& error) {
      return stall(error);
    }
    return account(assembler_->take(offer, index, std::move(chunk)));
  }

  // An empty follower learns the page size from its first header.
  void adopt_page_size(const Offer& offer) {
    const Geometry geometry{offer.target.header.page_size};
    if (geometry.page_size == store().geometry().page_size || assembler_->refusal_of(offer)) return;
    open_store(
        [&] { return make_empty_store(environment(), options().directory, store_options(), geometry); });
  }

  // Holds a step back while unsaved pages fill the cache.
  void make_room() {
    while (store().needs_checkpoint_first()) {
      if (!store().maintain()) store().checkpoint();
    }
  }

  Outcome account(Outcome outcome) {
    switch (outcome.verdict) {
      case Verdict::kApplied:
        unsynced_ = true;
        pages_when_full_.reset();
        gate_->advance(*assembler_->tip(), assembler_->restore_id());
        shortcuts_.note_step(assembler_->tip()->version(), assembler_->tip_step_pages());
        ++(assembler_->tip_came_whole() ? unsynced_snapshots_ : unsynced_deltas_);
        break;
      case Verdict::kNoSpace:
        body_stalled_ = true;
        pages_when_full_ = assembler_->staged_pages();
        return stall(Error(Code::kNoSpace, outcome.reason));
      case Verdict::kLocalDamage:
        review_damage();
        break;
      case Verdict::kWrongBase:
      case Verdict::kBadHeader:
      case Verdict::kBadBody:
      case Verdict::kOtherDatabase:
      case Verdict::kStaleBranch:
      case Verdict::kDiverged:
        ++transfers_refused_;
        spdlog::warn("refused a transfer: {}", outcome.reason);
        break;
      default:
        break;
    }
    return outcome;
  }

  // Takes nothing more until retry() gets through.
  Outcome stall(const Error& error) {
    const Outcome outcome{error.code() == Code::kNoSpace ? Verdict::kNoSpace : Verdict::kFailed,
                          error.what()};
    stall_ = outcome;
    retry_alarm_.ring_within(tuning().retry_interval);
    const std::lock_guard lock(mutex_);
    if (!reported_stall_) spdlog::error("cannot take new versions, and will keep trying: {}", error.what());
    reported_stall_ = outcome;
    reported_taking_ = false;
    needed_bytes_ = options().store.log_segment_bytes + (assembler_ ? assembler_->needed_bytes() : 0);
    return outcome;
  }

  void retry() {
    stall_.reset();
    try {
      if (!assembler_) recover_store();
      make_room();
      if (std::exchange(body_stalled_, false)) {
        pages_when_full_.reset();
        account(assembler_->retry());
      }
    } catch (const Error& error) {
      stall(error);
    }
    settle();
  }

  // While another target is tried, the disk counts as full until that fits or has found more room.
  void report_recovery() {
    if (stall_) return;
    if (pages_when_full_ && assembler_->staged_pages() > *pages_when_full_) pages_when_full_.reset();
    const std::lock_guard lock(mutex_);
    reported_taking_ = true;
    if (!pages_when_full_ && std::exchange(reported_stall_, {})) spdlog::info("taking new versions again");
  }

  // Makes the tip durable and current, shows it if the gate allows, and tells the outcomes.
  void settle() {
    std::optional<Outcome> failure;
    try {
      if (assembler_) publish();
    } catch (const Error& error) {
      failure = stall(error);
    }
    report_recovery();
    for (auto& [done, outcome] : std::exchange(untold_, {})) {
      done(failure && outcome.verdict == Verdict::kApplied ? *failure : std::move(outcome));
    }
  }

  void publish() {
    const std::optional<Position>& tip = assembler_->tip();
    if (tip) {
      const uint64_t restore_id = gate_->restore_id_for(*tip);
      if (restore_id != assembler_->restore_id()) {
        assembler_->set_restore_id(restore_id);
        unsynced_ = true;
      }
      gate_->advance(*tip, restore_id);
    }
    const bool changed = unsynced_;
    const size_t damaged = damage().size();
    SnapshotPtr current = changed ? store().sync() : store().current();
    unsynced_ = false;
    deltas_applied_ += std::exchange(unsynced_deltas_, 0);
    snapshots_applied_ += std::exchange(unsynced_snapshots_, 0);

    if (!showing()) {
      if (tip) ShowGate::bear_witness(witness(), tip->header, *tip->lineage, assembler_->restore_id());
      if (const auto why = gate_->try_open(tip)) {
        withhold(Error(Code::kLoading, *why));
      } else {
        spdlog::info("serving version {}", current->version());
        show();
      }
    } else if (tip) {
      gate_->end_doubt(*tip);
    }
    {
      const std::lock_guard lock(mutex_);
      nonce_ = gate_->nonce();
      standing_ = {gate_->node_id(), tip ? tip->point() : Point(), assembler_->restore_id(),
                   gate_->vouched()};
    }
    if (tip && assembler_->tip_signed()) set_newest(std::make_shared<const Sealed>(std::move(current), *tip));
    if (!changed) return;
    note_publish();
    if (damaged == 0) return;
    review_damage();
    count_repairs(damaged - std::min(damaged, damage().size()));
  }

  void halt_role() override {
    applier_->stop();
    stagers_->stop();
  }

  void review_role(const StoreStats& stats) override {
    if (const SealedPtr held = newest()) shortcuts_.review(stats, database_key(), *held);
  }

  void prepare_to_stop() override {
    environment().disk.remove(options().directory / kShortcutFile);
    if (assembler_) assembler_->pause();
  }

  void add_role_health(ReplicaHealth& health) override {
    health.deltas_applied = deltas_applied_;
    health.snapshots_applied = snapshots_applied_;
    health.transfers_refused = transfers_refused_;
    const std::lock_guard lock(mutex_);
    health.takes_data = reported_taking_ && health.store.failure.empty();
    if (reported_stall_ && reported_stall_->verdict == Verdict::kFailed) {
      health.condition = ReplicaHealth::Condition::kFailed;
      health.reason = reported_stall_->reason;
    } else if (reported_stall_ || (health.store.out_of_space && health.store.unsaved_bytes > 0)) {
      report_no_space(health, needed_bytes_ + health.store.unsaved_bytes);
    }
  }

  const std::string name_;
  ShortcutWriter shortcuts_;
  std::unique_ptr<Executor> applier_;
  std::unique_ptr<Executor> stagers_;
  Alarm retry_alarm_;
  std::atomic<size_t> queued_ = 0;  // chunks
  std::atomic<uint64_t> deltas_applied_ = 0;
  std::atomic<uint64_t> snapshots_applied_ = 0;
  std::atomic<uint64_t> transfers_refused_ = 0;

  // For the applier alone.
  std::unique_ptr<Assembler> assembler_;  // null if an empty store could not be made again
  std::unique_ptr<ShowGate> gate_;
  std::vector<std::pair<std::move_only_function<void(Outcome)>, Outcome>> untold_;
  Instant settle_by_;
  bool unsynced_ = false;
  uint64_t unsynced_deltas_ = 0;
  uint64_t unsynced_snapshots_ = 0;
  std::optional<Outcome> stall_;
  bool body_stalled_ = false;
  std::optional<uint64_t> pages_when_full_;  // that were staged

  std::mutex mutex_;
  Standing standing_;
  std::optional<uint64_t> nonce_;
  std::weak_ptr<void> file_turn_;
  std::optional<Outcome> reported_stall_;
  bool reported_taking_ = true;
  uint64_t needed_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Follower> Follower::open(Environment environment, Scheduler& scheduler,
                                         ReplicaOptions options, const PublicKey& database_key,
                                         std::string name, Purpose purpose) {
  if (purpose == Purpose::kFollowing && environment.disk.exists(options.directory / kKeyFile)) {
    fail(Code::kInvalid, "{} holds {}, so it is a primary's; move the key elsewhere to make it a follower's",
         options.directory.string(), kKeyFile);
  }
  return std::make_unique<FollowerEngine>(environment, scheduler, std::move(options), database_key,
                                          std::move(name));
}

}  // namespace tidemark
