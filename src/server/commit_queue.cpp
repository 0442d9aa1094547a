#include "server/commit_queue.h"

#include <algorithm>

#include "server/connection.h"

namespace tidemark::server {
namespace {

// The bookkeeping of a commit, here and in the node. It also bounds the number of tiny commits.
constexpr size_t kBytesPerCommit = 256;
// Enough to keep the log busy while it syncs; more would only make everyone's commits queue for longer.
constexpr size_t kOutstandingBytes = 16 * kMiB;

}  // namespace

size_t CommitQueue::add(Commit commit, std::shared_ptr<Connection> owner) {
  const size_t bytes = commit.encoded().size() + kBytesPerCommit;
  commits_.push_back(std::move(commit));
  owners_.push_back({std::move(owner), bytes});
  bytes_ += bytes;
  return bytes;
}

bool CommitQueue::crowded() const {
  return bytes_ + context_.outstanding_commit_bytes.load(std::memory_order_relaxed) >= kOutstandingBytes ||
         context_.budget.spent();
}

void CommitQueue::submit(bool may_wait) {
  const size_t count = commits_.size();
  Batch& batch = submitted_.emplace_back(std::exchange(owners_, {}), std::exchange(bytes_, 0),
                                         Claim(context_.budget), std::chrono::steady_clock::now());
  batch.claim.set(batch.bytes);
  context_.outstanding_commit_bytes.fetch_add(batch.bytes, std::memory_order_relaxed);
  const auto commit = may_wait ? &Node::commit_on_this_thread : &Node::commit;
  // The inner task runs only while the loop does, so it may point into the queue.
  (context_.node.*commit)(std::exchange(commits_, {}),
                          [this, &batch, task_queue = task_queue_](std::vector<CommitResult> results) {
                            task_queue->post([this, &batch, results = std::move(results)]() mutable {
                              batch.results = std::move(results);
                              hand_out_results();
                            });
                          });
  commits_.reserve(count);
  owners_.reserve(count);
}

void CommitQueue::hand_out_results() {
  for (; !submitted_.empty(); submitted_.pop_front()) {
    const Batch& batch = submitted_.front();
    if (!batch.results) return;
    TIDEMARK_CHECK(batch.results->size() == batch.owners.size());
    context_.outstanding_commit_bytes.fetch_sub(batch.bytes, std::memory_order_relaxed);
    count(batch);
    for (size_t i = 0; i < batch.owners.size(); ++i) {
      const CommitResult& result = (*batch.results)[i];
      if (result.error) counters_.add(Count::kFailedCommits);
      batch.owners[i].connection->finish_commit(result, batch.owners[i].bytes);
    }
  }
}

void CommitQueue::count(const Batch& batch) {
  const auto micros = static_cast<uint64_t>((std::chrono::steady_clock::now() - batch.submitted) /
                                            std::chrono::microseconds(1));
  const auto bucket = std::ranges::lower_bound(kCommitLatencyMicros, micros) - kCommitLatencyMicros.begin();
  counters_.add(latency_bucket(static_cast<size_t>(bucket)), batch.owners.size());
  counters_.add(Count::kCommitMicros, micros * batch.owners.size());
  counters_.add(Count::kCommits, batch.owners.size());
}

}  // namespace tidemark::server
