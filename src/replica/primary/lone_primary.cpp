// The engine of a primary that is in no group.
#include <spdlog/spdlog.h>

#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/primary/commit_pipeline.h"
#include "replica/primary/follower_notes.h"
#include "replica/primary/lost_page.h"
#include "replica/primary/mending.h"
#include "replica/primary/primary.h"
#include "replica/primary/spare_header.h"
#include "replica/saved_keys.h"
#include "replica/slice_bounds.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr std::string_view kRemedy =
    "promote a follower with `tidemark promote`, or accept this data with `tidemark restore`";

class LonePrimary final : public Primary {
 public:
  LonePrimary(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PrimaryKey& key,
              bool asking)
      : Primary(environment, scheduler, std::move(options), key) {
    start_.key_stamp = environment.disk.times(this->options().directory / kKeyFile).changed;
    open_store();
    pipeline_ = std::make_unique<CommitPipeline>(
        store(), environment.clock, scheduler, this->options(),
        CommitPipeline::Hooks{
            .must_wait = [this] { return asking_ || seal_is_behind(); },
            .before_write =
                [this] {
                  witness().file().require_writable();
                  log_epoch();
                },
            .after_sync = [this] { synced(); },
            .out_of_space = [this] { refused_for_space_ = this->environment().clock.now(); },
            .needs_upkeep = [this] { hasten_upkeep(); },
            .needs_room = [this](RoomWish wish) { return ask_for_room(wish); }});

    asking_ = start_.asking = asking;
    look_at_data();
    if (decide().action != Start::kMend) {
      begin();
      return;
    }
    mending_ = std::make_unique<Mending>(store(), witness(), keys(), this->options().store,
                                         witness().standing().same_directory(start_.key_stamp));
    if (!asking) mending_->go_on_alone();
    note_mending(mending_->status());
  }
  ~LonePrimary() override { halt(); }

  void submit(CommitCall call) override {
    if (!begun_) return call.refuse(refusal());
    // Until its first commit, any later version may yet be skipped.
    if (!has_committed_ && store().current()->version() > began_at_) has_committed_ = true;
    disown_foreign_since(call.commits, has_committed_ ? kVersionLimit : began_at_);
    pipeline_->submit(std::move(call));
  }

  void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) override {
    upkeep_executor().post([this, damage = std::move(damage), chunks = std::move(chunks),
                            done = std::move(done)]() mutable { done(graft(damage, chunks)); });
  }

  bool confront(const SignedHeader& header) override {
    // Any other fence may end with the right data put back, which may have that version.
    const Standing::State state = witness().standing().state();
    if (fenced_ && state != Standing::State::kCopied && state != Standing::State::kFenced) return true;
    if (!contradicted_by(header)) {
      if (!fenced_) skip_past(header);
      return fenced_;
    }
    const event::Contradicted contradicted{header.point.version, header.point.epoch};
    // Before any wait for the disk.
    if (!fenced_) fence(witness().standing().after(contradicted).as_primary(start_).reason);
    fence_witness(contradicted);
    return true;
  }

  bool fence_can_be_lifted() override {
    PrimaryFacts facts = start_;
    facts.data = current_place();
    facts.asking = false;
    return witness().standing().after(event::FenceLifted()).as_primary(facts).action == Start::kServe;
  }

  void stop_asking() override {
    start_.asking = false;
    if (!fenced_ && follow_decision() == Start::kServe) seal_soon();
    asking_ = false;
  }

  Mending* mending() override { return begun_ ? nullptr : mending_.get(); }

  void note_mending(const MendingStatus& status) override {
    if (status.done) {
      withhold(Error(Code::kLoading, "this primary is starting"));
      look_at_data();
      return begin();
    }
    const Error why = status.refusal(kRemedy);
    if (std::string_view(why.what()) == refusal().what()) return;
    spdlog::log(status.stuck ? spdlog::level::err : spdlog::level::warn, "{}", why.what());
    withhold(why);
  }

  Commit rebuild(const Damage& page, Bytes proof) override {
    const auto current = current_place();
    if (!current) throw refusal();
    return rebuild_lost_page(store(), keys(), *current->lineage, page, proof);
  }

 private:
  void open_store() {
    StoreOptions settings = with_step_replay(options().store);
    settings.keep_log_open = true;
    settings.on_lost_ids = report_lost_ids;
    settings.spare_threads = spare_threads();
    settings.require_on_history = require_on_history;
    settings.before_publish = [this](const Snapshot& snapshot) {
      if (moves_witness_) bear_witness(snapshot);
    };
    spare_header_.put_back_if_needed();
    try {
      replace_store([&] { return std::make_unique<Store>(environment(), options().directory, settings); });
      require_whole(slice_in(store().current()->label()), options().directory.string());
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      start_.damage = StoreDamage::kWhole;
      fail(Code::kCorrupt, "this primary cannot start, since {}: {}; {}", decide().reason, error.what(),
           kRemedy);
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
    start_.damage = store().replay().gap() ? StoreDamage::kLog : StoreDamage::kNone;
    start_.data = place_at(store().current()->label());
  }

  StartDecision decide() { return witness().standing().as_primary(start_); }

  // Once the store has all that it will get. A fenced primary's log stays as it is.
  void begin() {
    began_at_ = store().current()->version();
    if (decide().action != Start::kFence) {
      if (!mending_) store().replay().end();
      const SnapshotPtr data = store().current();
      if (store().log_end() < witness().standing().record().log_end)
        spdlog::warn("the log has lost its end, and the commit IDs in it; a resend gets UNKNOWN");
      witness().apply(event::PrimaryStarted{data->version(), store().log_end(), start_.key_stamp});
      bear_witness(*data);
      keep_restore_id(data->label());
      moves_witness_ = true;
    }
    note_data();
    begin_run();
    begun_ = true;
    follow_decision();
    seal();
    keep_unshipped_log(store(), follower_notes().furthest(), tuning(), false);
    start_upkeep();
  }

  // A spare header, or data that was put back, can be from before a restore that abandoned nothing.
  void keep_restore_id(Label label) {
    const uint64_t shown = witness().standing().record().restore_id;
    if (label.restore_id >= shown) return;
    label.restore_id = shown;
    store().relabel(label);
    store().sync();
  }

  // Left to the first commit, so that a primary starts on a full disk too.
  void log_epoch() {
    const uint64_t wanted = epochs_wanted_;
    if (epochs_logged_ == wanted) return;
    const Label label = (epochs_logged_ == 0 ? store().current() : store().sync())->label();
    open_epoch(label, epochs_logged_ == 0 ? skip_at_start(label)
                                          : witness().standing().skip_after(label.version).value_or(Skip()));
    epochs_logged_ = wanted;
  }

  // A replaced primary can have skipped beyond this one, whose commits must not get those versions again.
  void skip_past(const SignedHeader& abandoned) try {
    const Version version = skip_called_for(abandoned);
    if (version == 0) return;
    if (version > witness().standing().highest_version()) {
      witness().apply(event::VersionsSpent{version});
      ++epochs_wanted_;
    }
    submit_empty_commit(/*may_wait=*/false);
  } catch (const Error& error) {
    spdlog::warn("cannot skip the versions of a replaced primary yet: {}", error.what());
  }

  // If it is killed and comes back as a follower, this is all that it has to prove its versions with. The
  // first of a run is signed at once, since any other run that starts from the same data forks there.
  std::optional<SignedHeader> header_to_leave(const Snapshot& snapshot) {
    if (snapshot.version() <= began_at_) return std::nullopt;
    if (!left_header_) return sign(snapshot).header;
    const SealedPtr sealed = newest();
    const bool later = sealed && sealed->position.version() > left_header_->point.version;
    return later ? sealed->position.header : left_header_;
  }

  void bear_witness(const Snapshot& snapshot) {
    left_header_ = header_to_leave(snapshot);
    const auto place = place_at(snapshot.label());
    if (!place) return;
    const Point point = place->point();
    if (std::exchange(keyed_epoch_, point.epoch) != point.epoch)
      epoch_key_ = epoch_key_of(key(), point.epoch);
    witness().apply(event::Published{point, store().log_end(), left_header_, {}, epoch_key_});
  }

  // An idle primary's last seal has no later commit to take it to the witness.
  void leave_last_seal() {
    const SealedPtr sealed = newest();
    if (!moves_witness_ || !sealed || sealed->position.version() <= began_at_) return;
    if (const Point& point = sealed->position.point(); point == witness().standing().record().shown)
      witness().apply(event::Published{.point = point, .header = sealed->position.header});
  }

  void synced() {
    note_publish();
    // A run of conflicts would wake the sealer for each.
    if (const SealedPtr last = newest(); !last || last->snapshot != store().current()) seal_soon();
  }

  // A long seal keeps every page that commits replace meanwhile, which makes the next one longer still.
  bool seal_is_behind() {
    if (!seal_overruns()) return false;
    const StoreStats stats = store().stats();
    return stats.unsaved_bytes + stats.held_memory_bytes > options().store.cache_bytes;
  }

  void submit_empty_commit(bool may_wait) {
    pipeline_->submit({std::vector<Commit>(1), [](size_t, const auto&) {}, may_wait});
  }

  void take_an_empty_version() {
    asking_ = false;
    submit_empty_commit(/*may_wait=*/true);
  }

  Start follow_decision() {
    const StartDecision decision = decide();
    if (decision.action == Start::kServe) {
      // Clients need a version that their SINCE can name.
      const Skip skip = witness().standing().skip_after(store().current()->version()).value_or(Skip());
      if (store().ids().refuses_every_since() || skip.forgets_ids) take_an_empty_version();
      show();
    } else if (decision.action == Start::kAsk) {
      withhold(Error(Code::kLoading, decision.reason));
    } else {
      fence(decision.reason);
    }
    return decision.action;
  }

  void fence(std::string_view cause) { retire(fmt::format("{}; {}", cause, kRemedy)); }

  void retire(const std::string& cause) override {
    const Error why(Code::kFenced, "this primary serves nothing: " + cause);
    spdlog::error("{}", why.what());
    fenced_ = true;
    pipeline_->close(why);
    withhold(why);
  }

  // By that file's time, the next start tells its own directory from a copy.
  void note_new_key_file() override try {
    if (moves_witness_)
      witness().apply(event::KeyReplaced{environment().disk.times(options().directory / kKeyFile).changed});
  } catch (const Error& error) {
    spdlog::warn("cannot note the new key's file in the witness: {}", error.what());
  }

  bool may_seal() override { return showing(); }

  void halt_role() override {
    pipeline_->stop();
    stop_sealing();
  }

  // Leaves a signed header with the data, so that a copy of the directory can follow by delta.
  void prepare_to_stop() override {
    if (!showing()) return;
    const SnapshotPtr last = store().sync();
    moves_witness_ = false;  // to what follows, which no client is told of
    keep_unshipped_log(store(), follower_notes().furthest(), tuning(), true);
    store().relabel(label_for(database_key(), sign(*last), last->label().restore_id, last->label()));
    store().sync();
  }

  void save_notes() override {
    if (showing()) spare_header_.keep_up(store().stats().checkpoints);
    follower_notes().save();
    leave_last_seal();
  }

  void review_role(const StoreStats& /*stats*/) override {
    keep_unshipped_log(store(), follower_notes().furthest(), tuning(), false);
  }

  void add_role_status(NodeStatus& status) override {
    if (status.ready && status.damaged_ranges > 0) status.state_reason = describe_lost_pages(*this);
    // The store learns of room only by writing, and an idle primary writes nothing.
    const uint64_t needed = status.store.unsaved_bytes + options().store.log_segment_bytes;
    const bool lately = environment().clock.now() < refused_for_space_.load() + tuning().note_interval;
    if (status.store.out_of_space && (lately || room_in(status.free_disk_bytes) < needed))
      report_no_space(status, needed);
    constexpr Duration kLongStall = std::chrono::seconds(10);
    const Duration stalled = status.state == NodeState::kServing ? pipeline_->stalled_for() : Duration();
    if (stalled < kLongStall) return;
    status.state = NodeState::kWaiting;
    status.state_reason = fmt::format("commits wait, and none has ended for {} s; check this primary's disks",
                                      stalled / std::chrono::seconds(1));
  }

  // After the constructor, these two are for the fleet's loop alone.
  PrimaryFacts start_{.witness_file = witness().file().path(), .original = witness().file().original()};
  bool fenced_ = false;
  Version began_at_ = 0;
  std::atomic<bool> has_committed_ = false;
  std::atomic<bool> moves_witness_ = false;
  // These three are for bear_witness() alone.
  std::optional<SignedHeader> left_header_;
  uint64_t keyed_epoch_ = 0;
  EpochKey epoch_key_{};

  std::unique_ptr<Mending> mending_;
  std::atomic<bool> begun_ = false;
  SpareHeader spare_header_{environment().disk, options().directory, witness().file().path()};
  std::unique_ptr<CommitPipeline> pipeline_;
  std::atomic<bool> asking_ = false;  // commits wait
  std::atomic<Instant> refused_for_space_;
  std::atomic<uint64_t> epochs_wanted_ = 1;
  uint64_t epochs_logged_ = 0;  // for the pipeline's writer alone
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
  const PrimaryKey key =
      require_current_key(environment.disk, options, read_primary_key(environment.disk, key_file));
  return std::make_unique<LonePrimary>(environment, scheduler, std::move(options), key, asking);
}

}  // namespace tidemark
