// A durable copy-on-write B+tree in one directory. It has no threads and knows nothing of the network.
// Every call is thread-safe. Changes go to the tip; sync() makes the tip durable, and only then current.
// After a failed write or sync, other than for lack of space, every change throws and reads go on.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "io/spare_threads.h"
#include "store/commit.h"
#include "store/draft.h"
#include "store/id_reach.h"
#include "store/id_window.h"
#include "store/log_gap.h"
#include "store/room_policy.h"

namespace tidemark {

// What one edit may make: four leaves out of three, and their parent.
constexpr size_t kPagesPerEdit = 5;

// The cache of a server that has this much memory to itself. The rest is for the system's cache, clients,
// commit ids and transfers. A large machine may be shared, so there is a ceiling: journal/cheap-steps.md.
constexpr size_t kLargestDefaultCache = size_t{1536} << 20;
constexpr size_t default_cache_mb(uint64_t memory_bytes) {
  return std::clamp<uint64_t>(memory_bytes / 3 >> 20, 16, kLargestDefaultCache >> 20);
}

struct StoreOptions {
  size_t cache_bytes = size_t{512} << 20;  // covers cached records, cached pages and unsaved pages
  // Changes wait when this much is unsaved, but at half the cache at least and seven eighths at most.
  uint64_t unsaved_bytes = kLargestDefaultCache / 8 * 7;
  // A checkpoint is due after this long, after this much log, or at four sevenths of that limit. A short disk
  // allows less log.
  Duration checkpoint_interval = std::chrono::seconds(20);
  uint64_t checkpoint_log_bytes = uint64_t{128} << 20;
  // It is also due once its records would take this much, and an eighth of those that are stored.
  uint64_t checkpoint_record_bytes = uint64_t{256} << 20;
  // In a large file, replaying the log takes a read of the disk for each stored page that has been replaced.
  // So a checkpoint is then also due after this many: journal/at-size.md.
  uint64_t large_file_bytes = uint64_t{8} << 30;
  uint64_t replay_pages = 30'000;
  // Whether a large file may patch the pages of level 2, which loses their second copy. It makes frequent
  // checkpoints much cheaper, and is for a store that can fetch a damaged page again.
  bool patches_upper_pages = false;
  uint64_t log_segment_bytes = uint64_t{8} << 20;
  // Of a checkpoint that runs beside changes. A sync of the log waits for the pages that are ahead of it.
  uint64_t page_bytes_per_sync = 256 << 10;
  size_t pages_per_checkpoint_step = 1024;
  size_t commit_id_window = 13'600'000;  // 15 minutes at 15,000 commits a second; below 2^24
  // One commit may make this many bytes of pages, or a cache full if that is more. Ascending new keys,
  // however small, and values of any size need less than eight times their own bytes.
  size_t commit_page_bytes = 8 * kMaxCommitBytes;

  [[nodiscard]] size_t most_commit_pages(Geometry geometry) const {
    return std::max(cache_bytes, commit_page_bytes) / geometry.page_size;
  }

  // They help a checkpoint and the end of a Staging, and two more of the executor's threads write behind it.
  SpareThreads spare_threads;

  // Whether the caller will call Store::warm_up() until it is done.
  bool warms_up = false;

  // Rebuilds a logged step during recovery, from the payload that apply_step was given.
  std::function<Target(Draft& draft, Bytes payload)> replay_step;
  // Whether to open at the last good version when the log is damaged or cannot be replayed, instead of
  // throwing kCorrupt. Versions that were shown may then be missing: see StoreStats::log_abandoned.
  // Likewise, damaged commit ids are then forgotten.
  bool abandon_damaged_log = false;
  // Whether to open at a gap in the log instead, and leave the log as it is: see Store::log_gap().
  bool keep_log_open = false;
  // If set, damaged commit ids are forgotten, and it is told. A resend with a SINCE then gets kUnknown.
  std::function<void(const Error&)> on_lost_ids;
  // Called with each durable snapshot just before it becomes current, one call at a time. If it throws, the
  // snapshot does not become current until a later sync().
  std::function<void(const Snapshot&)> before_publish;
};

struct StoreStats {
  uint64_t file_bytes = 0;
  uint64_t used_bytes = 0;  // by the last checkpoint
  uint64_t tree_bytes = 0;  // that its pages have in memory
  uint64_t log_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t unsaved_bytes = 0;
  uint64_t room_for_unsaved_bytes = 0;  // as Store::memory_for_a_change
  uint64_t held_memory_bytes = 0;       // kept only for old snapshots, a running checkpoint's included
  uint64_t held_disk_bytes = 0;         // likewise
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
  uint64_t bytes_written = 0;  // to the data file
  uint64_t pages_moved = 0;    // only to empty their segments
  uint64_t bad_page_reads = 0;
  uint64_t checkpoints = 0;
  Version saved_version = 0;  // where recovery would begin to replay
  uint64_t commit_id_bytes = 0;
  uint64_t cache_spare_bytes = 0;  // allocated for the cache, and not filled
  bool log_abandoned = false;
  bool out_of_space = false;       // the last commit was refused for lack of room, or else:
  bool write_lacked_room = false;  // the last attempt to write found the disk full
  std::string failure;             // why writes have stopped, if they have
};

// What a label with a higher version means for the commits before it.
enum class Leap : uint8_t {
  kJump,  // later ones may have been abandoned, with their ids
  kSkip,  // only numbers are left out
};

// Bytes for each of some versions, oldest first.
using BytesByVersion = std::vector<std::pair<Version, uint64_t>>;

// A page of the current version that cannot be read, or a leaf with large values that cannot.
struct Damage {
  KeyRange range;
  Version birth = 0;
  Digest hash{};
  std::vector<Damage> values{};  // if the leaf itself is sound
  bool is_value = false;         // it is one of those, and its range holds its key alone
  uint64_t where = 0;            // as in the Ref
};

// With the bad values in the place of each sound leaf: just what cannot be read.
std::vector<Damage> unreadable_parts(const std::vector<Damage>& damage);

struct VerifyReport {
  uint64_t pages = 0;
  uint64_t keys = 0;
  uint64_t key_value_bytes = 0;
  std::vector<std::string> problems;  // empty if the store is sound
};

// What commits would do to the tip.
struct DryRun {
  std::vector<CommitResult> results;
  std::string record;  // empty if they change nothing
  Version version = 0;
  uint64_t most_bytes = 0;  // that making them can take of a disk
};

// What else a rehearsal must fit in, beside the store's own room.
struct RoomLimit {
  uint64_t elsewhere = UINT64_MAX;  // the room of another store that will make the commits
  uint64_t taken = 0;               // DryRun::most_bytes of the records ahead
};

// Some of the commit ids that the last checkpoint saved.
struct SavedIdRecord {
  std::string record;
  uint64_t next = 0;
  bool last = false;
  Version complete_since = 0;
};

class Store {
 public:
  // Makes an empty tree, born at the label's version. Refuses a directory that holds a store, or another
  // program's file under a name of ours.
  static void create(Environment environment, const Path& directory, Geometry geometry, const Label& label);
  static bool exists(Disk& disk, const Path& directory);
  // Throws kCorrupt if a directory with no store has the pages or the log of one, which create() would erase.
  static void require_no_remains(Disk& disk, const Path& directory);
  // What the last checkpoint saved. It takes no lock and changes nothing, and throws as opening does.
  struct Saved {
    Label label;
    uint32_t salt = 0;  // random, and the same in each copy of the directory
  };
  static Saved peek(Disk& disk, const Path& directory);
  // Removes a closed store's files, and no others.
  static void destroy(Disk& disk, const Path& directory);
  // Closes the store, and writes every page again with new dictionaries, leaving nothing else in its files.
  // The label, the root's hash, the commit ids and log_end() stay. It needs room for a second copy, and
  // whatever it throws, nothing is lost.
  using CompactionProgress = std::function<void(uint64_t bytes_done, uint64_t bytes_total)>;
  static void compact(std::unique_ptr<Store> store, const CompactionProgress& progress = {});

  // Locks the directory and recovers. Throws kInvalid if it is locked, foreign or of an unknown format.
  Store(Environment environment, const Path& directory, StoreOptions options);
  // Writes nothing, so it is as safe as a crash. Call checkpoint() first for a quick next start.
  ~Store();

  [[nodiscard]] SnapshotPtr current() const;
  [[nodiscard]] Geometry geometry() const;
  [[nodiscard]] StoreStats stats() const;
  // From any thread. The cache cannot grow beyond the size that it was opened with.
  void limit_cache(size_t bytes);
  // From the next checkpoint on, cached records leave room for a few steps that fill this many pages.
  void expect_steps_of(uint64_t pages);
  // Both ask the file system.
  [[nodiscard]] DiskFacts disk_facts() const;
  [[nodiscard]] uint64_t room_bytes() const { return disk_facts().room(); }
  // The room that the commit needs at which the last commit() or rehearse() stopped, or a checkpoint that
  // found the disk full. Otherwise 0.
  [[nodiscard]] uint64_t room_wanted() const;
  // When commits last dropped many pages, whose room comes back with a checkpoint.
  [[nodiscard]] Instant freed_much_at() const;
  // The memory that the next change can take for its pages, with little or nothing beyond the cache.
  [[nodiscard]] uint64_t memory_for_a_change() const;
  // What this many pages are likely to take on the disk.
  [[nodiscard]] uint64_t bytes_to_store(uint64_t pages) const;
  // Divides StoreStats::held_disk_bytes. A page counts for the newest snapshot that keeps it.
  [[nodiscard]] BytesByVersion held_disk_by_version() const;
  // The same by all who keep them, and at their true size. It waits for a change that is under way.
  [[nodiscard]] std::vector<HeldSpan> held_spans();

  // Applies the commits in order, each with its own version, and writes them to the log as one record.
  // No result, not even a conflict, may be reported before a later sync() returns. If this throws, none
  // happened. A spare thread joins in for each `edits_per_thread`, since fewer would not repay waking it.
  // It stops at one that the disk has no room for yet, and returns the results so far, or throws kNoSpace if
  // that is the first. maintain() may then free some. It also stops once commits have computed many bytes.
  std::vector<CommitResult> commit(std::span<const Commit> commits, SpareThreads threads = {},
                                   size_t edits_per_thread = 24);
  // Gives up on commits for lack of room, and writes nothing. A resend gets its first answer all the same,
  // which may be reported after a later sync().
  std::vector<CommitResult> refuse(std::span<const Commit> commits, const Error& why);
  // As commit() would after the rehearsed records `ahead`, but changes nothing. The record counts twice
  // against the room, since the caller keeps it too. The results end before a commit that does not fit. With
  // records ahead there are none unless all surely fit.
  DryRun rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit = {});
  // Makes the commits that any store rehearsed on this same tip. Does nothing if the tip is past them.
  void apply_record(Bytes record);
  // The two halves of sync(), for a caller that has made its records durable elsewhere.
  void make_current();
  void sync_log();
  // To copy commit ids: begin at 0, and give each record to a store that has first forgotten its own. That
  // one takes those up to its tip's version, and has them durably after a checkpoint.
  SavedIdRecord saved_ids(uint64_t from);
  void forget_ids();
  void adopt_ids(Bytes record, Version complete_since);
  [[nodiscard]] IdReach id_reach() const;
  // The next record of those in memory, which is empty after the last. Nothing if it needs another call
  // first.
  std::optional<std::string> read_ids(IdCursor& cursor, size_t record_bytes) const;
  // Takes such records of a store of the same history, and saves the result if it has room.
  void merge_ids(const HeldIds& others);
  // Whether conflicts at the tip's version may be lost, so that no SINCE will do until there is a later one.
  [[nodiscard]] bool refuses_every_since() const;
  // Moves the tip to a tree that `build` makes in memory, and logs `payload`, from which
  // StoreOptions::replay_step can make it again. If `build` throws, it leaves no trace. It may change the
  // payload.
  void apply_step(const std::string& payload, const std::function<Target(Draft&)>& build);
  // The same in parts, for a step that takes long to arrive. The draft is valid until it is finished or
  // discarded. Nothing else may change the store meanwhile, and checkpoints wait. After a call of
  // checkpoint() it can only be discarded.
  Draft& open_step();
  // Takes the memory for this many of its pages, in all, from the cache.
  void reserve_for_step(uint64_t pages);
  void finish_step(Bytes payload, const Target& target);
  void discard_step();
  // Gives the tip's tree another label, whose version is no lower. For a new epoch, a jump or a restore.
  void relabel(const Label& label, Leap leap = Leap::kJump);
  // Returns the new current snapshot. Further changes can be made while it waits for the disk.
  SnapshotPtr sync();

  // With keep_log_open, one thread uses the store until end_replay(), and changes it only by a graft or a
  // staged tree of the same history. Those are how it gets past a gap. A graft needs a checkpoint to last.
  [[nodiscard]] std::optional<LogGap> log_gap() const;
  // It crosses a hole only if it may, since the records beyond name no epoch. The ids in the hole are lost.
  void replay_on(bool may_cross = true);
  // Stands in for a label that the hole held.
  void assume_history(std::shared_ptr<const std::string> history, Version version);
  // Gives up whatever has not been replayed.
  void end_replay();
  // How much has ever been logged durably, less what a recovery gave up.
  [[nodiscard]] uint64_t log_end() const;

  // The staged tree, resumed if there is one, else begun after a checkpoint. The reference is valid until it
  // is finished or discarded. A commit, step or graft discards it, and must not run while it is in use.
  Staging& stage();
  [[nodiscard]] bool has_staging() const;
  // Makes the target durable and current. The caller has checked its root hash. Can be repeated after
  // kNoSpace. With `keeps_reserve` it must leave as much room as a commit would, since a smaller tree needs
  // some before it can free any.
  SnapshotPtr finish_staging(const Target& target, bool keeps_reserve = false);
  void discard_staging();

  // Does a bounded piece of a checkpoint and of cleaning, if either is due, and frees what old snapshots have
  // let go. Returns whether to call again at once; otherwise call every few tens of milliseconds. Failures go
  // to stats().
  bool maintain();
  // Fills a part of an empty cache with what changed last. Returns whether to call again. For one thread.
  bool warm_up();
  [[nodiscard]] bool warming_up() const;
  // Whether changes should wait for maintain(), because unsaved pages fill the cache.
  [[nodiscard]] bool needs_checkpoint_first() const;
  // Does checkpoint work itself until they need not. Returns whether it did, and so turned maintain() away.
  bool make_room();
  // Frees what it can of the disk for a commit that did not fit. Returns whether there is more room.
  bool free_disk();
  // Has maintain() do so.
  void hurry_for_room();
  // Says that changes are queueing up. For a moment, work that can wait leaves the disk to them.
  void note_behind();
  // Then, or while there is a staged tree or an open step.
  [[nodiscard]] bool behind() const;
  // Saves the tip and empties the log before returning.
  void checkpoint();

  // Rereads about this many stored pages, going on from the last call, even one before a restart. Returns
  // true when a pass ends.
  bool scrub(size_t pages);
  // Reads, commits and scrub() note damage themselves. Other walks name a key whose path threw kCorrupt.
  void suspect(Bytes key);
  // Notes the damage from that key on, until a run of about this many pages has no more.
  void look_for_damage(Bytes from, size_t pages);
  // What has been noted and is still damaged, in key order. If it has kMostDamage ranges, there may be more.
  static constexpr size_t kMostDamage = 4096;
  std::vector<Damage> damage();
  // Puts the subtree that `build` makes in the damaged page's place, if it has that page's hash, else throws
  // kCorrupt. The version stays the same. It is durable and current after sync(). Returns the tip that it
  // made, which has the page whatever commits follow.
  SnapshotPtr graft(const Damage& damage, const std::function<Ref(Draft&)>& build);
  // The same, also for a value or for a page with lost children. It is durable only after a checkpoint.
  SnapshotPtr graft_unlogged(const Damage& damage, const std::function<Ref(Draft&)>& build);
  // As in store/mended_copy.h.
  [[nodiscard]] SnapshotPtr copy_mended(const Snapshot& mended, const Damage& damage, size_t most_pages);

  // Checkpoints keep the log's files from the last one at or before `version`, until that is more than
  // `most_bytes`. Call it again and again, since each call goes by the checkpoints so far.
  void keep_old_log(Version version, uint64_t most_bytes);
  // Shows the operations of the commits after `after`, which ended a batch, up to the end of the batch of
  // `last`. Returns whether the log's files still have them all. `past_skips` gives the last version that has
  // the same records as another only because no commit had the numbers between.
  bool read_old_commits(Version after, Version last, const std::function<void(const Operation&)>& visit,
                        const std::function<Version(Version)>& past_skips = std::identity());

  // Checks every page, the tree's structure, and the count of what each segment holds.
  // Writes nothing. No change may run meanwhile.
  VerifyReport verify(const std::function<void(uint64_t pages)>& progress = {});

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidemark
