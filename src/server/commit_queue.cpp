#include "server/commit_queue.h"

#include <algorithm>

#include "server/connection.h"

namespace tidemark::server {
namespace {

// The bookkeeping of a commit, here and in the node. It also bounds the number of tiny commits.
constexpr size_t kBytesPerCommit = 256;
constexpr size_t kBytesPerBatch = 768;
// Tiny operations take far longer than their bytes suggest. At this weight, a connection has about as many
// under way as one commit may have.
constexpr size_t kBytesPerOperation = 32;
constexpr size_t kManyOperations = 1000;
// Connections share this equally. It keeps the log busy while it syncs, and more would only take memory.
constexpr size_t kOutstandingBytes = 15 * kMiB;
constexpr size_t kOutstandingBytesOfOne = 8 * kMiB;
// They share this while the above is all taken, as by large commits that wait for the disk.
constexpr size_t kReservedBytes = kMiB;
constexpr size_t kSmallCommitBytes = kKiB;
// A node that has answered none of a batch for this long is not merely busy.
constexpr Duration kLongWait = std::chrono::seconds(2);

}  // namespace

size_t CommitQueue::add(Commit commit, const std::shared_ptr<CommitLine>& line, size_t reply_bytes) {
  const size_t for_work = commit.size() > kManyOperations ? commit.size() * kBytesPerOperation : 0;
  const size_t bytes = commit.encoded().size() + kBytesPerCommit + reply_bytes + for_work;
  if (line->added == line->answered) {
    ++new_lines_;
    line->call = 0;
  } else if (line->added == line->submitted) {
    line->call = calls_.size();
    calls_.emplace_back();
  }
  commit.set_sender(line->sender);
  calls_[line->call].commits.push_back(std::move(commit));
  calls_[line->call].owners.push_back({line, line->added++, bytes});
  bytes_ += bytes;
  return bytes;
}

void CommitQueue::abandon(CommitLine& line) {
  line.connection = nullptr;
  context_.abandoned_commits += line.added - line.finished - line.early.size();
  line.early.clear();
}

bool CommitQueue::has_room(size_t own_bytes) const {
  const size_t all = bytes_ + context_.outstanding_commit_bytes.load(std::memory_order_relaxed);
  const size_t lines = new_lines_ + context_.committing_connections.load(std::memory_order_relaxed);
  return own_bytes < kOutstandingBytesOfOne && !context_.budget.spent() &&
         own_bytes * lines < (all < kOutstandingBytes ? kOutstandingBytes : kReservedBytes);
}

bool CommitQueue::clogged() const {
  constexpr size_t kMostBytesEach = kSmallCommitBytes + kBytesPerCommit + kBytesPerBatch;
  return context_.abandoned_commits > context_.budget.limit() / 4 / kMostBytesEach && !submitted_.empty() &&
         std::chrono::steady_clock::now() - submitted_.begin()->second.submitted > kLongWait;
}

void CommitQueue::count_as(Batch& batch, size_t bytes) {
  context_.outstanding_commit_bytes.fetch_add(bytes - std::exchange(batch.bytes, bytes),
                                              std::memory_order_relaxed);
  // A connection has few buffers, but any number of batches, so none of this is free.
  batch.claim.set(kAllowanceBytes + kBytesPerBatch + bytes);
}

void CommitQueue::submit(bool may_wait) {
  if (new_lines_ != 0) context_.committing_connections += std::exchange(new_lines_, 0);
  bytes_ = 0;
  const size_t shared = calls_.front().commits.size();
  for (Call& call : calls_) {
    if (!call.commits.empty()) submit(std::exchange(call, {}), may_wait);
  }
  calls_.resize(1);
  calls_.front().commits.reserve(shared);
  calls_.front().owners.reserve(shared);
}

void CommitQueue::submit(Call call, bool may_wait) {
  size_t bytes = 0;
  for (const Owner& owner : call.owners) {
    bytes += owner.bytes;
    owner.line->submitted = owner.line->added;
  }
  const uint64_t serial = next_serial_++;
  Batch& batch = submitted_
                     .try_emplace(submitted_.end(), serial, std::move(call.owners), call.commits.size(), 0,
                                  Claim(context_.budget), std::chrono::steady_clock::now())
                     ->second;
  count_as(batch, bytes);

  // The inner task runs only while the loop does.
  auto answer = [this, serial, task_queue = task_queue_](size_t first, std::vector<CommitResult> results) {
    task_queue->post([this, serial, first, results = std::move(results)]() mutable {
      finish(serial, first, std::move(results));
    });
  };
  CommitCall whole{std::move(call.commits), std::move(answer), may_wait};
  if (!clogged()) return context_.node.submit(std::move(whole));
  whole.refuse({Code::kTimeout,
                "too many commits are waiting whose clients have left, so this one was not taken; the node's "
                "status says what they wait for"});
}

void CommitQueue::finish(uint64_t serial, size_t first, std::vector<CommitResult> results) {
  const auto found = submitted_.find(serial);
  Batch& batch = found->second;
  TIDEMARK_CHECK(results.size() <= batch.unanswered && first + results.size() <= batch.owners.size());
  const auto owners = std::span(batch.owners).subspan(first, results.size());
  size_t bytes = 0;
  size_t idle_lines = 0;
  for (const Owner& owner : owners) {
    bytes += owner.bytes;
    idle_lines += ++owner.line->answered == owner.line->added ? 1 : 0;
  }
  if (idle_lines != 0) context_.committing_connections -= idle_lines;
  count_as(batch, batch.bytes - bytes);
  count(results.size(), batch.submitted);
  for (size_t i = 0; i < results.size(); ++i) hand_out(owners[i], std::move(results[i]));
  batch.unanswered -= results.size();
  if (batch.unanswered == 0) submitted_.erase(found);
}

void CommitQueue::hand_out(const Owner& owner, CommitResult result) {
  CommitLine& line = *owner.line;
  if (result.error) counters_.add(Count::kFailedCommits);
  if (line.connection == nullptr) {
    --context_.abandoned_commits;
  } else if (owner.place != line.finished) {
    line.early.try_emplace(owner.place, std::move(result), owner.bytes);
  } else {
    ++line.finished;
    line.connection->finish_commit(result, owner.bytes);
    while (const auto next = line.early.extract(line.finished)) {
      ++line.finished;
      line.connection->finish_commit(next.mapped().result, next.mapped().bytes);
    }
  }
}

void CommitQueue::count(size_t commits, Instant submitted) {
  const auto micros =
      static_cast<uint64_t>((std::chrono::steady_clock::now() - submitted) / std::chrono::microseconds(1));
  const auto bucket = std::ranges::lower_bound(kCommitLatencyMicros, micros) - kCommitLatencyMicros.begin();
  counters_.add(latency_bucket(static_cast<size_t>(bucket)), commits);
  counters_.add(Count::kCommitMicros, micros * commits);
  counters_.add(Count::kCommits, commits);
}

}  // namespace tidemark::server
