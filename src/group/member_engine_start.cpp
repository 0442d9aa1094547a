// How a directory becomes a member's, and whether it can go on as the member that it was.
#include <spdlog/spdlog.h>

#include "group/leave.h"
#include "group/member_engine.h"
#include "history/shown_in_memory.h"
#include "replica/follower/abandoned_records.h"
#include "replica/follower/follower_store.h"
#include "replica/node_files.h"
#include "replica/slice_bounds.h"
#include "replica/stored_history.h"
#include "replica/unreplayed_log.h"

namespace tidemark::group {
namespace {

constexpr std::string_view kMendAlone = "start it as a single primary first, which mends what it can";

// Where an empty store stands in for one that does not open.
constexpr std::string_view kStandInDirectory = "stand-in";

void remove_stand_in(Disk& disk, const Path& directory) {
  destroy_store(disk, directory / kStandInDirectory);
  disk.remove(directory / kStandInDirectory);
}

}  // namespace

// A `replaceable` store opens before any damage in its log, and its entries or a refill take it on from
// there.
void MemberEngine::open_store(bool replaceable) {
  const Path& directory = options().directory;
  Disk& disk = environment().disk;
  remove_stand_in(disk, directory);
  if (!store_exists(disk, directory)) {
    if (files_->state().base.index != 0)
      return start_store_over(Error(Code::kCorrupt, "its headers are missing"));
    create_store(environment(), directory, {}, {});
  }
  StoreOptions settings = store_options();
  settings.abandon_damaged_log = replaceable;
  settings.keep_log_open = !replaceable;
  if (replaceable) {
    settings.on_lost_ids = [this](const Error& error) {
      if (!std::exchange(opened_without_ids_, true))
        spdlog::warn("commit IDs are damaged on disk, so this member copies the primary's: {}", error.what());
    };
  }
  try {
    // Before opening, which may cut the log.
    if (const auto history = StoredHistory::of(peek_store(disk, directory).label);
        history && history->key != database_key())
      fail(Code::kInvalid, "{} holds another database than the key's", directory.string());
    replace_store([&] { return std::make_unique<Store>(environment(), directory, settings); });
    require_whole(slice_in(store().current()->label()), directory.string());
    guard_unreplayed_log(disk, directory, store(), witness().standing().record().shown, LoggedBy::kItsGroup);
    if (const auto gap = store().replay().passed_gap(); gap && !gap->torn) {
      spdlog::error(
          "its log can be replayed only up to version {}: {}. The rest stays until the group supplies "
          "those versions, and a restart tries it again",
          store().current()->version(), gap->cause);
    }
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    if (!replaceable)
      fail(Code::kCorrupt, "{} is damaged: {}; {}", directory.string(), error.what(), kMendAlone);
    start_store_over(error);
  }
}

void MemberEngine::start_store_over(const Error& damage) {
  const Path& directory = options().directory;
  const bool others_have_it = files_->config().members.size() > 1 || witness().standing().was_follower();
  if (!others_have_it) {
    fail(Code::kCorrupt, "{} is damaged: {}; if other members are sound, empty it and start this one again",
         directory.string(), damage.what());
  }
  spdlog::error("{} is damaged: {}; copying the primary's data again; check the disk", directory.string(),
                damage.what());
  // The files stay until a refill begins, since the missing one may yet be put back.
  replace_store(
      [&] { return make_empty_store(environment(), directory / kStandInDirectory, store_options(), {}); });
  store_lost_ = true;
  files_->distrust(damage.what());
}

void MemberEngine::judge_files() {
  const MemberState& found = files_->state();
  const auto data = held();
  if (data && found.base.index != 0 && data->lineage->latest_jump() > found.base.version)
    refuse_unfinished_restore(options().directory);
  if (witness().standing().state() == Standing::State::kCopied) {
    files_->distrust(
        fmt::format("its state directory was copied or put back, so it may be an old one; if you "
                    "are sure that it "
                    "is the newest, stop this member, remove {} and no other file, and start it",
                    witness().file().path().string()));
  }
  // A copy over the same files takes the marks back too, but not this.
  const EntriesEnd witnessed = witness().standing().record().entries_end;
  if (const EntriesEnd end = files_->synced_end();
      end.files_id == witnessed.files_id && end.offset < witnessed.offset)
    files_->distrust("its directory and its marks are old copies");
  if (!files_->was_member() || files_->doubt().empty()) return;
  doubt_ = files_->doubt();
  spdlog::warn("this member casts no vote, and joins again once it hears a primary with a majority: {}",
               doubt_);
}

StartDecision MemberEngine::decide_as_primary() {
  const Standing standing = witness().standing();
  // A log that ends early with every version in it has lost conflicts.
  const bool whole = !store().replay().gap() && store().log_end() >= standing.record().log_end;
  return standing.as_primary({.damage = whole ? StoreDamage::kNone : StoreDamage::kLog,
                              .data = held(),
                              .witness_file = witness().file().path(),
                              .original = witness().file().original()});
}

// Whether a single primary's directory may found a group. One that may not can still join one.
bool MemberEngine::judge_founder() {
  if (!store().replay().gap()) store().replay().end();
  if (store().current()->version() == 0 && !store().replay().gap()) return false;
  const StartDecision decision = decide_as_primary();
  const bool copied = witness().standing().state() == Standing::State::kCopied;
  if (copied || decision.action == Start::kMend || store().replay().gap()) {
    fail(Code::kInvalid, "{} cannot found a group, since {}; {}", options().directory.string(),
         decision.reason, copied ? "accept it with `tidemark restore` first" : kMendAlone);
  }
  if (decision.action == Start::kServe) return true;
  doubt_ = "it cannot found a group, since " + decision.reason;
  spdlog::warn("{}", doubt_);
  return false;
}

Version MemberEngine::found_group() {
  if (const StartDecision decision = decide_as_primary(); decision.action != Start::kServe)
    fail(Code::kFenced, "it cannot found a group, since {}", decision.reason);
  witness().apply(event::FoundedGroup());
  in_group_ = true;
  const Label label = store().sync()->label();
  const Skip skip = skip_at_start(label);
  if (skip.up_to <= label.version) return label.version;
  open_epoch(label, skip);
  applier_->measure_ids();
  return store().sync()->version();
}

// Only once DIR/member is there, or a crash would leave a follower's directory looking like a primary's.
void MemberEngine::become_member() {
  Disk& disk = environment().disk;
  witness().apply(event::BecameMember{store().current()->label().restore_id, environment().random.next()});
  const Path key_file = options().directory / kKeyFile;
  if (disk.exists(key_file)) {
    try {
      if (read_primary_key(disk, key_file).public_key() == key().public_key()) return;
    } catch (const Error& error) {
      spdlog::error("{}; writing it again from --key-file", error.what());
    }
  }
  replace_file(disk, key_file, key().text());
}

void MemberEngine::recall_shown() {
  if (!in_group_) return;
  Disk& disk = environment().disk;
  WitnessRecord record = witness().standing().record();
  // One that was rolled back past a restore id must not return to the one before.
  if (const bool sure = remembers_shown(disk, record);
      sure || recall_restore_id(disk, record) > record.restore_id)
    record = witness().apply(event::MemberShows{sure, sure ? Draw() : Draw::from(environment())}).record();
  // An id that was taken on a full disk is only in the witness.
  if (store().current()->label().restore_id < record.restore_id) store().assume_restore_id(record.restore_id);
}

// Its volume may have been rolled back. Only its machine's memory, or catching up, makes it sure that it
// shows nothing older than before.
void MemberEngine::account_for_shown(bool sure) {
  if (accounted_.exchange(true)) return;
  applier_->writer().post([this, sure] {
    try {
      const uint64_t was = witness().standing().record().restore_id;
      const uint64_t id =
          witness().apply(event::MemberShows{sure, Draw::from(environment())}).record().restore_id;
      if (id == was) return;
      spdlog::warn(
          "this member cannot catch up, nor rule out a rollback of its disk; after restore {} it reports {}",
          was, id);
      store().assume_restore_id(id);
      note_publish();
    } catch (const Error& error) {
      spdlog::debug("cannot write the witness: {}", error.what());
      accounted_ = false;
    }
  });
}

void MemberEngine::report_forgotten_life(uint64_t had) {
  if (!in_group_ || owes_restore_id_.exchange(true)) return;
  applier_->writer().post([this, had] { take_owed_restore_id(had); });
}

void MemberEngine::take_owed_restore_id(uint64_t had) try {
  const uint64_t id =
      witness().apply(event::MemberWentBack{had, Draw::from(environment())}).record().restore_id;
  spdlog::warn("this member was rolled back; reporting that as restore {}", id);
  store().assume_restore_id(id);
  note_publish();
  owes_restore_id_ = false;
} catch (const Error& error) {
  spdlog::debug("cannot write the witness: {}", error.what());
  applier_->writer().post_after(tuning().retry_interval, [this, had] { take_owed_restore_id(had); });
}

void MemberEngine::join_group() {
  become_member();
  in_group_ = true;
}

void MemberEngine::finish_refill(const Ref& root, const Position& target, uint64_t primary_restore_id,
                                 bool first, bool keeps_ids) {
  become_member();
  remove_stand_in(environment().disk, options().directory);
  store().replay().cut_for(label_for(database_key(), target, 0));
  const auto data = held();
  if (data && relate(*data, target) == Relation::kAbandoned)
    save_abandoned_records(environment().disk, options().directory, store().stager().stage(), *data, root,
                           target);
  // Before the store, from which a second try could not tell that anything was taken back.
  const Standing standing =
      witness().apply(event::TakingRefill{data, store().current()->label().restore_id, target,
                                          primary_restore_id, first, Draw::from(environment())});
  in_group_ = true;
  std::vector<Damage> damaged = store().damage().list();
  const Label before =
      label_before(kWholeDatabase, store().current()->label(), database_key(), standing.whole_from());
  const Target finished{root, label_for(database_key(), target, standing.record().restore_id, before)};
  keeps_ids ? store().stager().finish_keeping_ids(finished) : store().stager().finish(finished);
  note_data();
  note_repairs_among(std::move(damaged));
}

}  // namespace tidemark::group
