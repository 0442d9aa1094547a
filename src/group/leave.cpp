#include "group/leave.h"

#include <spdlog/spdlog.h>

#include "group/applier.h"
#include "group/logged_slice.h"
#include "group/member_files.h"
#include "history/witness.h"
#include "replica/logged_step.h"
#include "replica/saved_keys.h"
#include "replica/saved_revocations.h"
#include "replica/saved_slices.h"
#include "replica/stored_history.h"
#include "replica/unreplayed_log.h"
#include "store/directory.h"
#include "store/disk/manifest.h"
#include "store/logged_commits.h"

namespace tidemark::group {
namespace {

// It names a checkpoint. The store's log after that one may hold entries that were never committed.
constexpr std::string_view kLeavingFile = "leaving";
constexpr Envelope kLeavingEnvelope{"TIDELEAV"};
// DIR/member, from when its group is dissolved until the member's other files are gone.
constexpr std::string_view kDissolvedFile = "dissolved";

std::string last_checkpoint(Disk& disk, const Path& directory) {
  return std::string(bytes_of(read_manifest(disk, directory).log_start));
}

void remove_leaving(Disk& disk, const Path& directory) {
  disk.remove(directory / kLeavingFile);
  disk.sync_directory(directory);
}

bool try_to_take_back(Disk& disk, const Path& directory) {
  if (!disk.exists(directory / kLeavingFile)) return true;
  if (store_exists(disk, directory)) {
    const auto lock = lock_store(disk, directory);
    if (read_wrapped(disk, directory / kLeavingFile, kLeavingEnvelope) != last_checkpoint(disk, directory))
      return false;
    for (const std::string& name : disk.list(directory)) {
      if (is_numbered(name, kLogStem)) disk.remove(directory / name);
    }
    disk.sync_directory(directory);
  }
  remove_leaving(disk, directory);
  return true;
}

// Whether the first commits among them are the store's next, or earlier.
bool follow_on(std::span<const EntryPtr> entries, Version version) {
  const auto first =
      std::ranges::find_if(entries, [](const EntryPtr& each) { return !each->record.empty(); });
  return first != entries.end() ? LoggedCommits((*first)->record).first <= version + 1
                                : !entries.empty() && entries.back()->version <= version;
}

// Why the group may have commits that this member lacks, now or later, or nothing.
std::string tie_to_group(const MemberFiles& files) {
  if (!files.doubt().empty()) return files.doubt();
  if (files.state().refilling) return "it is in the middle of a copy";
  const Config& config = files.config();
  if (!config.has(files.state().seat)) return "it has no seat";
  // Only a takeover leaves the others with no run. A seat that names one may have been confirmed since.
  const auto is_left_out = [&](const Member& each) { return each.id == files.state().seat || each.run == 0; };
  if (!files.state().partial && config.is_last_keeper(files.state().seat) &&
      std::ranges::all_of(config.members, is_left_out))
    return {};
  if (config.members.size() == 1) return {};
  if (!config.is_pair())
    return "its group is no pair; start it, and take all but one other out with `tidemark group remove`";
  return "the other member may have commits that it lacks; start both, run `tidemark group wait`, stop the "
         "other, and run `tidemark takeover` on this one first";
}

// What a stopped member has synced.
class SyncedLog {
 public:
  SyncedLog(Environment environment, const ReplicaOptions& options)
      : environment_(environment),
        options_(options),
        witness_(std::in_place, environment.disk, options.state_directory, options.directory),
        witness_path_(witness_->path()) {
    MemberFiles files(environment, options.directory, witness_path_, options.store.log_segment_bytes);
    base_ = files.state().base;
    damage_ = files.damage();
    if (!damage_.empty()) past_damage_ = files.entries_past_damage();
    revoked_ = files.config().revoked;
    for (const EntryPtr& entry : past_damage_) {
      if (const auto& config = entry->config) revoked_ = config->revoked;
    }
    tie_to_group_ = tie_to_group(files);
    awaits_founding_ =
        files.doubt().empty() && files.state().may_found && base_.index == 0 && !files.state().refilling;
    entries_ = files.take_entries();
  }

  void apply(bool accept_damage) {
    Disk& disk = environment_.disk;
    const Path& directory = options_.directory;
    Store store(environment_, directory, store_options());
    const auto history = StoredHistory::of(store.current()->label());
    // The restore refuses the first, and an earlier try has made the second.
    if (!history || has_jumped(*history)) return;
    const Version held = store.current()->version();
    const std::vector<EntryPtr> entries = entries_after(held, accept_damage);
    if (store.replay().gap() && held < base_.version) save_unreplayed_commits(disk, directory, store);
    store.replay().end();
    if (!disk.exists(directory / kLeavingFile)) {
      store.checkpoint();
      replace_file(disk, directory / kLeavingFile, kLeavingEnvelope.wrap(last_checkpoint(disk, directory)));
    }
    uint64_t epoch = 0;
    for (const EntryPtr& entry : entries) {
      if (entry->record.empty()) continue;
      // A refill can have brought other versions than the log's, which then were never committed.
      if (const Version first = LoggedCommits(entry->record).first;
          first <= std::min(held, entry->version) &&
          (entry->version > held || !history->lineage->contains({entry->epoch, entry->version})))
        break;
      try {
        apply_entry(store, *entry, epoch);
      } catch (const Error& error) {
        if (error.code() != Code::kCorrupt) throw;
        give_up(error.what(), accept_damage);
        break;
      }
      // After this the entries cannot be taken back, but the memory is needed.
      if (store.stats().unsaved_bytes > options_.store.unsaved_bytes) store.checkpoint();
    }
    store.sync();
  }

  [[nodiscard]] std::optional<JumpPlan> inspect() const {
    Disk& disk = environment_.disk;
    if (!try_to_take_back(disk, options_.directory)) return std::nullopt;
    const Label label = Store(environment_, options_.directory, store_options()).current()->label();
    const auto history = StoredHistory::of(label);
    if (!history || has_jumped(*history)) return std::nullopt;
    JumpPlan survivor{.keys = SavedKeys(environment_.disk, options_, history->key).ring(),
                      .kept = {history->lineage, label.version, label.version},
                      .fetching = Fetching::kOwnHistory,
                      .known = read_known_fleet(disk, options_.directory),
                      .revoked = SavedRevocations(disk, options_,
                                                  SavedKeys(environment_.disk, options_, history->key).ring())
                                     .read()
                                     .list};
    if (base_.version > label.version && !follow_on(past_damage_, label.version)) return survivor;
    for (const EntryPtr& entry : follow_on(past_damage_, label.version) ? past_damage_ : entries_)
      survivor.logged[entry->epoch] = entry->version;
    return survivor;
  }

  void unlock() { witness_.reset(); }

  void leave(const PrimaryKey& key) {
    keep_what_was_applied(key);
    MemberFiles::destroy(environment_.disk, options_.directory, witness_path_);
  }

  void dissolve(const PrimaryKey& key) {
    Disk& disk = environment_.disk;
    const Path& directory = options_.directory;
    if (disk.exists(directory / kMemberFile)) {
      if (!awaits_founding_) take_all_of_the_group(key);
      disk.rename(directory / kMemberFile, directory / kDissolvedFile);
      disk.sync_directory(directory);
    }
    MemberFiles::destroy(disk, directory, witness_path_);
    disk.remove(directory / kDissolvedFile);
    disk.sync_directory(directory);
  }

 private:
  void take_all_of_the_group(const PrimaryKey& key) {
    const Path& directory = options_.directory;
    const auto refuse = [&](std::string_view why) {
      fail(Code::kReadOnly, "{} stays in its group, since {}", directory.string(), why);
    };
    if (!tie_to_group_.empty()) refuse(tie_to_group_);
    apply(false);
    Witness witness(*witness_, database_id_of(key.database_key()));
    const Label label = Store(environment_, directory, store_options()).current()->label();
    // A single primary would not see the group's fence.
    if (const StartDecision start = witness.standing().as_member(place_of(label));
        start.action != Start::kServe)
      refuse(start.reason);
    keep_what_was_applied(key);
    // It may date from before the founding, and be about a store that a refill has replaced.
    witness.apply(event::Published{.log_end = 0});
  }

  void keep_what_was_applied(const PrimaryKey& key) const {
    Revocations revoked;
    for (const std::string& name : revoked_) {
      if (!is_slice_slot(name)) revoked.revoke(name, key);
    }
    SavedRevocations(environment_.disk, options_, KeyRing(key.database_key(), key.list())).add(revoked);
    SliceCatalog slices;
    for (const auto* entries : {&entries_, &past_damage_}) {
      for (const EntryPtr& entry : *entries) {
        if (const auto& config = entry->config; config && !logged_slice(*config).empty())
          slices.take(logged_slice(*config), KeyRing(key.database_key(), key.list()));
      }
    }
    SavedSlices(environment_.disk, options_, KeyRing(key.database_key(), key.list())).add(slices);
    remove_leaving(environment_.disk, options_.directory);
  }

  [[nodiscard]] StoreOptions store_options() const {
    StoreOptions settings = with_step_replay(options_.store);
    settings.keep_log_open = true;
    settings.on_lost_ids = [](const Error& /*damage*/) {};  // the jump ends them anyway
    return settings;
  }

  [[nodiscard]] bool has_jumped(const StoredHistory& history) const {
    return base_.index != 0 && history.lineage->latest_jump() > base_.version;
  }

  void give_up(std::string_view why, bool accepted) const {
    if (!accepted) {
      fail(
          Code::kCorrupt,
          "{} cannot apply all that it had synced: {}. Nothing was restored. Restore another member, or give "
          "--accept-damage to go on without those commits",
          options_.directory.string(), why);
    }
    spdlog::warn("the last entries of the group's log are left out: {}", why);
  }

  [[nodiscard]] std::vector<EntryPtr> entries_after(Version version, bool accept_damage) const {
    if (follow_on(past_damage_, version)) return past_damage_;
    if (base_.version > version) {
      give_up(
          fmt::format("its store ends at version {}, and its entries begin after {}", version, base_.version),
          accept_damage);
      return {};
    }
    if (!damage_.empty()) give_up(damage_, accept_damage);
    return entries_;
  }

  Environment environment_;
  const ReplicaOptions& options_;
  std::optional<WitnessFile> witness_;
  Path witness_path_;
  Base base_;
  std::vector<EntryPtr> entries_;
  std::string tie_to_group_;
  bool awaits_founding_ = false;  // so its store is as the single primary left it
  std::string damage_;
  std::vector<EntryPtr> past_damage_;
  std::vector<std::string> revoked_;
};

}  // namespace

void dissolve_group(Environment environment, const ReplicaOptions& options) {
  const Path& directory = options.directory;
  if (!environment.disk.exists(directory / kMemberFile) &&
      !environment.disk.exists(directory / kDissolvedFile))
    fail(Code::kInvalid, "{} is not the directory of a group's member", directory.string());
  SyncedLog(environment, options).dissolve(read_primary_key(environment.disk, directory / kKeyFile));
}

Restored restore_member(Environment environment, const ReplicaOptions& options,
                        const std::optional<BackupSource>& backup, const RestoreProgress& progress,
                        const RestoreChecks& checks) {
  const PrimaryKey key = read_primary_key(environment.disk, options.directory / kKeyFile);
  SyncedLog log(environment, options);
  if (!backup) log.apply(checks.accept_damaged_pages);
  log.unlock();
  RestoreChecks of_member = checks;
  of_member.accept_member = true;
  const Restored restored = restore_directory(environment, options, backup, progress, of_member);
  log.leave(key);
  return restored;
}

std::optional<std::vector<std::string>> addresses_of_seats(Environment environment,
                                                           const ReplicaOptions& options) {
  Disk& disk = environment.disk;
  const WitnessFile witness(disk, options.state_directory, options.directory);
  std::vector<std::string> addresses;
  if (disk.exists(options.directory / kMemberFile)) {
    const MemberFiles files(environment, options.directory, witness.path(), options.store.log_segment_bytes);
    for (const Member& member : files.config().members) addresses.push_back(member.fleet_address);
  } else if (!has_marks_beside(disk, witness.path())) {
    return std::nullopt;
  }
  return addresses;
}

std::optional<JumpPlan> inspect_survivor(Environment environment, const ReplicaOptions& options) {
  require_database(environment.disk, options.directory);
  return SyncedLog(environment, options).inspect();
}

void take_back_leaving(Disk& disk, const Path& directory) {
  if (!try_to_take_back(disk, directory)) refuse_unfinished_restore(directory);
}

void refuse_unfinished_restore(const Path& directory) {
  fail(Code::kInvalid,
       "`tidemark restore --force` was interrupted on {}; run it again, or to join the old group, empty the "
       "directory",
       directory.string());
}

}  // namespace tidemark::group
