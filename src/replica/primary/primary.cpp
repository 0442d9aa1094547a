#include "replica/primary/primary.h"

#include <spdlog/spdlog.h>

#include "history/seal.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/primary/commit_pipeline.h"
#include "replica/primary/follower_notes.h"
#include "replica/primary/lost_page.h"
#include "replica/primary/mending.h"
#include "replica/primary/seal_pace.h"
#include "replica/primary/spare_header.h"
#include "replica/start_up.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr std::string_view kRemedy =
    "promote a follower with `tidemark promote`, or accept this data with `tidemark restore`";

class PrimaryEngine final : public Primary {
 public:
  PrimaryEngine(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PrimaryKey& key,
                bool asking)
      : Primary(environment, scheduler, std::move(options), key.public_key()),
        key_(key),
        started_(environment.clock.now()),
        notes_(environment, this->options().directory),
        sealer_(scheduler.make_executor("seal", 1)),
        seal_alarm_(environment.clock, *sealer_, [this] { seal(); }) {
    open_store();
    pipeline_ = std::make_unique<CommitPipeline>(
        store(), environment.clock, scheduler, this->options(),
        CommitPipeline::Hooks{
            .must_wait = [this] { return asking_ || seal_is_behind(); },
            .before_write =
                [this] {
                  witness().require_writable();
                  log_epoch();
                },
            .after_sync = [this] { synced(); },
            .out_of_space = [this] { refused_for_space_ = this->environment().clock.now(); },
            .after_helping = [this] { hasten_upkeep(); },
            .needs_room = [this](RoomWish wish) { return ask_for_room(wish); }});

    start_.witness = witness().read(database_id_of(database_key()));
    start_.witness_file = witness().path();
    start_.original = witness().original();
    start_.same_directory = start_.witness && start_.witness->key_stamp == key_stamp_;
    asking_ = start_.asking = asking;
    look_at_data();
    if (decide_start(start_).action != Start::kMend) {
      begin();
      return;
    }
    mending_ = std::make_unique<Mending>(store(), witness(), database_key(), this->options().store,
                                         start_.same_directory);
    if (!asking) mending_->go_on_alone();
    note_mending(mending_->status());
  }
  ~PrimaryEngine() override { halt(); }

  void commit(std::vector<Commit> commits, CommitDone done) override {
    submit(std::move(commits), std::move(done), CommitPipeline::Caller::kBusy);
  }
  void commit_on_this_thread(std::vector<Commit> commits, CommitDone done) override {
    submit(std::move(commits), std::move(done), CommitPipeline::Caller::kFree);
  }

  [[nodiscard]] const PrimaryKey& key() const override { return key_; }

  void seal_current(Done<SealedPtr> done) override {
    sealer_->post([this, done = std::move(done)]() mutable {
      seal();
      SealedPtr sealed = newest();
      if (!sealed) return done(std::unexpected(refusal()));
      done(std::move(sealed));
    });
  }

  void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) override {
    upkeep_executor().post([this, damage = std::move(damage), chunks = std::move(chunks),
                            done = std::move(done)]() mutable { done(graft(damage, chunks)); });
  }

  std::optional<Heartbeat> heartbeat() override {
    if (!newest()) return std::nullopt;
    Clock& clock = environment().clock;
    Heartbeat beat{
        .run = lineage_.epochs().back().id,
        .uptime_ms = static_cast<uint64_t>((clock.now() - started_) / std::chrono::milliseconds(1)),
        .unix_ms = clock.unix_micros() / 1000};
    // Read after the clock, and sealed or not, so that no pause can make a follower think itself current.
    beat.newest = lineage_.point_at(store().current()->version());
    beat.sign(key_);
    return beat;
  }

  std::optional<Voucher> vouch(const Challenge& challenge) override {
    if (!showing()) return std::nullopt;
    Voucher voucher{.nonce = challenge.nonce, .current = lineage_.point_at(store().current()->version())};
    auto note = notes_.find(challenge);
    // An inherited note. If its version was abandoned, no epoch is needed to tell that.
    if (note && note->shown.epoch == Epoch::kSkipped)
      note->shown.epoch = lineage_.point_at(note->shown.version).epoch;
    if (note && explains(note->shown)) {
      voucher.noted_id = note->follower_id;
      voucher.noted = note->shown;
      voucher.noted_restore_id = note->restore_id;
    }
    voucher.sign(key_);
    return voucher;
  }

  bool confront(const SignedHeader& header) override {
    if (fenced_) return true;
    if (explains(header.point) || !header.signed_by(database_key())) return false;
    if (start_.witness) start_.witness->fenced_by = header.point.version;
    follow_decision();
    try {
      witness().update([&](WitnessRecord& witnessed) {
        witnessed.fenced_by = std::max(witnessed.fenced_by, header.point.version);
        return true;
      });
    } catch (const Error& error) {
      spdlog::error("the fence will not survive a restart, so do not restart this primary: {}", error.what());
    }
    return true;
  }

  void stop_asking() override {
    start_.asking = false;
    if (!fenced_ && follow_decision() == Start::kServe) seal_alarm_.ring_within({});
    asking_ = false;
  }

  Mending* mending() override { return begun_ ? nullptr : mending_.get(); }

  void note_mending(const MendingStatus& status) override {
    if (status.done) {
      withhold(Error(Code::kLoading, "this primary is starting"));
      report_a_rollback();
      start_.witness = witness().read(database_id_of(database_key()));
      look_at_data();
      return begin();
    }
    const Error why = status.refusal(kRemedy);
    if (std::string_view(why.what()) == refusal().what()) return;
    spdlog::log(status.stuck ? spdlog::level::err : spdlog::level::warn, "{}", why.what());
    withhold(why);
  }

  Commit rebuild(const Damage& page, Bytes proof) override {
    return rebuild_lost_page(store(), database_key(), lineage_, page, proof);
  }

  void hear(std::string_view name, const FollowerProgress& progress) override {
    if (!showing() || !progress.vouched || progress.held.none() || !explains(progress.held)) return;
    if (progress.restore_id < FollowerNotes::kHighestRestoreId) notes_.note(name, progress);
  }

  std::vector<FollowerNote> notes() override { return notes_.all(); }

  void inherit_note(uint64_t follower_id, Version shown, uint64_t restore_id) override {
    notes_.inherit({.follower_id = follower_id, .shown = {Epoch::kSkipped, shown}, .restore_id = restore_id});
  }

 private:
  void open_store() {
    StoreOptions settings = with_step_replay(options().store);
    settings.keep_log_open = true;
    settings.on_lost_ids = report_lost_ids;
    settings.spare_threads = spare_threads();
    settings.before_publish = [this](const Snapshot& snapshot) {
      if (testifies_) bear_witness(snapshot);
    };
    spare_header_.put_back_if_needed();
    try {
      replace_store([&] { return std::make_unique<Store>(environment(), options().directory, settings); });
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      start_.damage = StoreDamage::kWhole;
      fail(Code::kCorrupt, "this primary cannot start, since {}: {}; {}", decide_start(start_).reason,
           error.what(), kRemedy);
    }

    const Label label = store().current()->label();
    const auto history = StoredHistory::of(label);
    const std::string directory = options().directory.string();
    if (!history) fail(Code::kInvalid, "{} holds no version; run `tidemark restore --from` again", directory);
    if (history->key != database_key()) {
      fail(Code::kInvalid, "{}/{} is the key of another database; put the right one there", directory,
           kKeyFile);
    }
  }

  void look_at_data() {
    const SnapshotPtr data = store().current();
    start_.damage = store().log_gap() ? StoreDamage::kLog : StoreDamage::kNone;
    start_.data = position_of(*data, database_key(),
                              *StoredHistory::of(data->label()).value_or(StoredHistory()).lineage);
  }

  // The run that a copied witness forgot may have shown any version up to the time in microseconds, as a jump
  // assumes too. They are skipped and not abandoned, so a follower that turns up with one keeps it.
  void report_a_rollback() {
    const auto witnessed = witness().read(database_id_of(database_key()));
    if (!witnessed || !witnessed->copied) return;
    Label label = store().current()->label();
    label.restore_id = next_restore_id(std::max(label.restore_id, witnessed->restore_id), environment());
    store().relabel(label);
    store().sync();
    const Version now = std::min(environment().clock.unix_micros(), kVersionLimit / 2);
    witness().update([&](WitnessRecord& next) {
      next.restore_id = label.restore_id;
      next.spent = std::max({next.spent, label.version + 1, now});
      next.spent_answers = true;
      next.doubt = Doubt::kNone;
      next.copied = false;
      return true;
    });
    spdlog::warn(
        "no follower has more than version {}. This machine may have been put back to an earlier state, so "
        "it goes on as restore {}",
        label.version, label.restore_id);
  }

  // A log that ends early with every version in it has lost conflicts. Versions are then skipped, so that
  // clients have a later one to name.
  void note_start(Version version) {
    witness().update([&](WitnessRecord& witnessed) {
      if (store().log_end() < witnessed.log_end) {
        spdlog::warn("the log has lost its end, and the commit IDs in it; a resend with SINCE gets UNKNOWN");
        witnessed.spent = std::max(witnessed.spent, version + 1);
        witnessed.spent_answers = true;
      }
      witnessed.log_end = store().log_end();
      witnessed.key_stamp = key_stamp_;
      return true;
    });
  }

  // Once the store has all that it will get. A fenced primary's log stays as it is.
  void begin() {
    const bool fit = decide_start(start_).action != Start::kFence;
    if (fit && !mending_) store().end_replay();
    const SnapshotPtr data = store().current();
    if (fit) note_start(data->version());
    const WitnessRecord witnessed = witness().read(database_id_of(database_key())).value_or(WitnessRecord());
    const Version spent = witnessed.spent;
    lineage_ = StoredHistory::of(data->label())
                   .value_or(StoredHistory())
                   .lineage->with_run(environment().random.next(), data->version(), spent);
    if (spent > data->version()) {
      skips_to_ = spent + 1;
      if (!witnessed.spent_answers) leap_ = Leap::kSkip;
    }
    if (fit) bear_witness(*data);
    testifies_ = fit;
    begun_ = true;
    follow_decision();
    seal();
    keep_unshipped_log(store(), notes_.furthest(), tuning(), false);
    start_upkeep();
  }

  void submit(std::vector<Commit> commits, CommitDone done, CommitPipeline::Caller caller) {
    if (!begun_) return done(std::vector(commits.size(), CommitResult{.error = refusal()}));
    // The store takes every version since its oldest id for one of this history.
    for (Commit& commit : commits) {
      if (const auto since = commit.since(); since && lineage_.point_at(*since).none()) commit.set_since(0);
    }
    pipeline_->submit(std::move(commits), std::move(done), caller);
  }

  // Left to the first commit, so that a primary starts on a full disk too.
  void log_epoch() {
    if (epoch_logged_) return;
    Label label = store().current()->label();
    label.history = StoredHistory{database_key(), std::make_shared<const Lineage>(lineage_)}.encode();
    label.version = std::max(label.version, skips_to_);
    store().relabel(label, leap_);
    epoch_logged_ = true;
  }

  // If it is killed and comes back as a follower, this is all that it has to prove its versions with. The
  // first of a run is signed at once, since any other run that starts from the same data forks there.
  std::optional<SignedHeader> header_to_leave(const Snapshot& snapshot) {
    if (snapshot.version() < lineage_.epochs().back().first) return std::nullopt;
    if (!left_header_) return sign(snapshot).header;
    const SealedPtr sealed = newest();
    const bool later = sealed && sealed->position.version() > left_header_->point.version;
    return later ? sealed->position.header : left_header_;
  }

  void bear_witness(const Snapshot& snapshot) {
    left_header_ = header_to_leave(snapshot);
    witness().update([&](WitnessRecord& witnessed) {
      if (left_header_) witnessed.header = left_header_;
      witnessed.log_end = store().log_end();
      if (snapshot.version() > witnessed.spent) witnessed.spent_answers = false;
      if (snapshot.version() <= witnessed.shown.version) return true;
      witnessed.shown = lineage_.point_at(snapshot.version());
      witnessed.just_restored = false;
      return true;
    });
  }

  void synced() {
    note_publish();
    seal_alarm_.ring_by(seal_pace_.next());
  }

  void seal() {
    if (!showing()) return;
    SnapshotPtr snapshot = store().current();
    if (const SealedPtr last = newest(); last && last->snapshot == snapshot) return;
    seal_pace_.begin(*snapshot, environment().clock.now());
    sealing_ = true;
    Position position = sign(*snapshot);
    sealing_ = false;
    set_newest(std::make_shared<const Sealed>(std::move(snapshot), std::move(position)));
  }

  [[nodiscard]] Position sign(const Snapshot& snapshot) const {
    Position position = position_of(snapshot, database_key(), lineage_);
    position.header.sign(key_);
    return position;
  }

  // A long seal keeps every page that commits replace meanwhile, which makes the next one longer still.
  bool seal_is_behind() {
    if (!sealing_ || environment().clock.now() < seal_pace_.next()) return false;
    const StoreStats stats = store().stats();
    return stats.unsaved_bytes + stats.held_memory_bytes > options().store.cache_bytes;
  }

  // Whether this primary has that state, or dropped it on purpose.
  bool explains(const Point& point) {
    return (point.version <= store().current()->version() && lineage_.contains(point)) ||
           lineage_.abandons(point);
  }

  void take_an_empty_version() {
    asking_ = false;
    pipeline_->submit(std::vector<Commit>(1), [](const auto&) {}, CommitPipeline::Caller::kFree);
  }

  Start follow_decision() {
    const StartDecision decision = decide_start(start_);
    if (decision.action == Start::kServe) {
      if (store().refuses_every_since()) take_an_empty_version();
      show();
    } else if (decision.action == Start::kAsk) {
      withhold(Error(Code::kLoading, decision.reason));
    } else {
      fence(decision.reason);
    }
    return decision.action;
  }

  void fence(std::string_view cause) {
    const Error why(Code::kFenced, fmt::format("this primary serves nothing: {}; {}", cause, kRemedy));
    spdlog::error("{}", why.what());
    fenced_ = true;
    pipeline_->close(why);
    withhold(why);
  }

  void halt_role() override {
    pipeline_->stop();
    sealer_->stop();
  }

  // Leaves a signed header with the data, so that a copy of the directory can follow by delta.
  void prepare_to_stop() override {
    if (!showing()) return;
    const SnapshotPtr last = store().sync();
    testifies_ = false;  // to what follows, which no client is told of
    keep_unshipped_log(store(), notes_.furthest(), tuning(), true);
    store().relabel(label_for(database_key(), sign(*last), last->label().restore_id));
    store().sync();
  }

  void save_notes() override {
    if (showing()) spare_header_.keep_up(store().stats().checkpoints);
    notes_.save();
  }

  void review_role(const StoreStats& /*stats*/) override {
    keep_unshipped_log(store(), notes_.furthest(), tuning(), false);
  }

  void add_role_status(NodeStatus& status) override {
    if (status.ready && status.damaged_ranges > 0) status.state_reason = describe_lost_pages(*this);
    // The store learns of room only by writing, and an idle primary writes nothing.
    const uint64_t needed = status.store.unsaved_bytes + options().store.log_segment_bytes;
    const bool lately = environment().clock.now() < refused_for_space_.load() + tuning().note_interval;
    if (status.store.out_of_space && (lately || room_in(status.free_disk_bytes) < needed))
      report_no_space(status, needed);
  }

  const PrimaryKey key_;
  const Instant started_;
  Lineage lineage_;                    // ends with this run's epoch, and never changes after begin()
  StartFacts start_{.primary = true};  // after the constructor, for the fleet's loop alone
  bool fenced_ = false;                // likewise
  Version skips_to_ = 0;               // with the epoch, if versions were spent
  Leap leap_ = Leap::kJump;            // what that does to the commit ids
  const uint64_t key_stamp_ = stamp_of(environment().disk, options().directory / kKeyFile);
  std::atomic<bool> testifies_ = false;
  std::optional<SignedHeader> left_header_;  // for bear_witness() alone
  std::unique_ptr<Mending> mending_;
  std::atomic<bool> begun_ = false;
  SpareHeader spare_header_{environment().disk, options().directory, witness().path()};
  FollowerNotes notes_;
  std::unique_ptr<CommitPipeline> pipeline_;
  std::atomic<bool> asking_ = false;  // commits wait
  std::atomic<Instant> refused_for_space_;
  bool epoch_logged_ = false;  // for the pipeline's writer alone

  std::unique_ptr<Executor> sealer_;
  Alarm seal_alarm_;
  std::atomic<bool> sealing_ = false;
  SealPace seal_pace_{tuning()};
};

}  // namespace

std::unique_ptr<Primary> Primary::open(Environment environment, Scheduler& scheduler, ReplicaOptions options,
                                       bool asking) {
  require_database(environment.disk, options.directory);
  const Path key_file = options.directory / kKeyFile;
  if (!environment.disk.exists(key_file)) {
    fail(Code::kInvalid,
         "{} is missing: put the key back, or use `tidemark promote` on a follower's directory",
         key_file.string());
  }
  const PrimaryKey key = read_primary_key(environment.disk, key_file);
  return std::make_unique<PrimaryEngine>(environment, scheduler, std::move(options), key, asking);
}

}  // namespace tidemark
