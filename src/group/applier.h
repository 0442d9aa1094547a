// Takes commits to their acknowledgement on a group's primary, and committed entries into every member's
// store:
//   admitted -> rehearsed -> proposed -> synced by a majority -> applied -> shown -> acknowledged
// A dry run changes nothing, so the store never holds what a majority lacks. The store is synced only now
// and then, since the group's log has each entry before it is applied. Showing waits for the witness, so it
// has a thread of its own. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "group/entry.h"
#include "group/member_room.h"
#include "replica/primary/primary.h"
#include "replica/room_wait.h"
#include "store/admission.h"

namespace tidemark::group {

// Makes its commits, in its epoch, unless the store has them. Throws kCorrupt if it has others with their
// versions. `epoch` remembers the store's between calls, or is 0.
void apply_entry(Store& store, const Entry& entry, uint64_t& epoch);

class Applier {
 public:
  struct Hooks {
    std::function<Store&()> store;
    std::function<void(EntryPtr)> propose;
    std::function<void(Index)> published;
    std::function<Version(const Label&)> last_to_skip;  // if the disks may have gone back to that label
  };

  Applier(Clock& clock, Scheduler& scheduler, const ReplicaOptions& options, RoomKeeper& room, Index applied,
          Hooks hooks);
  void stop();
  // The one thread that changes the store.
  [[nodiscard]] Executor& writer() const { return *writer_; }

  [[nodiscard]] MemberRoom& room() { return room_; }

  // For writer(), after it has changed the store's commit ids by other means than entries.
  void measure_ids();
  [[nodiscard]] IdReach ids();
  // Whether another member may soon bring commit ids that this one lacks, so that UNKNOWN would be hasty.
  void expect_ids(bool expected) { expects_ids_ = expected; }

  void submit(CommitCall call);
  // Before its next commits, whenever it takes any.
  void skip_past(Version version);
  // Before its next commits, past all that another primary can have given out since the last.
  void skip_first();
  // Takes commits, and proposes them once the entry that opened the term has been applied.
  void open(Term term, uint64_t epoch, Index opening, size_t window_bytes);
  // Takes commits and holds them, until open() or close().
  void pause();
  // Until the next call, it proposes only about so many bytes more.
  void allow(uint64_t bytes);
  // Commits also wait while they are not admitted, whatever the other calls say.
  void admit(bool admitted);
  // Whether rehearsals make every edit, since a damaged page that they passed over might have no copy.
  void rehearse_fully(bool fully);
  // Ends every commit that is not known to be committed, and refuses later ones. With `answers_resends`,
  // the resend of one that is shown gets its first answer instead.
  void close(const Error& why, bool answers_resends = false);
  // What is not yet applied, but for what waits for the disk, or was proposed within that time.
  [[nodiscard]] Admission::Backlog backlog(Duration usual_wait);
  enum class Activity : uint8_t { kIdle, kRehearsing, kApplying };
  [[nodiscard]] Activity activity();
  // A count that rises as pages are read to rehearse or apply, or nothing if neither is under way.
  [[nodiscard]] std::optional<uint64_t> reads();
  // How long the slowest read for a waiting commit has taken, if one is under way.
  [[nodiscard]] std::optional<Duration> longest_load() { return admission_.longest_read(); }
  // Whether no batch is being rehearsed or proposed.
  [[nodiscard]] bool settled();

  // They are committed, and follow those given before.
  void apply(Index first, std::vector<EntryPtr> entries);
  // For writer(), or before any entry. Leaves the store to other tasks of writer()...
  void suspend();
  // ...which have brought it up to this entry, if that is further.
  void resume(Index applied);
  // The store has synced every entry up to this one.
  [[nodiscard]] Index saved();
  // What keeps it from applying or syncing. It keeps trying.
  [[nodiscard]] std::optional<Error> trouble();

 private:
  struct Call {
    Admission::Part part;  // without its commits
    std::atomic<size_t> missing;
  };
  struct Waiting {
    Commit commit;
    std::shared_ptr<Call> call;
    size_t place = 0;

    [[nodiscard]] CommitResult& result() const { return call->part.results[place]; }
  };
  using Batch = std::vector<Waiting>;
  struct Proposal {
    EntryPtr entry;
    Batch batch;              // empty once it has been told that its outcome is unknown
    uint64_t most_bytes = 0;  // of the disk
    Instant made{};
    bool heavy = false;  // as in Admission
  };
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] bool can_apply() const {
    return !suspended_ && !resting_ && (unshown_ || !committed_.empty());
  }
  [[nodiscard]] bool can_rehearse() const;
  void summon();
  void work();
  void apply_next(Lock& lock);
  void take_batch(Admission::Memory memory);
  // Whether a commit with its ID has yet to be rehearsed.
  bool has_another_send(const Commit& commit);
  // Returns false if the next commit waits for the store to free some room.
  bool rehearse(Lock& lock);
  void propose_skip(Lock& lock);
  static Batch unpack(Admission::Part part);
  // For commits that were not proposed.
  void refuse(Batch batch, Error why);
  // Those of the batch from `first` on go back to the head of `taken_`.
  void put_back(Batch& batch, std::vector<Commit>& commits, size_t first);
  void show();
  void save();
  static void end(const Batch& batch, const std::optional<Error>& error = {});

  const ReplicaTuning& tuning_;
  const size_t batch_edits_;
  Clock& clock_;
  const Hooks hooks_;
  const std::unique_ptr<Executor> writer_;
  const std::unique_ptr<Executor> saver_;
  const std::unique_ptr<Executor> shower_;

  Admission admission_;
  MemberRoom room_;
  std::atomic<bool> expects_ids_ = false;

  // For the writer alone.
  uint64_t store_epoch_ = 0;
  RoomWait room_wait_;
  bool singly_ = false;  // since the last commit did not fit

  std::mutex mutex_;
  std::optional<Error> closed_ = Error(Code::kReadOnly, "this member is starting");
  std::atomic<bool> answers_resends_ = false;
  bool paused_ = false;
  uint64_t allowed_bytes_ = UINT64_MAX;
  bool admitted_ = true;
  IdReach ids_;
  Term term_ = 0;
  uint64_t epoch_ = 0;
  Index opening_ = 0;
  size_t window_bytes_ = 0;
  std::deque<Waiting> taken_;  // from the admission, and not yet proposed
  bool unsure_ = false;
  Version to_skip_ = 0;  // until the store is past it
  bool rehearsing_ = false;
  bool fully_ = false;
  const std::atomic<uint64_t>* writers_reads_ = nullptr;  // while it rehearses or applies
  bool may_not_fit_ = false;  // beside the proposals, so the next batch waits for those
  std::deque<Proposal> proposed_;

  std::deque<std::pair<Index, EntryPtr>> committed_;
  Index applied_;
  Index saved_;
  bool unshown_ = false;
  bool resting_ = false;  // after a failure to show
  Batch unacknowledged_;
  bool suspended_ = false;
  bool summoned_ = false;
  bool saving_ = false;
  std::optional<Error> apply_trouble_;
  std::optional<Error> show_trouble_;
  std::optional<Error> save_trouble_;

  SpareTask showing_{shower_.get(), [this] { show(); }};
};

}  // namespace tidemark::group
