// Restores and promotions. Each changes the store first and the witness last, so one that is interrupted
// leaves a node that refuses to serve, or loads, and can be run again.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/fresh_version.h"
#include "history/witness.h"
#include "replica/follower/abandoned_records.h"
#include "replica/follower/follower_store.h"
#include "replica/follower/proofs.h"
#include "replica/known_fleet.h"
#include "replica/logged_step.h"
#include "replica/offline/backup_file.h"
#include "replica/offline/offline.h"
#include "replica/primary/follower_notes.h"
#include "replica/saved_jumps.h"
#include "replica/saved_keys.h"
#include "replica/saved_revocations.h"
#include "replica/saved_slices.h"
#include "replica/slice_bounds.h"
#include "replica/stored_history.h"
#include "replica/token_hold.h"
#include "replica/unreplayed_log.h"
#include "store/directory.h"

namespace tidemark {
namespace {

void require_same_database(const PublicKey& one, std::string_view one_name, const PublicKey& other,
                           std::string_view other_name) {
  if (one == other) return;
  fail(Code::kInvalid, "{} is of database {}, and {} of database {}; nothing was changed", one_name,
       to_hex(bytes_of(database_id_of(one))), other_name, to_hex(bytes_of(database_id_of(other))));
}

// A stopped node's directory, and what is known of its past.
class StoppedNode {
 public:
  StoppedNode(Environment environment, const ReplicaOptions& options, bool accept_member = false)
      : environment_(environment),
        options_(options),
        witness_file_(environment.disk, options.state_directory, options.directory) {
    if (!accept_member) require_no_member(environment.disk, options.directory);
  }

  // Reads the data as far as it is sound, and leaves the log as it is. Returns its history, if it has any
  // version.
  std::optional<StoredHistory> open() {
    StoreOptions settings = with_step_replay(options_.store);
    settings.keep_log_open = true;
    settings.on_lost_ids = report_lost_ids;
    store_ = std::make_unique<Store>(environment_, options_.directory, settings);
    const Label label = store_->current()->label();
    last_restore_id_ = label.restore_id;
    highest_ = label.version;
    auto history = StoredHistory::of(label);
    if (!history) return history;
    lineage_ = history->lineage;
    held_ = lineage_->point_at(label.version);
    signed_ = history->header.has_value();
    return history;
  }

  // As open(), but nothing if the store is missing or too damaged, and it must be of that database.
  void open_if_possible(const PublicKey& key, std::string_view key_name) try {
    if (!has_store()) return;
    if (const auto history = open())
      require_same_database(history->key, options_.directory.string(), key, key_name);
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
  }

  // Gives up what could not be replayed. It must come before any other change of the store.
  void end_replay() {
    if (const auto gap = store_->replay().gap(); gap && !gap->torn) {
      save_unreplayed_commits(environment_.disk, options_.directory, *store_);
      accept_damage(gap->cause);
    }
    store_->replay().end();
  }

  void require_sound(const RestoreProgress& progress) {
    const std::vector<std::string> problems =
        verify_store(*store_, environment_.disk, options_, progress).problems;
    if (problems.empty()) return;
    fail(Code::kCorrupt,
         "{} is damaged, or is a copy that was made while its node ran: {}. Nothing was restored. Restore a "
         "backup with --from or promote a follower; --accept-damage takes it with the keys that cannot be "
         "read",
         options_.directory.string(), problems.front());
  }

  // For going on from that version of a backup.
  [[nodiscard]] JumpPlan plan(const Position& backup) const {
    require_whole(backup.slice, "the backup");
    JumpPlan plan = plan_keeping({backup.lineage, backup.version()});
    // The witness knows all that the log held, unless there was a successor.
    plan.doubt = led_to(plan.kept) ? "" : "no witness of this primary shows that the backup has every commit";
    return plan;
  }

  // Whether its data is sound, and is the backup and commits that it logged but never showed. A primary that
  // stops writing leaves those, and only its witness says that nobody was told of them.
  [[nodiscard]] bool only_adds_unshown_commits(const Position& backup) const {
    return !backup.slice && standing().record().shown == backup.point() && led_to(Kept::all_of(backup)) &&
           held_.version > backup.version() && lineage_->contains(backup.point()) &&
           lineage_->latest_jump() <= backup.version() &&
           verify_store(*store_, environment_.disk, options_, {}).problems.empty();
  }

  // For going on from the data.
  [[nodiscard]] JumpPlan plan() const {
    if (store_) require_whole(slice_in(label()), options_.directory.string());
    return plan_keeping({lineage_, held_.version});
  }

  // One that is to abandon commits, or whose data alone was put back, is meant to go back. But nobody can
  // tell how old a copy of the whole machine is.
  [[nodiscard]] JumpPlan plan_restore(bool abandon) const {
    JumpPlan planned = plan();
    const bool goes_back = abandon || planned.loses(standing().record().shown);
    if (!goes_back || standing().state() == Standing::State::kCopied)
      planned.fetching = Fetching::kOwnHistory;
    if (standing().was_follower()) planned.doubt = "this directory was last a follower's";
    if (was_member()) planned.doubt = "this directory was last a member's";
    return planned;
  }

  // After identify().
  [[nodiscard]] Standing standing() const { return witness_->standing(); }

  // A primary is not one of its own followers.
  void leave_the_followers() {
    if (standing().state() == Standing::State::kUnknown) return;
    // Notes from an earlier time as the primary would hide how far the list says that followers got.
    if (standing().was_follower()) environment_.disk.remove(options_.directory / FollowerNotes::kFile);
    KnownFleet known = read_known_fleet(environment_.disk, options_.directory);
    if (const uint64_t id = standing().record().node_id; id != 0) known.list.forget(id);
    write_known_fleet(environment_.disk, options_.directory, known);
  }

  // Takes in the witness, once it is clear which database this is.
  void identify(const PublicKey& key) {
    key_ = key;
    heard_of_ = Proofs(environment_.disk, options_.directory, ring()).jump_after(*lineage_);
    if (heard_of_) highest_ = std::max(highest_, heard_of_->version());
    witness_ = std::make_unique<Witness>(witness_file_, database_id_of(key));
    last_restore_id_ = std::max(last_restore_id_, standing().record().restore_id);
    highest_ = std::max(highest_, standing().highest_version());
  }

  // What a primary that goes on from that label is to have. If it does not jump, its next run skips ahead.
  [[nodiscard]] Label go_on_from(Label label, const Approval& approval, bool jump) {
    const Version fresh =
        fresh_version(std::max({highest_, label.version, approval.highest}), environment_.clock);
    if (!jump) {
      skip_to_ = fresh;
      return label;
    }
    const LineagePtr kept = lineage_in(label);
    const Lineage lineage =
        kept->with_jump(environment_.random.next(), label.version, fresh, known_jumps(approval.jumps, *kept));
    return {.version = lineage.latest_jump(),
            .commit_time_ms = environment_.clock.unix_micros() / 1000,
            .restore_id = label.restore_id,
            .history = StoredHistory{.key = key_,
                                     .lineage = std::make_shared<const Lineage>(lineage),
                                     .added = StoredHistory::of(label).value_or(StoredHistory()).added}
                           .encode()};
  }

  // Before the data gets that label, so that no interruption leaves a node that serves revoked tokens.
  void save_revocations(Approval approval, const Label& label, const PrimaryKey& key) {
    if (approval.hold_tokens && hold_on(label, standing_holds(approval.revoked)) == 0)
      approval.revoked.revoke(start_of_hold(label.version + (skip_to_ == 0 ? 0 : 1)), key);
    // Without a jump, an earlier restore of the same copy had the same hold, and may have ended it.
    SavedRevocations(environment_.disk, options_, ring())
        .add(approval.revoked, approval.hold_tokens && skip_to_ != 0);
  }

  [[nodiscard]] uint64_t new_restore_id() const {
    return next_restore_id(last_restore_id_, Draw::from(environment_));
  }

  void relabel(const Label& label) {
    if (store_->stager().has_tree()) store_->stager().discard();
    environment_.disk.remove(options_.directory / kReceivedFile);
    store_->relabel(label);
    store_->sync();
    store_->checkpoint();
  }

  // A follower may have the only copy of commits that the backup's history left out.
  void save_what_is_left_out(BackupFile& backup, bool may_lose_it) {
    const Position& target = backup.position();
    const auto held = place_of(label());
    const Point own = lineage_->before_jumps(held_);
    if (!held || target.includes(own)) return;
    if (held->explains(target.point())) {
      // A backup of before the jump cannot show which of the later changes were abandoned.
      const bool left_out =
          heard_of_ ? !heard_of_->includes(own) : standing().record().fenced_by > held_.version;
      if (!left_out || may_lose_it) return;
      fail(
          Code::kConflict,
          "this node may have the only copy of commits that a restore or promotion abandoned, and the backup "
          "is too old to tell them apart. Nothing was restored. Take a backup of the present primary, or "
          "start this node as its follower; --force loses them");
    }
    std::string obstacle = "that takes a backup in one file";
    try {
      end_replay();
      store_->stager().discard();
      Staging& staging = store_->stager().stage();
      const auto root = backup.stage_beside(staging);
      if (root) save_abandoned_records(environment_.disk, options_.directory, staging, *held, *root, target);
      store_->stager().discard();
      if (root) return;
    } catch (const Error& error) {
      obstacle = error.what();
    }
    if (may_lose_it) return;
    fail(Code::kConflict,
         "the backup lacks this node's commits after version {}, and they cannot be saved: {}. Nothing was "
         "restored; give --force to lose them",
         last_common_version(*held, target), obstacle);
  }

  // Before data goes, since the next try's jump must abandon those too.
  void save_jumps() const { SavedJumps(environment_.disk, options_, key_).add(*lineage_); }

  // Changes nothing of the node's. take_built() goes on from here.
  void build_beside(BackupFile& backup, const Label& label) const {
    const Path replacement = replacement_in(options_.directory);
    try {
      backup.fill(*empty_store_for(backup, replacement), label, environment_.disk, replacement);
    } catch (const Error& error) {
      remove_replacement(environment_.disk, options_.directory);
      fail(error.code(), "{}. Nothing was restored", error.what());
    }
  }

  void take_built(const BackupFile& backup) {
    take_lists(backup);
    give_up_store();
    take_replacement(environment_.disk, options_.directory);
    store_ = std::make_unique<Store>(environment_, options_.directory, with_step_replay(options_.store));
  }

  void fill_in_place(BackupFile& backup, const Label& label) {
    give_up_store();
    store_ = empty_store_for(backup, options_.directory);
    take_lists(backup);
    backup.fill(*store_, label, environment_.disk, options_.directory);
  }

  // Before the data, so that no interruption leaves a node that serves revoked tokens.
  [[nodiscard]] KeyRing ring() const { return SavedKeys(environment_.disk, options_, key_).ring(); }

  void take_lists(const BackupFile& backup) {
    SavedKeys(environment_.disk, options_, key_).add(backup.key_list());
    SavedRevocations(environment_.disk, options_, ring()).add(backup.revocations(), backup.lists_in_doubt());
    SavedSlices(environment_.disk, options_, ring()).add(backup.slices());
  }

  Restored tell_witness(const std::optional<PrimaryKey>& key, Version from) {
    const bool primary = key.has_value();
    const Label label = store_->current()->label();
    const StoredHistory history = StoredHistory::of(label).value_or(StoredHistory());
    // It has part of a body for the data that was here before.
    environment_.disk.remove(options_.directory / kInboxFile);
    // They would keep it from founding a group, even if its directory was emptied.
    for (const Path& mark : marks_beside(witness_file_.path())) environment_.disk.remove(mark);
    environment_.disk.sync_directory(witness_file_.path().parent_path());
    const Point point = history.lineage->point_at(label.version);
    witness_->apply(event::Restored{primary, point, label.restore_id, history.header, skip_to_,
                                    environment_.random.next(),
                                    key ? epoch_key_of(*key, point.epoch) : EpochKey()});
    return {primary, from, label.version, label.restore_id,
            key && label.version != from ? std::optional(sign(*key)) : std::nullopt};
  }

  [[nodiscard]] Position sign(const PrimaryKey& key) const {
    Position position = position_of(*store_->current(), key_, *lineage_in(label()));
    position.header.sign(key);
    return position;
  }

  [[nodiscard]] bool has_store() const {
    return environment_.disk.exists(options_.directory) &&
           store_exists(environment_.disk, options_.directory);
  }
  [[nodiscard]] Label label() const { return store_ ? store_->current()->label() : Label(); }
  [[nodiscard]] Version version() const { return label().version; }

 private:
  void give_up_store() {
    // A primary's new data is past a jump, or has all that it has shown, or is empty.
    if (standing().was_follower()) witness_->apply(event::GivingUpData());
    store_.reset();
  }

  [[nodiscard]] std::unique_ptr<Store> empty_store_for(const BackupFile& backup,
                                                       const Path& directory) const {
    environment_.disk.make_directory(directory);
    return make_empty_store(environment_, directory, with_step_replay(options_.store),
                            {backup.position().header.page_size});
  }

  [[nodiscard]] Point own_try() const {
    const WitnessRecord witnessed = standing().record();
    return witnessed.primary && witnessed.just_restored && !witnessed.copied ? witnessed.shown : Point();
  }

  [[nodiscard]] KnownJumps known_jumps(KnownJumps known, const Lineage& kept) const {
    const Lineage saved = SavedJumps(environment_.disk, options_, key_).read();
    for (const Lineage* lineage : {&kept, lineage_.get(), &saved}) {
      const bool tried = !own_try().none() && lineage->point_at(lineage->latest_jump()) == own_try();
      known.add(*lineage, tried ? lineage->before_jumps(own_try()).version : kVersionLimit);
    }
    if (heard_of_) known.add(*heard_of_->lineage);
    const WitnessRecord witnessed = standing().record();
    if (witnessed.shown != own_try()) known.add(witnessed.shown);
    if (witnessed.header) known.add(witnessed.header->point);
    known.add(Point{witnessed.fenced_by_epoch, witnessed.fenced_by});
    return known;
  }

  // Its group may have gone on without it.
  [[nodiscard]] bool was_member() const { return has_marks_beside(environment_.disk, witness_file_.path()); }

  // Whether its witness is a lone primary's and sound, and knows of every jump that is kept.
  [[nodiscard]] bool led_to(const Kept& kept) const {
    const Standing::State state = standing().state();
    return (state == Standing::State::kLeading || state == Standing::State::kFenced) && !was_member() &&
           kept.lineage->latest_jump() <= standing().record().shown.version;
  }

  [[nodiscard]] JumpPlan plan_keeping(const Kept& kept) const {
    Disk& disk = environment_.disk;
    const WitnessRecord witnessed = standing().record();
    // A jump that no commit has followed is an earlier try's. It has nothing to lose, and may have told
    // nobody.
    JumpPlan plan{.keys = ring(),
                  .kept = kept,
                  .own_id = witnessed.node_id,
                  .had = {lineage_->before_jumps(held_), lineage_->before_jumps(witnessed.shown)},
                  .own_try = own_try(),
                  .last_history = lineage_,
                  .known = read_known_fleet(disk, options_.directory),
                  .revoked = SavedRevocations(disk, options_, ring()).read().list};
    for (const Point& point : plan.had) plan.kept.note_reached(point);
    if (heard_of_ && kept.lineage->latest_jump() < heard_of_->lineage->latest_jump())
      plan.heard_of = heard_of_->point();
    if (signed_) plan.kept.note_reached(held_);
    if (witnessed.primary || witnessed.fenced_by > witnessed.shown.version)
      plan.fenced_by = witnessed.fenced_by;
    // A follower's log has nothing that its witness does not know of.
    if (const auto gap = store_ ? store_->replay().gap() : std::nullopt;
        gap && !gap->torn && !standing().was_follower()) {
      plan.doubt = gap->cause;
    }
    return plan;
  }

  void accept_damage(std::string_view cause) {
    spdlog::warn("{} is damaged: {}; taking what is sound", options_.directory.string(), cause);
    witness_->apply(event::GivingUpData());
  }

  Environment environment_;
  const ReplicaOptions& options_;
  WitnessFile witness_file_;
  std::unique_ptr<Witness> witness_;
  std::unique_ptr<Store> store_;
  PublicKey key_;
  std::optional<Position> heard_of_;  // a jump that its data lacks
  uint64_t last_restore_id_ = 0;
  Version highest_ = 0;
  Version skip_to_ = 0;
  // Of the data that was opened.
  LineagePtr lineage_ = std::make_shared<const Lineage>();
  Point held_;
  bool signed_ = false;
};

// Only a primary's directory has it.
std::optional<PrimaryKey> key_in(const Path& directory, Disk& disk, const PublicKey& database) {
  const Path file = directory / kKeyFile;
  if (!disk.exists(file)) return std::nullopt;
  PrimaryKey key = read_primary_key(disk, file);
  require_same_database(key.database_key(), file.string(), database, "the data");
  // The operator may have copied it in a moment ago.
  disk.open(file, Open::kRead)->sync();
  return key;
}

StoredHistory open_with_data(StoppedNode& stopped, const Path& directory) {
  auto history = stopped.open();
  if (!history) fail(Code::kInvalid, "{} holds no version yet; restore it from a backup", directory.string());
  stopped.identify(history->key);
  return std::move(*history);
}

Restored restore_in_place(Environment environment, const ReplicaOptions& options,
                          const RestoreProgress& progress, const RestoreChecks& checks) {
  require_database(environment.disk, options.directory);
  StoppedNode stopped(environment, options, checks.accept_member);
  const StoredHistory history = open_with_data(stopped, options.directory);
  const auto key = key_in(options.directory, environment.disk, history.key);
  Label label = stopped.label();
  const Version from = label.version;
  label.restore_id = stopped.new_restore_id();
  if (!key && !history.header && history.lineage->latest_jump() == from) {
    fail(Code::kInvalid,
         "{} was promoted or restored as a primary, and no primary has served that version. Put {} back, or "
         "restore a backup with --from; nothing was changed",
         options.directory.string(), kKeyFile);
  }
  if (!checks.accept_damaged_pages) stopped.require_sound(progress);
  if (key) {
    const Approval approval = checks.approve(stopped.plan());
    label = stopped.go_on_from(label, approval, checks.abandon);
    stopped.save_revocations(approval, label, *key);
  }
  stopped.end_replay();
  stopped.relabel(label);
  return stopped.tell_witness(key, from);
}

// Pages without their headers may yet be put right.
bool has_data(Disk& disk, const Path& directory) {
  return store_exists(disk, directory) || disk.exists(directory / kDataFile);
}

// Replacing data takes several passes over a backup: to measure it, and to save what it leaves out.
std::unique_ptr<File> file_for_a_pipe(Disk& disk, const Path& directory) {
  if (!has_data(disk, directory)) return nullptr;
  // So that it is refused before it has filled a running node's disk.
  if (store_exists(disk, directory) && disk.exists(directory / kDataFile)) lock_store(disk, directory);
  remove_replacement(disk, directory);
  return open_nameless(disk, directory / "copy-of-the-pipe");
}

// A backup brings its own list of keys, which anyone can make with a root of his own, or with none.
void require_known_signer(Disk& disk, const ReplicaOptions& options, const BackupFile& backup,
                          const std::optional<PrimaryKey>& key, bool force) {
  const KeyListPtr theirs = backup.key_list();
  if (key && supersedes(theirs, key->list()) && theirs->current != key->public_key())
    fail(Code::kInvalid, "the backup has heard that {} was retired; {}", kKeyFile, kRetiredKeyRemedy);
  const KeyRing own = SavedKeys(disk, options, backup.key()).ring();
  if (!own.list() || supersedes(theirs, own.list())) return;
  if (theirs && theirs->root != own.root() && !supersedes(own.list(), theirs))
    fail(Code::kInvalid, "the backup names a root that this database never had; nothing was changed");
  if (backup.position().authentic(own)) return;
  if (!force && std::ranges::count(own.list()->epochs, backup.position().point().epoch) == 0) {
    fail(Code::kConflict,
         "a retired key signed the backup, for a history that the primary did not have at the last rotation. "
         "If you know where it is from, give --force");
  }
  spdlog::warn("a key that is now retired signed this backup, so whoever has that key could have made it");
}

// Filling would give those commits up, which takes --force.
Restored keep_data_beyond(const BackupFile& backup, StoppedNode& stopped, const PrimaryKey& key,
                          const RestoreChecks& checks) {
  const Version from = stopped.version();
  Label label = stopped.label();
  label.restore_id = stopped.new_restore_id();
  const Approval approval = checks.approve(stopped.plan());
  label = stopped.go_on_from(label, approval, /*jump=*/false);
  spdlog::info(
      "keeping the data, which is sound, and is the backup and the commits up to version {} that were logged "
      "but not confirmed",
      from);
  stopped.save_revocations(approval, label, key);
  stopped.take_lists(backup);
  stopped.end_replay();
  stopped.relabel(label);
  return stopped.tell_witness(key, from);
}

Restored restore_from(Environment environment, const ReplicaOptions& options, BackupFile& backup,
                      const RestoreChecks& checks) {
  const Position& position = backup.position();
  const auto key = key_in(options.directory, environment.disk, backup.key());
  require_known_signer(environment.disk, options, backup, key, checks.abandon);
  StoppedNode stopped(environment, options, checks.accept_member);
  stopped.open_if_possible(backup.key(), "the backup");
  stopped.identify(backup.key());
  // Even without its key, a primary's directory may have the only copy of the other keys.
  if (stopped.standing().record().primary && stopped.has_store()) require_whole(position.slice, "the backup");
  if (key && !checks.abandon && stopped.only_adds_unshown_commits(position))
    return keep_data_beyond(backup, stopped, *key, checks);
  Label label = label_for(backup.key(), position, stopped.new_restore_id(),
                          label_before(slice_id_of(position.slice), stopped.label(), backup.key(),
                                       stopped.standing().whole_from()));
  const Approval approval = key ? checks.approve(stopped.plan(position)) : Approval();
  if (key) label = stopped.go_on_from(label, approval, checks.abandon);
  remove_replacement(environment.disk, options.directory);
  // One that may yet prove bad must leave nothing behind.
  const bool beside = !backup.is_checked() || (has_data(environment.disk, options.directory)
                                                   ? !may_erase_first(environment.disk, options.directory,
                                                                      backup.verify_and_measure())
                                                   : backup.is_encrypted());
  if (!key) stopped.save_what_is_left_out(backup, checks.abandon);
  if (beside) stopped.build_beside(backup, label);
  if (key) stopped.save_revocations(approval, label, *key);
  if (key && checks.abandon) stopped.save_jumps();
  if (beside) {
    stopped.take_built(backup);
  } else {
    stopped.fill_in_place(backup, label);
  }
  return stopped.tell_witness(key, position.version());
}

}  // namespace

Restored restore_directory(Environment environment, const ReplicaOptions& options,
                           const std::optional<BackupSource>& backup, const RestoreProgress& progress,
                           const RestoreChecks& checks) {
  if (!backup) return restore_in_place(environment, options, progress, checks);
  BackupFile file(environment.disk, *backup, options.store.spare_threads, progress,
                  backup->pipe ? file_for_a_pipe(environment.disk, options.directory) : nullptr);
  return restore_from(environment, options, file, checks);
}

JumpPlan plan_restore(Environment environment, const ReplicaOptions& options, bool abandon, bool verify,
                      const RestoreProgress& progress) {
  require_database(environment.disk, options.directory);
  StoppedNode stopped(environment, options);
  key_in(options.directory, environment.disk, open_with_data(stopped, options.directory).key);
  if (verify) stopped.require_sound(progress);
  return stopped.plan_restore(abandon);
}

JumpPlan plan_promotion(Environment environment, const ReplicaOptions& options, const PublicKey& key) {
  const bool has_key = key_in(options.directory, environment.disk, key).has_value();
  StoppedNode stopped(environment, options);
  stopped.open_if_possible(key, "the key");
  stopped.identify(key);
  if (has_key && !stopped.standing().was_follower() && !stopped.standing().record().just_restored) {
    fail(Code::kInvalid,
         "{} has been a primary's. Start it with 'tidemark primary'; or, to catch it up with peers first, "
         "move {} out of it and promote it again",
         options.directory.string(), kKeyFile);
  }
  JumpPlan plan = stopped.plan();
  plan.fetching = Fetching::kAnyLater;
  return plan;
}

PrimaryKey key_under_new_root(Environment environment, const ReplicaOptions& options, const RootKey& root) {
  StoppedNode stopped(environment, options);
  const StoredHistory history = open_with_data(stopped, options.directory);
  require_whole(history.slice, options.directory.string());
  const KeyRing keys = stopped.ring();
  std::vector<CarriedHash> carried;
  for (const std::string& name :
       SavedRevocations(environment.disk, options, keys).read().list.names_in_force(keys)) {
    if (!name.starts_with(kRecordPrefix)) carried.push_back(carried_hash(kRevocationPurpose, name));
  }
  const SliceCatalog slices = SavedSlices(environment.disk, options, keys).read().catalog;
  for (const auto& [id, definition] : slices.all()) carried.push_back(definition.carried());
  return root.rotate(history.key, keys.list(), std::move(carried), environment, history.lineage->ids());
}

Restored promote_directory(Environment environment, const ReplicaOptions& options, const PrimaryKey& key,
                           const Approval& approval) {
  require_database(environment.disk, options.directory);
  StoppedNode stopped(environment, options);
  const StoredHistory history = open_with_data(stopped, options.directory);
  require_same_database(key.database_key(), "the key", history.key, options.directory.string());
  require_whole(history.slice, options.directory.string());
  stopped.end_replay();
  const Version from = stopped.version();
  Label label = stopped.label();
  // Its disk may have gone back, from a version that this jump abandons.
  label.restore_id = stopped.new_restore_id();
  label = stopped.go_on_from(label, approval, /*jump=*/true);
  stopped.save_revocations(approval, label, key);
  // The key comes first, so that no follower can start on a version that no primary has signed.
  replace_file(environment.disk, options.directory / kKeyFile, key.text());
  stopped.relabel(label);
  stopped.leave_the_followers();
  return stopped.tell_witness(key, from);
}

}  // namespace tidemark
