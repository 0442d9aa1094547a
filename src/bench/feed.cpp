#include "bench/feed.h"

#include <malloc.h>

#include <future>

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr size_t kBlockCommits = 128;
constexpr size_t kBlockBytes = 256'000;
constexpr size_t kBlocksAhead = 32;
constexpr uint64_t kBulkCommitsPerBlock = 8;
constexpr size_t kBulkThreads = 6;

// Ends the producer, also from the middle of a short cut.
struct FeedClosed {};

}  // namespace

Feed::Feed(std::unique_ptr<workload::Workload> workload, Ledger& ledger, const Timeline& timeline,
           std::string id_prefix, uint64_t first_version)
    : workload_(std::move(workload)),
      ledger_(ledger),
      timeline_(timeline),
      id_prefix_(std::move(id_prefix)),
      first_version_(first_version) {}

void Feed::resume(uint64_t steps, const std::vector<Fold>& folds) {
  loading_ = false;
  const auto step_to = [&](uint64_t end) {
    for (; steps_ < end; ++steps_) workload_->step(batch_);
  };
  for (const Fold& fold : folds) {
    step_to(fold.first);
    workload_->shortcuts()->fold(fold.end - fold.first, {});
    steps_ = fold.end;
  }
  step_to(steps);
  folds_ = folds;
}

void Feed::fold_until(uint64_t step) {
  const std::lock_guard lock(mutex_);
  fold_until_ = step;
}

std::vector<Feed::Fold> Feed::folds() const {
  const std::lock_guard lock(mutex_);
  return folds_;
}

Feed::Block Feed::take() {
  std::unique_lock lock(mutex_);
  if (!producer_.joinable()) producer_ = std::jthread([this](const std::stop_token& stop) { produce(stop); });
  changed_.wait(lock, [&] { return !ready_.empty(); });
  Block block = std::move(ready_.front());
  ready_.pop_front();
  changed_.notify_all();
  return block;
}

void Feed::produce(const std::stop_token& stop) {
  const workload::BulkSender send = [&](uint64_t count, const MakeBatch& make) {
    make_in_bulk(count, make, stop);
  };
  try {
    if (sorts_load_) {
      workload_->shortcuts()->load_sorted(send);
      loading_ = false;
      hand_out({}, stop);
    }
    while (true) hand_out(fold_if_asked(send) ? Block() : make_block(), stop);
  } catch (const FeedClosed&) {
  }
}

bool Feed::fold_if_asked(const workload::BulkSender& send) {
  std::unique_lock lock(mutex_);
  if (!fold_until_) return false;
  const Fold fold = folds_.emplace_back(steps_, std::max(steps_, *fold_until_));
  fold_until_.reset();
  lock.unlock();
  workload_->shortcuts()->fold(fold.end - fold.first, send);
  steps_ = fold.end;
  return true;
}

void Feed::hand_out(Block block, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  ready_.push_back(std::move(block));
  changed_.notify_all();
  changed_.wait(lock, stop, [&] { return ready_.size() < kBlocksAhead; });
  if (stop.stop_requested()) throw FeedClosed();
}

void Feed::make_in_bulk(uint64_t count, const MakeBatch& make, const std::stop_token& stop) {
  const auto make_from = [&](uint64_t first) {
    Block block;
    workload::Batch batch;
    for (uint64_t index = first; index < std::min(count, first + kBulkCommitsPerBlock); ++index) {
      batch.clear();
      make(index, batch);
      if (batch.size() > 0) block.push_back(commit_of(batch, "", 0));
    }
    return block;
  };
  std::deque<std::future<Block>> making;
  for (uint64_t next = 0; next < count || !making.empty(); making.pop_front()) {
    for (; next < count && making.size() < kBulkThreads; next += kBulkCommitsPerBlock)
      making.push_back(std::async(std::launch::async, make_from, next));
    if (Block block = making.front().get(); !block.empty()) hand_out(std::move(block), stop);
  }
  malloc_trim(0);  // those threads' arenas would keep up to a GB, which the nodes need
}

Feed::Commit Feed::commit_of(const workload::Batch& batch, Bytes id, uint64_t since) {
  Commit commit{{}, ledger_.note(batch), batch.payload().size()};
  commit.request.reserve(commit.payload_bytes + 32 * batch.size() + 64);
  batch.append_request(commit.request, id, since);
  return commit;
}

Feed::Block Feed::make_block() {
  const uint64_t since = std::max(first_version_, timeline_.version_at(now()));
  Block block;
  for (size_t bytes = 0; block.size() < kBlockCommits && bytes < kBlockBytes;
       bytes += batch_.payload().size()) {
    if (!loading_) {
      workload_->step(batch_);
      ++steps_;
    } else if (!workload_->load(batch_)) {
      loading_ = !block.empty();
      break;
    }
    block.push_back(commit_of(batch_, id_prefix_.empty() ? "" : id_prefix_ + std::to_string(made_++), since));
  }
  return block;
}

std::optional<Feed::Commit> FeedCursor::next() {
  if (block_.empty()) block_ = feed_.take();
  if (block_.empty()) return std::nullopt;
  Feed::Commit commit = std::move(block_.front());
  block_.pop_front();
  return commit;
}

}  // namespace tidemark::bench
