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

  // With a non-empty `id_prefix` every commit carries an ID, so that it is safe to send again.
  Feed(std::unique_ptr<workload::Workload> workload, Ledger& ledger, const Timeline& timeline,
       std::string id_prefix, uint64_t first_version);

  // The load's blocks, one empty block, and then the run's for ever. Thread-safe.
  Block take();

 private:
  void produce(const std::stop_token& stop);
  Block make_block();

  std::unique_ptr<workload::Workload> workload_;
  Ledger& ledger_;
  const Timeline& timeline_;
  std::string id_prefix_;
  const uint64_t first_version_;  // the primary had it before any of these commits
  workload::Batch batch_;
  uint64_t made_ = 0;
  bool loading_ = true;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Block> ready_;
  std::jthread producer_;
};

// Hands out a feed's commits one at a time, to one thread.
class FeedCursor {
 public:
  explicit FeedCursor(Feed& feed) : feed_(feed) {}
  // Nothing, once, at the end of the load.
  std::optional<Feed::Commit> next();

 private:
  Feed& feed_;
  Feed::Block block_;
};

}  // namespace tidemark::bench
