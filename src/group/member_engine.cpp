#include "group/member_engine.h"

#include <spdlog/spdlog.h>

#include "fleet/context.h"
#include "group/leave.h"
#include "replica/follower/follower_store.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/stored_history.h"

namespace tidemark::group {
namespace {

ReplicaOptions with_directory(Disk& disk, ReplicaOptions options) {
  disk.make_directory(options.directory);
  return options;
}

}  // namespace

MemberEngine::MemberEngine(Environment environment, Scheduler& scheduler, ReplicaOptions options,
                           const PrimaryKey& key, const Contact& self)
    : Primary(environment, scheduler, with_directory(environment.disk, std::move(options)), key.public_key()),
      key_(key),
      notes_(environment, this->options().directory),
      sealer_(scheduler.make_executor("seal", 1)),
      files_writer_(scheduler.make_prompt_executor("entries", 1)),
      seal_alarm_(environment.clock, *sealer_, [this] { seal(); }) {
  Disk& disk = environment.disk;
  const Path& directory = this->options().directory;
  take_back_leaving(disk, directory);
  const auto witnessed = witness().read(database_id_of(database_key()));
  const bool was_primary = witnessed && witnessed->primary;
  files_.emplace(environment, directory, witness().path(), this->options().store.log_segment_bytes);
  const MemberState found = files_->state();
  const bool founder = files_->was_member()
                           ? found.may_found && found.base.index == 0 && !found.copying
                           : was_primary || (!witnessed && disk.exists(directory / kKeyFile));
  open_store(!founder);
  judge_files(self);
  files_->begin(founder && judge_founder() && !files_->was_member());
  if (files_->settled()) become_member();
  has_data_ = store().current()->version() != 0;
  in_group_ = files_->state().base.index != 0;
  // Before any checkpoint, which would hide the loss from the next start.
  if (MemberState state = files_->state(); opened_without_ids_ && state.base.index != 0) {
    state.copying = true;
    files_->write({.state = std::move(state)});
  }

  const auto published = [this](Index index) {
    note_publish();
    seal_alarm_.ring_by(seal_pace_.next());
    listener_.published(index);
  };
  applier_ = std::make_unique<Applier>(
      environment.clock, scheduler, this->options(), files_->state().base.index,
      Applier::Hooks{.store = [this]() -> Store& { return store(); },
                     .propose = [this](EntryPtr entry) { listener_.propose(std::move(entry)); },
                     .published = published,
                     .needs_room = [this](bool stalled) { give_room(stalled); }});
  applier_->admit(false);
  applier_->measure_ids();
  seal();
  start_upkeep();
}

StoreOptions MemberEngine::store_options() {
  StoreOptions settings = with_step_replay(options().store);
  settings.before_publish = [this](const Snapshot& snapshot) {
    const Point point = lineage_of(snapshot.label())->point_at(snapshot.version());
    witness().update([&](WitnessRecord& witnessed) {
      if (point.version <= witnessed.shown.version) return false;
      witnessed.shown = point;
      witnessed.just_restored = false;
      return true;
    });
  };
  return settings;
}

void MemberEngine::adopt_page_size(uint32_t page_size) {
  if (!store_lost_ && page_size == store().geometry().page_size) return;
  if (!store_lost_ && store().current()->version() != 0)
    fail(Code::kInvalid, "its pages have another size than the group's");
  store_lost_ = true;
  replace_store(
      [&] { return make_empty_store(environment(), options().directory, store_options(), {page_size}); });
  store_lost_ = false;
}

LineagePtr MemberEngine::lineage_of(const Label& label) {
  const std::lock_guard lock(lineage_mutex_);
  if (history_ != label.history || !lineage_) {
    const auto history = StoredHistory::of(label);
    lineage_ = history ? history->lineage : std::make_shared<const Lineage>();
    history_ = label.history;
  }
  return lineage_;
}

std::optional<Position> MemberEngine::held() {
  const Label label = store().current()->label();
  if (label.version == 0) return std::nullopt;
  const LineagePtr lineage = lineage_of(label);
  return Position{{.database = database_id_of(database_key()), .point = lineage->point_at(label.version)},
                  lineage};
}

Version MemberEngine::latest_jump() {
  return has_data_ ? lineage_of(store().current()->label())->latest_jump() : 0;
}

Point MemberEngine::current_point() {
  const SnapshotPtr current = store().current();
  return lineage_of(current->label())->point_at(current->version());
}

void MemberEngine::serve_as_primary(Instant lease) {
  if ((!leads_ || !unjudged_.empty()) && !may_serve(lease)) return;
  show_until(lease);
  if (leads_) return;
  run_ = environment().random.next();
  led_since_ = environment().clock.now();
  withhold(Error(Code::kLoading,
                 "this primary has lost touch with a majority of its group, so its data may be stale"));
  leads_ = true;
  show();
}

bool MemberEngine::serve_as_standby() {
  const auto witnessed = witness().read(database_id_of(database_key()));
  const Version version = store().current()->version();
  if (version == 0 || (witnessed && witnessed->shown.version > version) || fencing_header()) return false;
  show_until(Instant::max());
  show();
  return true;
}

void MemberEngine::serve_nothing(const std::string& why) {
  withhold(Error(fencing_header() ? Code::kFenced : Code::kLoading, why));
  leads_ = false;
}

void MemberEngine::commit(std::vector<Commit> commits, CommitDone done) {
  // The store takes every version since its oldest id for one of this history.
  if (const SealedPtr sealed = newest()) {
    for (Commit& commit : commits) {
      const auto since = commit.since();
      if (since && sealed->position.lineage->point_at(*since).none()) commit.set_since(0);
    }
  }
  applier_->submit(std::move(commits), std::move(done));
}

std::optional<Heartbeat> MemberEngine::heartbeat() {
  Clock& clock = environment().clock;
  Heartbeat beat{
      .run = run_, .uptime_ms = to_millis(clock.now() - led_since_), .unix_ms = clock.unix_micros() / 1000};
  // After the clock, so that no pause can make a follower think itself current.
  if (stands_by()) return std::nullopt;
  beat.newest = current_point();
  beat.sign(key_);
  return beat;
}

std::optional<Voucher> MemberEngine::vouch(const Challenge& challenge) {
  if (stands_by()) return std::nullopt;
  Voucher voucher{.nonce = challenge.nonce, .current = current_point()};
  if (const auto note = notes_.find(challenge); note && explains(note->shown)) {
    voucher.noted_id = note->follower_id;
    voucher.noted = note->shown;
    voucher.noted_restore_id = note->restore_id;
  }
  voucher.sign(key_);
  return voucher;
}

bool MemberEngine::explains(const Point& point) {
  if (!has_data_) return false;
  const SnapshotPtr current = store().current();
  const LineagePtr lineage = lineage_of(current->label());
  return (point.version <= current->version() && lineage->contains(point)) || lineage->abandons(point);
}

Commit MemberEngine::rebuild(const Damage& /*page*/, Bytes /*proof*/) {
  fail(Code::kInvalid, "a member of a group keeps no old log");
}

void MemberEngine::hear(std::string_view name, const FollowerProgress& progress) {
  if (stands_by() || !progress.vouched || progress.held.none() || !explains(progress.held)) return;
  if (progress.restore_id < FollowerNotes::kHighestRestoreId) notes_.note(name, progress);
}

void MemberEngine::seal_current(Done<SealedPtr> done) {
  sealer_->post([this, done = std::move(done)]() mutable {
    if (!showing()) return done(std::unexpected(refusal()));
    seal();
    done(newest());
  });
}

// A standby seals too, so that it has no pages left to hash when it takes over.
void MemberEngine::seal() {
  SnapshotPtr snapshot = store().current();
  if (snapshot->version() == 0) return;
  if (const SealedPtr last = newest(); last && last->snapshot == snapshot) return;
  seal_pace_.begin(*snapshot, environment().clock.now());
  Position position = position_of(*snapshot, database_key(), *lineage_of(snapshot->label()));
  position.header.sign(key_);
  set_newest(std::make_shared<const Sealed>(std::move(snapshot), std::move(position)));
}

void MemberEngine::repair(Damage damage, std::vector<std::string> chunks, Done<void> done) {
  applier_->writer().post(
      [this, damage = std::move(damage), chunks = std::move(chunks), done = std::move(done)]() mutable {
        if (!takes_repairs_) return done(std::unexpected(Error(Code::kReadOnly, "this is a standby")));
        done(graft(damage, chunks));
      });
}

void MemberEngine::halt_role() {
  if (applier_) applier_->stop();
  files_writer_->stop();
  sealer_->stop();
}

void MemberEngine::add_role_status(NodeStatus& status) {
  status.snapshots_applied = snapshots_applied_;
  status.deltas_applied = deltas_applied_;
  if (status.ready && !stands_by() && status.damaged_ranges > 0)
    status.state_reason = describe_lost_pages(*this);
  if (const auto trouble = applier_->trouble(); full_ || (trouble && trouble->code() == Code::kNoSpace))
    report_no_space(status, status.store.unsaved_bytes + options().store.log_segment_bytes);
}

}  // namespace tidemark::group
