#include "replica/follower/follower.h"

#include <spdlog/spdlog.h>

#include "io/read_pace.h"
#include "replica/follower/applier.h"
#include "replica/follower/assembler.h"
#include "replica/follower/coldness.h"
#include "replica/follower/follower_store.h"
#include "replica/follower/show_gate.h"
#include "replica/follower/slice_directory.h"
#include "replica/follower/stall.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/room_wait.h"
#include "replica/stored_history.h"
#include "store/directory.h"

namespace tidemark {
namespace {

constexpr size_t kStepsWhenBehind = 8;
constexpr Duration kRedundantFor = std::chrono::seconds(3);  // a source repeats it after each report

class FollowerEngine final : public Follower, private Applier::Work {
 public:
  FollowerEngine(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PublicKey& key,
                 std::string name, Purpose purpose)
      : Follower(environment, scheduler, std::move(options), key),
        name_(std::move(name)),
        purpose_(purpose),
        proofs_(environment.disk, this->options().directory, keys()),
        applier_(scheduler, environment.clock, *this),
        retry_alarm_(environment.clock, applier_.executor(), [this] { retry(); }) {}
  ~FollowerEngine() override { halt(); }

  void recover(std::function<void()> may_ask) override try {
    may_ask_ = std::move(may_ask);
    recover_store();
    may_ask_ = nullptr;
    gate_ = std::make_unique<ShowGate>(environment(), witness(), assembler_->tip(), assembler_->restore_id(),
                                       purpose_ == Purpose::kFollowing,
                                       early_ ? early_->nonce : ShowGate::draw_nonce(environment()));
    {
      // The node takes its id from this once, and the first settle() may fail on a full disk.
      const std::lock_guard lock(mutex_);
      progress_.follower_id = gate_->node_id();
    }
    applier_.settle();
    if (early_ || store().stats().has_listed_pages) coldness_.note_catching_up();
    coldness_.chill();
    if (!showing()) spdlog::info("{}", refusal().what());
    applier_.executor().post_after(tuning().ask_patience, [this] { stop_asking(); });
    start_upkeep();
    applier_.start();
  } catch (const Error&) {
    halt();
    throw;
  }

  void want(std::move_only_function<void(Want)> done) override {
    if (!applier_.started() && early_) return done({early_->end, Floors(early_->end.version())});
    applier_.run_settled([this, done = std::move(done)]() mutable {
      if (assembler_ && !stall_.outcome()) account(assembler_->pause());
      done(assembler_ ? assembler_->want() : Want());
    });
  }

  void expect_size(Version base, uint64_t stored_bytes) override {
    applier_.run_settled([=, this] { forecast_.expect(base, stored_bytes); });
  }

  void allow_erasing(const Point& held) override {
    applier_.run_settled([=, this] {
      redundant_ = held;
      redundant_until_ = environment().clock.now() + kRedundantFor;
    });
  }

  void make_way() override {
    applier_.run_settled([this] {
      obstacle_ = Obstacle::kOwnSize;
      if (!std::exchange(body_stalled_, false)) return;
      assembler_->make_way();
      retry();
    });
  }

  [[nodiscard]] Obstacle obstacle() const override { return obstacle_; }

  void receive(OfferPtr offer, uint64_t index, ArrivedChunk chunk,
               std::move_only_function<void(Outcome)> done, Channel channel) override {
    applier_.receive(std::move(offer), index, std::move(chunk), std::move(done), channel);
  }

  void receive_step(PackedStep step, std::move_only_function<void(Outcome)> done) override {
    step.arrived = environment().clock.now();
    applier_.receive_step(std::move(step), std::move(done));
  }

  [[nodiscard]] bool cold() const override { return coldness_.asks(); }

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
    return Challenge{*nonce_, progress_.follower_id, name_};
  }

  void take_voucher(const Voucher& voucher) override {
    applier_.run_settled([this, voucher] {
      if (!assembler_ || voucher.nonce != gate_->nonce() || !voucher.signed_by(keys())) return;
      try {
        gate_->take_voucher(voucher, assembler_->tip());
      } catch (const Error& error) {
        spdlog::error("cannot write the witness, and will ask the primary again: {}", error.what());
      }
      applier_.settle();
    });
  }

  void ask_again() override {
    applier_.run_settled([this] {
      gate_->ask_again();
      const std::lock_guard lock(mutex_);
      nonce_ = gate_->nonce();
      progress_.vouched &= gate_->note_may_move();
    });
  }

  void report_lost_time(Duration lost) override {
    applier_.run_settled([this, lost] {
      gate_->report_lost_time(lost);
      applier_.settle();
    });
  }

  void give_up_asking() override {
    // A source may be there by the end of the replay.
    if (applier_.started()) applier_.executor().post([this] { stop_asking(); });
  }

  void take_new_id(Done<uint64_t> done) override {
    applier_.run_settled([this, done = std::move(done)]() mutable {
      try {
        gate_->take_new_id();
      } catch (const Error& error) {
        return done(std::unexpected(error));
      }
      applier_.settle();
      done(gate_->node_id());
    });
  }

  std::optional<SignedHeader> evidence() override {
    const auto header = witness().standing().record().header;
    const SealedPtr held = newest();
    return header && held && held->position.includes(header->point) ? std::nullopt : header;
  }

  std::optional<SignedHeader> attested() override {
    const WitnessRecord record = witness().standing().record();
    if (record.epoch_key == EpochKey()) return std::nullopt;
    return attest(record.epoch_key, record.database, record.shown);
  }

  Proofs& proofs() override { return proofs_; }

  bool hear_of(const Position& position) override {
    const SealedPtr own = newest();
    if (!proofs_.take(position, own ? &own->position : nullptr)) return false;
    proofs_.save();
    return true;
  }

  Point furthest() override {
    return std::ranges::max(progress().held, witness().standing().record().shown, {}, &Point::version);
  }

  uint64_t secret() override { return witness().standing().record().secret; }

  FollowerProgress progress() override {
    const std::lock_guard lock(mutex_);
    return progress_;
  }

  void seal_current(Done<SealedPtr> done) override {
    applier_.run_settled([this, done = std::move(done)]() mutable {
      if (!showing()) return done(std::unexpected(refusal()));
      if (SealedPtr sealed = newest()) return done(std::move(sealed));
      done(std::unexpected(Error(Code::kLoading, "this follower's version is not signed; let it catch up")));
    });
  }

  void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) override {
    applier_.run_settled(
        [this, damage = std::move(damage), chunks = std::move(chunks), done = std::move(done)]() mutable {
          if (!assembler_ || assembler_->building() || unsynced_) {
            return done(std::unexpected(Error(Code::kLoading, "a transfer is under way; repair after it")));
          }
          auto result = graft(damage, chunks);
          applier_.settle();
          done(std::move(result));
        });
  }

 private:
  // What it tells a source while it replays its log.
  struct Early {
    Position end;
    uint64_t nonce = 0;
    uint64_t used_bytes = 0;
  };

  // Only after an ordinary crash, which leaves its id as it is. If the replay ends elsewhere all the same,
  // what has arrived is refused like any body for another base.
  void preview(const LogPreview& log) {
    const std::function<void()> may_ask = std::exchange(may_ask_, nullptr);
    const Standing standing = witness().standing();
    const WitnessRecord& record = standing.record();
    if (!may_ask || !standing.was_follower() || standing.state() != Standing::State::kSure ||
        record.node_id == 0 || record.secret == 0 || options().slice != kWholeDatabase ||
        environment().disk.exists(options().directory / kStagingFile))
      return;
    const std::optional<Position> end = end_of_steps(log, tuning().long_replay_bytes);
    if (!end || end->slice || !end->includes(record.shown) || !end->authentic(keys())) return;
    early_ = {*end, ShowGate::draw_nonce(environment()), log.used_bytes};
    nonce_ = early_->nonce;
    // Commits may be waiting for followers, so it claims only what is sure to be durable.
    progress_ = {record.node_id, place_of(log.saved).value().point(), record.restore_id};
    progress_.tag = progress_.tag_under(record.secret);
    coldness_.chill();
    spdlog::info("replaying the log up to version {}, and asking for what follows", end->version());
    may_ask();
  }

  void stop_asking() {
    gate_->stop_asking();
    applier_.settle();
  }

  StoreOptions store_options() {
    StoreOptions settings = options().store;
    settings.spare_threads = spare_threads();
    settings.warms_up = true;
    settings.patches_upper_pages = true;
    // A step can wait longer than a commit, and each sync writes the file system's journal.
    settings.page_bytes_per_sync *= 4;
    settings.before_replay = std::bind_front(&FollowerEngine::preview, this);
    settings.before_publish = [this](const Snapshot& snapshot) {
      const auto history = StoredHistory::of(snapshot.label());
      if (!gate_ || !history || !history->header) return;
      witness().apply(event::FollowerPublished{history->position(), snapshot.label().restore_id});
    };
    return with_step_replay(settings, /*blind=*/true);
  }

  void open_store(const std::function<std::unique_ptr<Store>()>& open) {
    assembler_.reset();
    replace_store(open);
    adopt_witnessed_header();
    assembler_ = std::make_unique<Assembler>(
        environment().disk, store(), keys(), options(), spare_threads(), proofs_, forecast_,
        [this](const Position& target) {
          gate_->give_way_to(target, assembler_->tip(), keys(), assembler_->tip_is_overruled_by(target));
          return gate_->restore_id_for(target);
        },
        [this] { look_for_abandoned_file(); });
  }

  // The data of a primary that was killed has no signature, and so could be the base of no delta.
  void adopt_witnessed_header() try {
    const SnapshotPtr current = store().current();
    const auto history = StoredHistory::of(current->label());
    const auto header = witness().standing().record().header;
    if (!history || history->header || !header || header->point.version != current->version()) return;
    Position position = position_of(*current, database_key(), *history->lineage);
    if (std::exchange(position.header, *header).root_hash != header->root_hash ||
        !position.authentic(keys().with_retired()))
      return;
    store().relabel(label_for(database_key(), position, current->label().restore_id, current->label()));
    store().sync();
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
  }

  void follow_keys() override { proofs_.forget(); }

  void recover_store() {
    open_store([&] {
      return open_store_for_token(environment(), options(), store_options(), database_key(), witness());
    });
  }

  bool file_has_the_turn() {
    const std::lock_guard lock(mutex_);
    return !file_turn_.expired();
  }

  // The rest of that checkpoint goes on beside the changes.
  void make_room() {
    if (store().upkeep().make_room()) hasten_upkeep();
  }

  size_t compose(std::span<const PackedStep> steps) override {
    if (file_has_the_turn() || stall_.outcome()) return 0;
    // A backlog, like a body, would otherwise take all of the disk from readers.
    std::optional<PatientReads> patient;
    if (steps.size() >= kStepsWhenBehind || catching_up()) {
      store().upkeep().note_behind();
      patient.emplace();
    }
    try {
      make_room();
    } catch (const Error& error) {
      stall(error);
      return 0;
    }
    if (store().warmer().running() || store().upkeep().changes_are_scattered()) coldness_.chill();
    const PackedStep& first = steps.front();
    const bool blind = coldness_.goes_blind(first.arrived, first.offer->target.header.commit_time_ms);
    // A trial may take as long as reading all of a step's leaves.
    if (first.patches && !blind) steps = steps.first(1);
    Assembler::Composed composed = assembler_->compose(steps, blind);
    // A step that is too large for a trial would be staged, and read all its leaves.
    if (composed.steps == 0 && first.patches && !blind) {
      coldness_.chill();
      composed = assembler_->compose(steps, true);
    }
    const auto [count, were_blind] = composed;
    if (count > 0) note_applied(count);
    if (were_blind) blind_steps_ += count;
    return count;
  }

  Outcome take(const OfferPtr& offer, uint64_t index, ArrivedChunk chunk, Channel channel) override {
    if (channel == Channel::kNetwork && file_has_the_turn())
      return {Verdict::kSkipped, "a delta file is being applied"};
    if (stall_.outcome()) return *stall_.outcome();
    const PatientReads patient;
    try {
      make_room();
      if (index == 0 && !assembler_->tip()) adopt_page_size(*offer);
    } catch (const Error& error) {
      return stall(error);
    }
    const Outcome outcome = account(assembler_->take(offer, index, std::move(chunk)));
    // The commits that are made meanwhile will come as a backlog.
    if (index > 0) coldness_.chill();
    if (outcome.verdict == Verdict::kApplied ? assembler_->tip_came_blind() : assembler_->in_blind_delta())
      coldness_.note_catching_up();
    return outcome;
  }

  // An empty follower learns the page size from its first header.
  void adopt_page_size(const Offer& offer) {
    const Geometry geometry{offer.target.header.page_size};
    if (geometry.page_size == store().geometry().page_size || assembler_->refusal_of(offer)) return;
    open_store(
        [&] { return make_empty_store(environment(), options().directory, store_options(), geometry); });
  }

  void note_applied(size_t bodies) {
    unsynced_ = true;
    stall_.set_full_at({});
    room_wait_.end();
    full_since_.reset();
    starting_over_ = false;
    gate_->advance(*assembler_->tip(), assembler_->restore_id());
    (assembler_->tip_came_whole() ? unsynced_snapshots_ : unsynced_deltas_) += bodies;
  }

  void refuse(const Outcome& outcome) override {
    const uint64_t count = ++transfers_refused_;
    // A source can repeat its mistake at every step.
    const Instant now = environment().clock.now();
    if (Instant& next = next_warnings_[outcome.verdict]; now >= next) {
      next = now + std::chrono::minutes(1);
      spdlog::warn("refused a transfer ({} so far): {}", count, outcome.reason);
    }
  }

  Outcome account(Outcome outcome) {
    switch (outcome.verdict) {
      case Verdict::kApplied:
        note_applied(1);
        blind_deltas_ += assembler_->tip_came_blind() ? 1 : 0;
        break;
      case Verdict::kNoSpace:
        body_stalled_ = true;
        full_since_ = full_since_.value_or(environment().clock.now());
        obstacle_ = assembler_->obstacle();
        stall_.set_full_at(assembler_->staged_pages());
        return stall(Error(Code::kNoSpace, outcome.reason));
      case Verdict::kFailed:
        body_stalled_ = true;
        return stall(Error(Code::kIo, outcome.reason));
      case Verdict::kLocalDamage:
        review_damage();
        break;
      case Verdict::kWrongBase:
      case Verdict::kBadHeader:
      case Verdict::kBadBody:
      case Verdict::kOtherDatabase:
      case Verdict::kStaleBranch:
      case Verdict::kDiverged:
        refuse(outcome);
        break;
      default:
        break;
    }
    return outcome;
  }

  // Takes nothing more until retry() gets through.
  Outcome stall(const Error& error) {
    retry_alarm_.ring_within(tuning().retry_interval);
    const uint64_t needed = options().store.log_segment_bytes + (assembler_ ? assembler_->needed_bytes() : 0);
    if (assembler_ && error.code() == Code::kNoSpace) room_wait_.ask(store().stats(), needed);
    room_at_early_stop_ = assembler_ && assembler_->stopped_early() ? store().space().room_bytes() : 0;
    return stall_.begin(error, needed);
  }

  void retry() {
    stall_.lift();
    starting_over_ = false;
    try {
      if (!assembler_) recover_store();
      make_room();
      if (std::exchange(body_stalled_, false)) {
        stall_.set_full_at({});
        if (account(assembler_->retry()).verdict == Verdict::kNoSpace && gains_by_erasing()) start_over();
      }
    } catch (const Error& error) {
      stall(error);
    }
    applier_.settle();
  }

  // Whether the old version is of no use to anyone, and the new one would fit without it.
  bool gains_by_erasing() {
    const std::optional<Position>& tip = assembler_->tip();
    const Offer* offer = assembler_->offer();
    const Instant now = environment().clock.now();
    if (showing() || purpose_ != Purpose::kFollowing || !tip || offer == nullptr ||
        now - *full_since_ < tuning().room_patience || tip->point() != redundant_ || now >= redundant_until_)
      return false;
    const Standing standing = witness().standing();
    if (!standing.has_voucher() || standing.state() == Standing::State::kWasPrimary ||
        standing.as_follower({.data = tip}).action != Start::kLoad ||
        relate(*tip, offer->target) != Relation::kAncestor || store().replay().passed_gap())
      return false;
    // The header of a slice counts the pages of the whole database.
    const uint64_t needed = tip->slice ? store().stats().used_bytes
                                       : store().space().bytes_to_store(offer->target.header.most_pages);
    const uint64_t freed = occupied_by_store(environment().disk, options().directory);
    return needed <= room_in(room().file_system_bytes()) + freed;
  }

  // A relay may still be reading the old version, so this can take several calls.
  void start_over() {
    starting_over_ = true;
    if (!withdraw_newest()) return;
    spdlog::warn(
        "the disk has no room for two versions, and version {} is too old to serve; erasing it, and starting "
        "again from a snapshot",
        assembler_->tip()->version());
    const Geometry geometry = store().geometry();
    body_stalled_ = starting_over_ = false;
    full_since_.reset();
    forecast_.clear();
    stall_.set_full_at({});
    stall_.lift();
    open_store([&] {
      recreate_store(environment(), options().directory, geometry);
      return open_store_for_token(environment(), options(), store_options(), database_key(), witness());
    });
    review_damage();
  }

  // Makes the tip durable and current, and shows it if the gate allows.
  std::optional<Outcome> settle_tip() override {
    try {
      if (!assembler_) return std::nullopt;
      publish();
      stall_.review(assembler_->staged_pages(), has_room_again());
    } catch (const Error& error) {
      return stall(error);
    }
    // Room can come back while no source has anything to try.
    if (stall_.trial()) retry_alarm_.ring_within(tuning().retry_interval);
    return std::nullopt;
  }

  bool has_room_again() {
    const std::optional<uint64_t> full_at = stall_.trial();
    const uint64_t page_size = store().geometry().page_size;
    return full_at && store().space().room_bytes() + assembler_->staged_pages() * page_size >=
                          *full_at * page_size + stall_.report().needed_bytes;
  }

  void publish() {
    const std::optional<Position>& tip = assembler_->tip();
    if (tip) {
      const uint64_t restore_id = gate_->restore_id_to_show(*tip);
      gate_->advance(*tip, restore_id);
      if (restore_id != assembler_->restore_id()) {
        if (unsynced_) store().sync();
        witness().apply(event::FollowerPublished{*tip, restore_id});
        assembler_->set_restore_id(restore_id);
        note_publish();
      }
    }
    const bool changed = unsynced_;
    std::vector<Damage> damaged = damage();
    SnapshotPtr current = changed ? store().sync() : store().current();
    unsynced_ = false;
    deltas_applied_ += std::exchange(unsynced_deltas_, 0);
    snapshots_applied_ += std::exchange(unsynced_snapshots_, 0);

    if (!showing()) {
      if (tip) witness().apply(event::FollowerPublished{*tip, assembler_->restore_id()});
      if (const auto why = gate_->review(tip)) {
        withhold(Error(Code::kLoading, *why));
      } else {
        spdlog::info("serving version {}", current->version());
        show();
      }
    } else {
      gate_->review(tip);
    }
    {
      const std::lock_guard lock(mutex_);
      nonce_ = gate_->nonce();
      progress_ = gate_->progress(tip ? tip->point() : Point(), assembler_->restore_id());
      vouched_ = gate_->vouched();
    }
    if (tip && assembler_->tip_signed() && !starting_over_)
      set_newest(std::make_shared<const Sealed>(lend(std::move(current)), *tip));
    if (!changed) return;
    note_publish();
    note_repairs_among(std::move(damaged));
  }

  [[nodiscard]] bool applying() const override { return applier_.busy(); }

  [[nodiscard]] bool catching_up() const override { return coldness_.catching_up(); }

  void save_notes() override { proofs_.save(); }

  void halt_role() override { applier_.executor().stop(); }

  void prepare_to_stop() override {
    if (assembler_) assembler_->pause();
  }

  void add_role_status(NodeStatus& status) override {
    if (!applier_.started() && early_) status.store.used_bytes = early_->used_bytes;
    status.unvouched = status.ready && !vouched_;
    status.deltas_applied = deltas_applied_;
    status.blind_steps = blind_steps_;
    status.blind_deltas = blind_deltas_;
    status.snapshots_applied = snapshots_applied_;
    status.transfers_refused = transfers_refused_;
    const auto [trouble, takes_data, needed_bytes] = stall_.report();
    status.takes_data = takes_data && status.store.failure.empty();
    if (trouble && trouble->verdict == Verdict::kFailed) {
      status.state = NodeState::kFailed;
      status.state_reason = trouble->reason;
    } else if (trouble || (status.store.out_of_space && status.store.unsaved_bytes > 0)) {
      const uint64_t room = trouble ? room_at_early_stop_.load() : 0;
      report_no_space(status, needed_bytes - std::min(needed_bytes, room) + status.store.unsaved_bytes,
                      room != 0 ? "too small for the version that is due" : "full");
    }
  }

  const std::string name_;
  const Purpose purpose_;
  std::function<void()> may_ask_;
  std::optional<Early> early_;  // set before any other thread calls
  Proofs proofs_;
  Applier applier_;
  Alarm retry_alarm_;
  Stall stall_;
  Coldness coldness_{environment().clock, tuning().step_patience};
  std::atomic<bool> vouched_ = false;
  std::atomic<uint64_t> blind_steps_ = 0;
  std::atomic<uint64_t> blind_deltas_ = 0;
  std::atomic<uint64_t> deltas_applied_ = 0;
  std::atomic<uint64_t> snapshots_applied_ = 0;
  std::atomic<uint64_t> transfers_refused_ = 0;
  std::atomic<uint64_t> room_at_early_stop_ = 0;  // unless the disk itself is what stopped it
  std::map<Verdict, Instant> next_warnings_;      // of a refusal
  std::atomic<Obstacle> obstacle_ = Obstacle::kOwnSize;

  // For the applier alone.
  SizeForecast forecast_{environment().clock, tuning().size_trusted};
  std::unique_ptr<Assembler> assembler_;  // null if an empty store could not be made again
  std::unique_ptr<ShowGate> gate_;
  bool unsynced_ = false;
  uint64_t unsynced_deltas_ = 0;
  uint64_t unsynced_snapshots_ = 0;
  bool body_stalled_ = false;
  std::optional<Instant> full_since_;  // when a body first lacked room, since the last version
  bool starting_over_ = false;
  Point redundant_;
  Instant redundant_until_;
  RoomWait room_wait_{environment().clock, [this](RoomWish wish) { return ask_for_room(wish); }};

  std::mutex mutex_;
  FollowerProgress progress_;
  std::optional<uint64_t> nonce_;
  std::weak_ptr<void> file_turn_;
};

}  // namespace

std::unique_ptr<Follower> Follower::open(Environment environment, Scheduler& scheduler,
                                         ReplicaOptions options, const PublicKey& database_key,
                                         std::string name, Purpose purpose) {
  auto follower = prepare(environment, scheduler, std::move(options), database_key, std::move(name), purpose);
  follower->recover(nullptr);
  return follower;
}

std::unique_ptr<Follower> Follower::prepare(Environment environment, Scheduler& scheduler,
                                            ReplicaOptions options, const PublicKey& database_key,
                                            std::string name, Purpose purpose) {
  if (purpose == Purpose::kFollowing && environment.disk.exists(options.directory / kKeyFile)) {
    fail(Code::kInvalid, "{} holds {}, so it is a primary's; move the key elsewhere to make it a follower's",
         options.directory.string(), kKeyFile);
  }
  return std::make_unique<FollowerEngine>(environment, scheduler, std::move(options), database_key,
                                          std::move(name), purpose);
}

}  // namespace tidemark
