#include "bench/feed.h"

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr size_t kBlockCommits = 128;
constexpr size_t kBlockBytes = 256'000;
constexpr size_t kBlocksAhead = 32;

}  // namespace

Feed::Feed(std::unique_ptr<workload::Workload> workload, Ledger& ledger, const Timeline& timeline,
           std::string id_prefix, uint64_t first_version)
    : workload_(std::move(workload)),
      ledger_(ledger),
      timeline_(timeline),
      id_prefix_(std::move(id_prefix)),
      first_version_(first_version),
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
  const uint64_t since = std::max(first_version_, timeline_.version_at(now()));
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
