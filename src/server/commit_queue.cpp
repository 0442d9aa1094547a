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
// Enough to keep the log busy while it syncs; more would only make everyone's commits queue for longer.
constexpr size_t kOutstandingCommitBytes = 16 * kMiB;
// Commits that average no more than this count in full until their results, which saves a wake-up.
constexpr size_t kSmallCommitBytes = kKiB;
// A node that has answered none of a batch for this long is not merely busy.
constexpr Duration kLongWait = std::chrono::seconds(2);

}  // namespace

size_t CommitQueue::add(Commit commit, const std::shared_ptr<CommitLine>& line, size_t reply_bytes) {
  const size_t for_work = commit.size() > kManyOperations ? commit.size() * kBytesPerOperation : 0;
  const size_t bytes = commit.encoded().size() + kBytesPerCommit + reply_bytes + for_work;
  commits_.push_back(std::move(commit));
  owners_.push_back({line, line->added++, bytes});
  bytes_ += bytes;
  return bytes;
}

void CommitQueue::abandon(CommitLine& line) {
  line.connection = nullptr;
  context_.abandoned_commits += line.added - line.finished - line.early.size();
  line.early.clear();
}

bool CommitQueue::crowded() const {
  return bytes_ + context_.outstanding_commit_bytes.load(std::memory_order_relaxed) >=
             kOutstandingCommitBytes ||
         context_.budget.spent();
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
  const size_t count = commits_.size();
  const uint64_t serial = next_serial_++;
  Batch& batch = submitted_
                     .try_emplace(submitted_.end(), serial, std::exchange(owners_, {}), 0,
                                  Claim(context_.budget), std::chrono::steady_clock::now())
                     ->second;
  count_as(batch, std::exchange(bytes_, 0));
  std::vector<Commit> commits = std::exchange(commits_, {});
  commits_.reserve(count);
  owners_.reserve(count);

  // The inner tasks run only while the loop does.
  auto done = [this, serial, task_queue = task_queue_](std::vector<CommitResult> results) {
    task_queue->post(
        [this, serial, results = std::move(results)]() mutable { finish(serial, std::move(results)); });
  };
  if (clogged()) {
    const Error why(
        Code::kTimeout,
        "too many commits are waiting whose clients have left, so this one was not taken; the node's "
        "status says what they wait for");
    return done(std::vector(count, CommitResult{.error = why}));
  }
  size_t encoded = 0;
  for (const Commit& commit : commits) encoded += commit.encoded().size();
  if (batch.bytes > count * (kBytesPerCommit + kSmallCommitBytes)) {
    const auto freed = [this, serial, encoded, task_queue = task_queue_](std::nullptr_t) {
      task_queue->post([this, serial, encoded] {
        if (const auto found = submitted_.find(serial); found != submitted_.end())
          count_as(found->second, found->second.bytes - encoded);
      });
    };
    commits.back().attach({nullptr, freed});
  }
  const auto commit = may_wait ? &Node::commit_on_this_thread : &Node::commit;
  (context_.node.*commit)(std::move(commits), std::move(done));
}

void CommitQueue::finish(uint64_t serial, std::vector<CommitResult> results) {
  Batch batch = std::move(submitted_.extract(serial).mapped());
  TIDEMARK_CHECK(results.size() == batch.owners.size());
  count_as(batch, 0);
  count(batch);
  for (size_t i = 0; i < results.size(); ++i) hand_out(batch.owners[i], std::move(results[i]));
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

void CommitQueue::count(const Batch& batch) {
  const auto micros = static_cast<uint64_t>((std::chrono::steady_clock::now() - batch.submitted) /
                                            std::chrono::microseconds(1));
  const auto bucket = std::ranges::lower_bound(kCommitLatencyMicros, micros) - kCommitLatencyMicros.begin();
  counters_.add(latency_bucket(static_cast<size_t>(bucket)), batch.owners.size());
  counters_.add(Count::kCommitMicros, micros * batch.owners.size());
  counters_.add(Count::kCommits, batch.owners.size());
}

}  // namespace tidemark::server
