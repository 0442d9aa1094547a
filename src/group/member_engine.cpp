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
                           const PrimaryKey& key)
    : Primary(environment, scheduler, with_directory(environment.disk, std::move(options)), key),
      files_writer_(scheduler.make_prompt_executor("entries", 1)),
      trial_runner_(scheduler.make_prompt_executor("trial", 1)) {
  Disk& disk = environment.disk;
  const Path& directory = this->options().directory;
  take_back_leaving(disk, directory);
  const Standing standing = witness().standing();
  files_.emplace(environment, directory, witness().file().path(), this->options().store.log_segment_bytes);
  const MemberState found = files_->state();
  const bool founder = files_->was_member()
                           ? found.may_found && found.base.index == 0 && !found.refilling
                           : standing.record().primary || (standing.state() == Standing::State::kUnknown &&
                                                           disk.exists(directory / kKeyFile));
  open_store(!founder);
  judge_files();
  files_->begin(founder && judge_founder() && !files_->was_member());
  if (files_->settled()) become_member();
  if (held()) note_data();
  in_group_ = files_->state().base.index != 0;
  recall_shown();
  // Before any checkpoint, which would hide the loss from the next start.
  if (MemberState state = files_->state(); opened_without_ids_ && state.base.index != 0) {
    state.refilling = true;
    files_->write({.state = std::move(state)});
  }

  const auto published = [this](Index index) {
    note_publish();
    seal_soon();
    listener_.published(index);
  };
  applier_ = std::make_unique<Applier>(
      environment.clock, scheduler, this->options(), room(), files_->state().base.index,
      Applier::Hooks{.store = [this]() -> Store& { return store(); },
                     .propose = [this](EntryPtr entry) { listener_.propose(std::move(entry)); },
                     .published = published,
                     .last_to_skip =
                         [this](const Label& label) {
                           return witness()
                               .standing()
                               .skip_at_start(label.version, label.commit_time_ms,
                                              Draw::from(this->environment()))
                               .up_to;
                         }});
  applier_->admit(false);
  applier_->measure_ids();
  seal();
  start_upkeep();
}

StoreOptions MemberEngine::store_options() {
  StoreOptions settings = with_step_replay(options().store);
  settings.require_on_history = require_on_history;
  settings.before_publish = [this](const Snapshot& snapshot) {
    if (const auto place = place_at(snapshot.label()))
      witness().apply(event::Published{.point = place->point(), .entries_end = files_->synced_end()});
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

std::optional<Position> MemberEngine::held() { return place_at(store().current()->label()); }

Version MemberEngine::latest_jump() {
  const auto current = current_place();
  return current ? current->lineage->latest_jump() : 0;
}

uint64_t MemberEngine::next_epoch() {
  const auto current = current_place();
  const uint64_t random = environment().random.next();
  return current ? current->lineage->next_id(random, true) : Lineage::plain_id(random);
}

void MemberEngine::serve_as_primary(Instant lease) {
  if ((!leads_ || !unjudged_.empty()) && !may_serve(lease)) return;
  show_until(lease);
  if (leads_) return;
  begin_run();
  withhold(Error(Code::kLoading,
                 "this primary has lost touch with a majority of its group, so its data may be stale"));
  leads_ = true;
  account_for_shown(/*sure=*/true);
  show();
}

bool MemberEngine::serve_as_standby() {
  if (owes_restore_id_ || decide_as_member().action != Start::kServe) return false;
  account_for_shown(/*sure=*/true);
  show_until(Instant::max());
  show();
  return true;
}

bool MemberEngine::serve_what_it_has() {
  if (decide_as_member().action != Start::kServe) return false;
  account_for_shown(/*sure=*/false);
  const Standing standing = witness().standing();
  return standing.knows_all_shown() &&
         store().current()->label().restore_id >= standing.record().restore_id && serve_as_standby();
}

void MemberEngine::serve_nothing(const std::string& why) {
  withhold(Error(!fence().empty() ? Code::kFenced : Code::kLoading, is_retired() ? fence() : why));
  leads_ = false;
}

void MemberEngine::submit(CommitCall call) {
  disown_foreign_since(call.commits);
  applier_->submit(std::move(call));
}

Commit MemberEngine::rebuild(const Damage& /*page*/, Bytes /*proof*/) {
  fail(Code::kInvalid, "a member of a group keeps no old log");
}

void MemberEngine::repair(Damage damage, std::vector<std::string> chunks, Done<void> done) {
  applier_->writer().post(
      [this, damage = std::move(damage), chunks = std::move(chunks), done = std::move(done)]() mutable {
        if (!takes_repairs_) return done(std::unexpected(Error(Code::kReadOnly, "it is being refilled")));
        done(graft(damage, chunks));
      });
}

void MemberEngine::halt_role() {
  if (applier_) applier_->stop();
  files_writer_->stop();
  trial_runner_->stop();
  stop_sealing();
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
