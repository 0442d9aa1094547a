// Decides the order of commits. One gets its place only once its pages are loaded, and senders take turns by
// the work that they cause. A sender's own commits stay in order. The writer takes a batch whenever it can
// begin one, so all waiting is done here, where it can be fair. Thread-safe.
//
// Turns follow start-time fair queueing. A clock counts work. A sender that has had a turn gets its next when
// the clock has advanced by that turn's work. So a large commit goes as soon as it is loaded, and its sender
// pays afterwards.
#pragma once

#include <deque>
#include <map>
#include <queue>
#include <unordered_map>

#include "base/brief_mutex.h"
#include "store/commit_call.h"
#include "store/commit_loader.h"

namespace tidemark {

class PageCache;

class Admission {
 public:
  // Consecutive commits of one call.
  struct Part {
    std::vector<Commit> commits;
    std::vector<CommitResult> results;  // for its taker to fill
    Instant held_up = Instant::max();   // see note_held_up()
    std::shared_ptr<const CommitCall> call;
    size_t first = 0;
    std::vector<CommitLoader::Pin> pins;
    bool heavy = false;

    void answer() { call->answer(first, std::move(results)); }
  };
  using Parts = std::vector<Part>;
  // None is called with a lock held.
  struct Hooks {
    CommitLoader::GetStore store;
    std::function<void()> ready;  // has_ready() may have become true, other than by add()
    std::function<void(Part, const Error&)> refuse;
  };

  Admission(Clock& clock, Scheduler& scheduler, const StoreOptions& options, Hooks hooks);
  void stop();

  void add(CommitCall call);
  [[nodiscard]] bool has_ready() const { return has_ready_; }
  // Which commits the store has memory for, until its checkpoint gets further. Heavy ones wait first, if
  // there are others. Heavy ones that were taken and are yet to be made may need `promised_bytes`.
  enum class Memory : uint8_t { kForAll, kForLight, kForNone };
  [[nodiscard]] Memory memory(uint64_t promised_bytes = 0) const;
  using Filter = std::function<bool(std::span<const Commit>, Instant held_up)>;
  // The next commits in the order, up to about so many bytes. There may be none after all. A sender whose
  // next commits fail the filter keeps its turn.
  Parts take(size_t most_bytes, Memory memory, const Filter& filter = {});
  // Refuses all that has not been taken, and whatever is added until open().
  void close(const Error& why);
  void open();
  // Gives that time to each commit that is waiting and has none yet.
  void note_held_up(Instant now);

  // The commits that have not been taken.
  [[nodiscard]] size_t waiting() const { return waiting_; }
  // Adds the commits that have not been taken to the counts of their IDs, where those are listed. A resend
  // can overtake its first send, and must not get kNoSpace while that may yet be made.
  void count_sends(std::map<CommitId, size_t>& sends);
  // What waits for the writer, and not for the disk.
  struct Backlog {
    size_t commits = 0;
    size_t bytes = 0;
  };
  [[nodiscard]] Backlog backlog();
  // A batch ends once it has so many.
  [[nodiscard]] size_t batch_operations() const { return batch_operations_; }
  [[nodiscard]] std::optional<Duration> longest_read() { return loader_.longest_read(); }

 private:
  struct Line;
  struct Call;
  // One turn's commits: consecutive ones of one sender, from one call.
  struct Run {
    enum class State : uint8_t { kUnchecked, kChecking, kCold, kLoading, kReady, kGone };

    Call* call = nullptr;
    size_t first = 0;
    size_t count = 0;
    size_t operations = 0;  // an empty commit counts as one
    size_t bytes = 0;
    size_t reads = 0;
    State state = State::kUnchecked;
    bool checked_again = false;
    std::vector<Operation> cold;
    std::vector<CommitLoader::Pin> pins;
    uint64_t evictions = 0;  // by the cache, when it became ready
    uint64_t arrival = 0;
    Instant held_up = Instant::max();
    Line* line = nullptr;

    [[nodiscard]] std::span<Commit> commits() const;
    [[nodiscard]] uint64_t work() const;
  };
  using RunPtr = std::shared_ptr<Run>;  // which keeps its whole call
  using Runs = std::vector<RunPtr>;
  struct Call : CommitCall {
    std::vector<Run> runs;
    std::vector<CommitResult> results;  // only room for them
  };
  // One sender's commits.
  struct Line {
    std::deque<RunPtr> runs;
    size_t begun = 0;  // the first so many are being loaded, or are ready
    size_t begun_operations = 0;
    uint64_t next_turn = 0;  // by the clock of work
    bool has_turn = false;
  };
  struct Turn {
    uint64_t time;
    uint64_t arrival;
    Line* line;
    bool operator>(const Turn& other) const {
      return std::tie(time, arrival) > std::tie(other.time, other.arrival);
    }
  };
  using Lock = std::unique_lock<std::mutex>;

  static std::shared_ptr<Call> cut_into_runs(CommitCall call);
  static Parts parts_of(const Runs& runs);
  Line& line_of(Sender sender);
  // These add to `pending` the runs that the caller must pass to prepare(), once it has unlocked.
  void look_ahead(Line& line, Runs& pending);
  static bool check_again(Line& line, const PageCache& cache, Runs& pending);
  void give_turn(Line& line);
  void review_first_turn();

  void prepare(Runs pending);
  void check(const Runs& runs);
  void load(const RunPtr& run);
  void note_ready(std::span<const RunPtr> runs, std::span<const RunPtr> loading = {});

  Clock& clock_;
  const Hooks hooks_;
  const size_t batch_operations_;
  const size_t operations_ahead_;  // for all senders
  std::atomic<bool> has_ready_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<size_t> waiting_ = 0;
  std::atomic<Instant> light_until_{};  // it has light senders

  BriefMutex mutex_;
  std::optional<Error> closed_;
  std::unordered_map<Sender, Line> lines_;
  size_t busy_lines_ = 0;  // those with runs
  size_t lines_kept_ = 0;  // by the last sweep of the others
  // Of the lines whose first run is ready, or small and being checked. That takes only a moment, in which a
  // heavier sender would otherwise get turn after turn.
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
  uint64_t work_clock_ = 0;
  uint64_t last_next_turn_ = 0;
  uint64_t arrivals_ = 0;

  CommitLoader loader_;
  const std::unique_ptr<Executor> checkers_;  // not the loader's threads, which may all be waiting
};

}  // namespace tidemark
