// A workload's commits as ready requests, made ahead on a thread of their own and noted in the ledger.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "bench/ledger.h"
#include "bench/timeline.h"
#include "workload/workload.h"

namespace tidemark::bench {

class Feed {
 public:
  struct Commit {
    std::string request;
    Ledger::Ticket ticket;
    size_t payload_bytes = 0;
  };
  using Block = std::deque<Commit>;
  // Steps that went as their net effect.
  struct Fold {
    uint64_t first;
    uint64_t end;
  };

  // With a non-empty `id_prefix` every commit carries an ID, so that it is safe to send again.
  Feed(std::unique_ptr<workload::Workload> workload, Ledger& ledger, const Timeline& timeline,
       std::string id_prefix, uint64_t first_version);

  [[nodiscard]] const workload::Workload& workload() const { return *workload_; }
  [[nodiscard]] bool has_shortcuts() const { return workload_->shortcuts() != nullptr; }

  // Either of these comes before the first take(). The first needs short cuts.
  void sort_load() { sorts_load_ = true; }
  // Leaves out the load and the steps that an earlier feed gave.
  void resume(uint64_t steps, const std::vector<Fold>& folds);

  // The load's blocks, one empty block, and then the run's for ever. Thread-safe.
  Block take();
  // After the steps that are made already come the rest up to this one, folded, and one empty block. It needs
  // short cuts. Their commits carry no ID.
  void fold_until(uint64_t step);
  [[nodiscard]] std::vector<Fold> folds() const;

 private:
  using MakeBatch = std::function<void(uint64_t, workload::Batch&)>;

  void produce(const std::stop_token& stop);
  bool fold_if_asked(const workload::BulkSender& send);
  void hand_out(Block block, const std::stop_token& stop);
  void make_in_bulk(uint64_t count, const MakeBatch& make, const std::stop_token& stop);
  Commit commit_of(const workload::Batch& batch, Bytes id, uint64_t since);
  Block make_block();

  std::unique_ptr<workload::Workload> workload_;
  Ledger& ledger_;
  const Timeline& timeline_;
  std::string id_prefix_;
  const uint64_t first_version_;  // the primary had it before any of these commits
  workload::Batch batch_;
  uint64_t made_ = 0;
  uint64_t steps_ = 0;
  bool loading_ = true;
  bool sorts_load_ = false;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Block> ready_;
  std::optional<uint64_t> fold_until_;
  std::vector<Fold> folds_;
  std::jthread producer_;
};

// Hands out a feed's commits one at a time, to one thread.
class FeedCursor {
 public:
  explicit FeedCursor(Feed& feed) : feed_(feed) {}
  // Nothing, once, at the end of the load or of a fold.
  std::optional<Feed::Commit> next();

 private:
  Feed& feed_;
  Feed::Block block_;
};

}  // namespace tidemark::bench
