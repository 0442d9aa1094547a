// How a directory becomes a member's, and whether it can go on as the member that it was.
#include <spdlog/spdlog.h>

#include "group/leave.h"
#include "group/member_engine.h"
#include "replica/follower/abandoned_records.h"
#include "replica/follower/follower_store.h"
#include "replica/node_files.h"
#include "replica/stored_history.h"

namespace tidemark::group {
namespace {

constexpr std::string_view kMendAlone = "start it as a single primary first, which mends what it can";

// Where an empty store stands in for one that does not open.
constexpr std::string_view kStandInDirectory = "stand-in";

void remove_stand_in(Disk& disk, const Path& directory) {
  Store::destroy(disk, directory / kStandInDirectory);
  disk.remove(directory / kStandInDirectory);
}

// A name that was not given is the address, and so changes with it.
bool is_another_machine(const Contact& was, const Contact& now) {
  return was.name != was.fleet_address && was.name != now.name && was.fleet_address != now.fleet_address;
}

}  // namespace

// What a `replaceable` store has lost, the group has. Any other keeps its log as it is.
void MemberEngine::open_store(bool replaceable) {
  const Path& directory = options().directory;
  Disk& disk = environment().disk;
  remove_stand_in(disk, directory);
  if (!Store::exists(disk, directory)) {
    if (files_->state().base.index != 0)
      return start_store_over(Error(Code::kCorrupt, "its headers are missing"));
    Store::create(environment(), directory, {}, {});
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
    if (const auto history = StoredHistory::of(Store::peek(disk, directory).label);
        history && history->key != database_key())
      fail(Code::kInvalid, "{} holds another database than the key's", directory.string());
    replace_store([&] { return std::make_unique<Store>(environment(), directory, settings); });
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    if (!replaceable)
      fail(Code::kCorrupt, "{} is damaged: {}; {}", directory.string(), error.what(), kMendAlone);
    start_store_over(error);
  }
}

void MemberEngine::start_store_over(const Error& damage) {
  const Path& directory = options().directory;
  const auto witnessed = witness().read(database_id_of(database_key()));
  const bool others_have_it = files_->config().members.size() > 1 || (witnessed && !witnessed->primary);
  if (!others_have_it) {
    fail(Code::kCorrupt, "{} is damaged: {}; if other members are sound, empty it and start this one again",
         directory.string(), damage.what());
  }
  spdlog::error("{} is damaged: {}; copying the primary's data again; check the disk", directory.string(),
                damage.what());
  // The files stay until a copy begins, since the missing one may yet be put back.
  replace_store(
      [&] { return make_empty_store(environment(), directory / kStandInDirectory, store_options(), {}); });
  store_lost_ = true;
  files_->distrust(damage.what());
}

void MemberEngine::judge_files(const Contact& self) {
  const MemberState& found = files_->state();
  const auto data = held();
  if (data && found.base.index != 0 && data->lineage->latest_jump() > found.base.version)
    refuse_unfinished_restore(options().directory);
  if (witness().read(database_id_of(database_key())).value_or(WitnessRecord()).copied) {
    files_->distrust(
        fmt::format("its state directory was copied, put back or changed, so it may be an old one; if you "
                    "are sure that it "
                    "is the newest, stop this member, remove {} and no other file, and start it",
                    witness().path().string()));
  }
  if (found.twin) files_->distrust("it is a clone of a member that was running");
  for (const Contact& was : files_->config().members) {
    if (was.id != found.id || !is_another_machine(was, self)) continue;
    files_->distrust(
        fmt::format("its directory was that of {} at {}, so it may be a clone; change a name and an address "
                    "one at a time",
                    was.name, was.fleet_address));
  }
  if (!files_->was_member() || files_->doubt().empty()) return;
  doubt_ = files_->doubt();
  spdlog::warn("this member casts no vote, and joins again once it hears a primary with a majority: {}",
               doubt_);
}

StartDecision MemberEngine::decide_as_primary() {
  const auto witnessed = witness().read(database_id_of(database_key()));
  // A log that ends early with every version in it has lost conflicts.
  const bool whole = !store().log_gap() && store().log_end() >= witnessed.value_or(WitnessRecord()).log_end;
  return decide_start({.primary = true,
                       .witness = witnessed,
                       .witness_file = witness().path(),
                       .original = witness().original(),
                       .damage = whole ? StoreDamage::kNone : StoreDamage::kLog,
                       .data = held()});
}

// Whether a single primary's directory may found a group. One that may not can still join one.
bool MemberEngine::judge_founder() {
  if (!store().log_gap()) store().end_replay();
  if (store().current()->version() == 0 && !store().log_gap()) return false;
  const StartDecision decision = decide_as_primary();
  if (decision.action == Start::kMend || store().log_gap()) {
    fail(Code::kInvalid, "{} cannot found a group, since {}; {}", options().directory.string(),
         decision.reason, kMendAlone);
  }
  if (decision.action == Start::kServe) return true;
  doubt_ = "it cannot found a group, since " + decision.reason;
  spdlog::warn("{}", doubt_);
  return false;
}

Version MemberEngine::found_group() {
  if (const StartDecision decision = decide_as_primary(); decision.action != Start::kServe)
    fail(Code::kFenced, "it cannot found a group, since {}", decision.reason);
  // From now on it stands for a fence.
  witness().update(
      [](WitnessRecord& witnessed) { return std::exchange(witnessed.header, std::nullopt).has_value(); });
  in_group_ = true;
  Label label = store().sync()->label();
  const WitnessRecord witnessed = witness().read(database_id_of(database_key())).value_or(WitnessRecord());
  if (witnessed.spent <= label.version) return label.version;
  const Lineage lineage =
      lineage_of(label)->with_run(environment().random.next(), label.version, witnessed.spent);
  label.version = witnessed.spent + 1;
  label.history = StoredHistory{database_key(), std::make_shared<const Lineage>(lineage)}.encode();
  store().relabel(label, witnessed.spent_answers ? Leap::kJump : Leap::kSkip);
  applier_->measure_ids();
  return store().sync()->version();
}

// Only once DIR/member is there, or a crash would leave a follower's directory looking like a primary's.
void MemberEngine::become_member() {
  Disk& disk = environment().disk;
  const DatabaseId database = database_id_of(database_key());
  WitnessRecord witnessed = witness().read(database).value_or(WitnessRecord{.database = database});
  // Release 0.2.0 kept a member's restore id in its store alone.
  const uint64_t restore_id = store().current()->label().restore_id;
  if (!witnessed.primary || witnessed.copied || witnessed.restore_id < restore_id) {
    witnessed.restore_id = std::max(witnessed.restore_id, restore_id);
    witnessed.node_id = environment().random.next();
    witnessed.primary = true;
    witnessed.copied = false;
    witness().save(witnessed);
  }
  const Path key_file = options().directory / kKeyFile;
  if (disk.exists(key_file)) {
    try {
      if (read_primary_key(disk, key_file).public_key() == database_key()) return;
    } catch (const Error& error) {
      spdlog::error("{}; writing it again from --key-file", error.what());
    }
  }
  replace_file(disk, key_file, key_.text());
}

void MemberEngine::finish_copy(const Ref& root, const Position& target, uint64_t primary_restore_id,
                               bool first) {
  become_member();
  remove_stand_in(environment().disk, options().directory);
  const WitnessRecord before = witness().read(database_id_of(database_key())).value_or(WitnessRecord());
  const auto data = held();
  const bool abandons = data && relate(*data, target) == Relation::kAbandoned;
  if (abandons)
    save_abandoned_records(environment().disk, options().directory, store().stage(), *data, root, target);
  // A first copy has all that the group has shown, so what else this node has shown is not the group's.
  const bool takes_back = abandons || (first && !before.shown.none() && !target.includes(before.shown));
  uint64_t restore_id = std::max(store().current()->label().restore_id, before.restore_id);
  if (!data && before.shown.none()) restore_id = std::max(restore_id, primary_restore_id);
  if (takes_back) restore_id = next_restore_id(restore_id, environment());
  // Before the store, from which a second try could not tell that anything was taken back.
  witness().update([&](WitnessRecord& witnessed) {
    witnessed.restore_id = restore_id;
    if (takes_back) witnessed.shown = target.point();
    if (!first) return true;
    witnessed.header.reset();
    witnessed.doubt = Doubt::kNone;
    witnessed.fenced_by = 0;
    return true;
  });
  in_group_ = true;
  std::vector<Damage> damaged = store().damage();
  store().finish_staging({root, label_for(database_key(), target, restore_id)});
  has_data_ = true;
  note_repairs_among(std::move(damaged));
}

}  // namespace tidemark::group
