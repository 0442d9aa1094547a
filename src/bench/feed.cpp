#include "bench/feed.h"

namespace tidemark::bench {
namespace {

constexpr size_t kBlockCommits = 128;
constexpr size_t kBlockBytes = 256'000;
constexpr size_t kBlocksAhead = 32;
// More commits than are ever made and not yet acknowledged, and fewer than a primary has IDs.
constexpr uint64_t kMostAhead = 2'000'000;

}  // namespace

Feed::Feed(std::unique_ptr<workload::Workload> workload, Ledger& ledger, std::string id_prefix)
    : workload_(std::move(workload)),
      ledger_(ledger),
      id_prefix_(std::move(id_prefix)),
      producer_([this](const std::stop_token& stop) { produce(stop); }) {}

Feed::Block Feed::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !ready_.empty(); });
  Block block = std::move(ready_.front());
  ready_.pop_front();
  changed_.notify_all();
  return block;
}

void Feed::produce(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    Block block = make_block();
    std::unique_lock lock(mutex_);
    ready_.push_back(std::move(block));
    changed_.notify_all();
    changed_.wait(lock, stop, [&] { return ready_.size() < kBlocksAhead; });
  }
}

Feed::Block Feed::make_block() {
  Block block;
  for (size_t bytes = 0; block.size() < kBlockCommits && bytes < kBlockBytes;
       bytes += batch_.payload().size()) {
    if (!loading_) {
      workload_->step(batch_);
    } else if (!workload_->load(batch_)) {
      loading_ = !block.empty();
      break;
    }
    Commit& commit = block.emplace_back(Commit{{}, ledger_.note(batch_), batch_.payload().size()});
    commit.request.reserve(commit.payload_bytes + 32 * batch_.size() + 64);
    // The database is new, so it has at least a version for each commit.
    const uint64_t since = 1 + made_ - std::min(made_, kMostAhead);
    batch_.append_request(commit.request, id_prefix_.empty() ? "" : id_prefix_ + std::to_string(made_++),
                          since);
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
