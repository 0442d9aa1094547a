// Reads the pages that commits need, so that the store's one writer need not wait for the disk. Senders take
// turns, a few reads at a time. Thread-safe.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <mutex>

#include "io/executor.h"
#include "store/disk/pinned_pages.h"
#include "store/store.h"

namespace tidemark {

class CommitLoader {
 public:
  // So many reads keep a solid-state disk busy.
  static constexpr unsigned kThreads = 16;
  // Keep it until the commits are made.
  using Pin = std::shared_ptr<PinnedPages::Pin>;
  using Loaded = std::move_only_function<void(Pin)>;
  using GetStore = std::function<Store&()>;

  CommitLoader(Clock& clock, Scheduler& scheduler, StoreOptions options, GetStore store);
  void stop() { threads_->stop(); }

  // The operations for which that version may need the disk. They point into the commits. It never waits.
  [[nodiscard]] std::vector<Operation> find_cold(const Snapshot& current, std::span<const Commit> commits);
  // Takes the cold operations of these commits, which must last until `done`. Damage is left to the writer.
  void load(Sender sender, std::span<const Commit> commits, std::vector<Operation> cold, Loaded done);
  // How long the slowest read that is under way has taken, if there is one. Ask often, since it counts from
  // the last call that saw its thread get on.
  [[nodiscard]] std::optional<Duration> longest_read();

 private:
  struct Job {
    std::span<const Commit> commits;
    std::vector<Operation> cold;
    Loaded done;
    Pin pin;
    size_t claimed = 0;
    size_t loaded = 0;
    bool slow = false;  // any of its reads
  };
  struct Reader {
    const std::atomic<uint64_t>* pages;  // that its thread has read
    uint64_t seen;
    Instant since;
  };
  // A small job waits in its sender's queue. A large one waits with all others of about its size: loaded side
  // by side, they would push each other out of the cache, and all end late.
  struct QueueKey {
    unsigned size_bits = 0;
    Sender sender = 0;
    auto operator<=>(const QueueKey&) const = default;
  };
  using Queues = std::map<QueueKey, std::deque<std::shared_ptr<Job>>>;

  void take_turn();
  void drop_first_job(Queues::iterator queue);
  // Returns whether that was slow.
  bool read(std::span<const Operation> operations, PinnedPages::Pin& pin);

  Clock& clock_;
  const StoreOptions options_;
  const GetStore store_;
  std::atomic<int64_t> careful_for_ = 0;  // so many more operations

  std::mutex mutex_;
  Queues queues_;                       // of jobs with operations that no thread has claimed
  std::deque<Queues::iterator> turns_;  // all of those queues
  std::list<Reader> readers_;
  unsigned tasks_ = 0;

  const std::unique_ptr<Executor> threads_;
};

}  // namespace tidemark
