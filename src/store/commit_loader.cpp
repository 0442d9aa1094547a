#include "store/commit_loader.h"

#include <bit>
#include <ranges>

#include "store/disk/read_count.h"
#include "store/tree/edit_trial.h"
#include "store/tree/tree_reader.h"
#include "store/trial.h"
namespace tidemark {
namespace {

constexpr size_t kOperationsOfSmallJob = 128;
constexpr size_t kPagesPerTurn = 4;
constexpr Duration kSlowRead = std::chrono::milliseconds(1);
// Looking at siblings, and at every key of a large commit, costs 4% or more if all is in memory. So that ends
// this many operations after the last cold one.
constexpr int64_t kCarefulOperations = 100'000;

// Visits `wanted` of their `total` operations, evenly spread.
void visit_spread(std::span<const Commit> commits, size_t total, size_t wanted, const auto& visit) {
  size_t owed = 0;
  for (const Commit& commit : commits) {
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      const Operation operation = read_operation(reader);
      owed += wanted;
      if (owed < total) continue;
      owed -= total;
      visit(operation);
    }
  }
}

// The key at which the leaf around this one ends, or an empty one for the last. It reads no leaf, and nothing
// if that would wait.
std::optional<std::string> end_of_leaf(const Snapshot& snapshot, Bytes key) try {
  std::string end;
  for (Ref ref = snapshot.root();;) {
    const PageHandle page = snapshot.pages().load(ref, Access::kKeepIfPrompt);
    if (page->is_leaf()) return end;
    const size_t child = page->child_for(key);
    if (child + 1 < page->count()) end = page->key(child + 1).str();
    if (page->level() == 1) return end;
    ref = page->ref(child);
  }
} catch (const NotCached&) {
  return std::nullopt;
} catch (const Error&) {
  return std::nullopt;
}

// Or every thread would ask for the same leaf, for each of its keys. One range stands for them, which brings
// the siblings too. It looks ever more seldom while keys are far apart.
void fold_by_leaf(const Snapshot& snapshot, std::vector<Operation>& operations) {
  constexpr size_t kLeastFolded = 4;
  constexpr size_t kLongestPause = 256;
  size_t kept = 0;
  for (size_t next = 0, look_at = 0, pause = 1; next < operations.size();) {
    const Operation first = operations[kept++] = operations[next++];
    if (next <= look_at || first.kind == Operation::Kind::kEraseRange) continue;
    const std::optional<std::string> end = end_of_leaf(snapshot, first.key);
    const auto in_leaf = [&](const Operation& each) {
      return end && each.kind == first.kind && each.key >= first.key && (end->empty() || each.key < *end);
    };
    const auto rest = std::span(operations).subspan(next);
    const auto more = static_cast<size_t>(std::ranges::find_if_not(rest, in_leaf) - rest.begin());
    if (more + 1 < kLeastFolded) {
      look_at = next + std::exchange(pause, std::min(2 * pause, kLongestPause));
      continue;
    }
    operations[kept - 1] = {Operation::Kind::kEraseRange, first.key, {}};
    next += more;
    pause = 1;
  }
  operations.resize(kept);
}

}  // namespace

CommitLoader::CommitLoader(Clock& clock, Scheduler& scheduler, StoreOptions options, GetStore store)
    : clock_(clock),
      options_(std::move(options)),
      store_(std::move(store)),
      threads_(scheduler.make_prompt_executor("load", kThreads)) {}

std::vector<Operation> CommitLoader::find_cold(const Snapshot& current, std::span<const Commit> commits) {
  if (trial() & 1) return {};
  size_t total = 0;
  for (const Commit& commit : commits) total += commit.size();
  const bool small = total <= kOperationsOfSmallJob;
  // Asking the system for a page starts its read, and those of a large commit must wait their turn.
  const Access access = small ? Access::kKeepIfPrompt : Access::kCachedOnly;
  if (careful_for_.load(std::memory_order_relaxed) > 0) {
    careful_for_.fetch_sub(static_cast<int64_t>(total), std::memory_order_relaxed);
  } else {
    bool warm = true;
    visit_spread(commits, total, std::min(total, kOperationsOfSmallJob),
                 [&](const Operation& operation) { warm = warm && current.warm(operation.key, access); });
    if (warm) return {};
  }
  std::vector<Operation> cold;
  // Beyond that, either they share leaves and a spread finds most, or the commit will be refused.
  const size_t most = options_.most_commit_pages(current.pages().geometry());
  visit_spread(commits, total, std::min(total, most), [&](const Operation& operation) {
    // A miss is slow to report, so many threads should look at the rest.
    if ((!small && !cold.empty()) || !current.warm(operation, access)) cold.push_back(operation);
  });
  if (!small) fold_by_leaf(current, cold);
  return cold;
}

void CommitLoader::load(Sender sender, std::span<const Commit> commits, std::vector<Operation> cold,
                        Loaded done) {
  const size_t size = cold.size();
  const QueueKey key = size <= kOperationsOfSmallJob
                           ? QueueKey{.sender = sender}
                           : QueueKey{.size_bits = static_cast<unsigned>(std::bit_width(size))};
  auto job = std::make_shared<Job>(commits, std::move(cold), std::move(done),
                                   std::make_shared<PinnedPages::Pin>(store_().current()->file().pinned()));
  std::unique_lock lock(mutex_);
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second.push_back(std::move(job));
  if (is_new) turns_.push_back(queue);
  const auto more = static_cast<unsigned>(std::min<size_t>(size, kThreads - tasks_));
  tasks_ += more;
  lock.unlock();
  for (unsigned i = 0; i < more; ++i) threads_->post([this] { take_turn(); });
}

void CommitLoader::take_turn() {
  std::unique_lock lock(mutex_);
  if (turns_.empty()) {
    --tasks_;
    return;
  }
  const Queues::iterator queue = turns_.front();
  turns_.pop_front();
  turns_.push_back(queue);
  const std::shared_ptr<Job> job = queue->second.front();
  const size_t size = job->cold.size();
  const uint64_t read_before = pages_read_by_this_thread;
  const auto reader =
      readers_.insert(readers_.end(), {&pages_read_by_this_thread, read_before, clock_.now()});
  bool ends = false;
  // Operations that turn out to need no read are not counted.
  while (job->claimed < size && pages_read_by_this_thread - read_before < kPagesPerTurn) {
    const size_t count = std::clamp<size_t>((size - job->claimed) / kThreads, 1, kPagesPerTurn);
    const auto operations = std::span(job->cold).subspan(job->claimed, count);
    job->claimed += count;
    if (job->claimed == size) drop_first_job(queue);
    lock.unlock();
    const bool slow = read(operations, *job->pin);
    lock.lock();
    job->slow |= slow;
    job->loaded += count;
    ends = job->loaded == size;
  }
  // On a disk that is kept busy, the few siblings that were not foreseen would hold the writer up for long.
  if (ends && job->slow) {
    lock.unlock();
    try_edits(*store_().current(), job->commits, *job->pin);
    lock.lock();
  }
  readers_.erase(reader);
  lock.unlock();
  careful_for_ = kCarefulOperations;
  if (ends) job->done(std::move(job->pin));
  threads_->post([this] { take_turn(); });
}

void CommitLoader::drop_first_job(Queues::iterator queue) {
  queue->second.pop_front();
  if (!queue->second.empty()) return;
  turns_.erase(std::prev(std::ranges::find(turns_ | std::views::reverse, queue).base()));
  queues_.erase(queue);
}

bool CommitLoader::read(std::span<const Operation> operations, PinnedPages::Pin& pin) {
  const Instant began = clock_.now();
  LoadedPages pages;
  for (const Operation& operation : operations) {
    // A version that is held during slow reads keeps the pages that commits replace meanwhile.
    const SnapshotPtr current = store_().current();
    try {
      TreeReader(current->file(), current->root(), Access::kKeep).listing(pages).warm(operation);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the commit will report it
    }
    pin.add(pages);
    pages.clear();
  }
  return clock_.now() - began >= kSlowRead;
}

std::optional<Duration> CommitLoader::longest_read() {
  const Instant now = clock_.now();
  const std::lock_guard lock(mutex_);
  std::optional<Duration> longest;
  for (Reader& reader : readers_) {
    if (const uint64_t pages = *reader.pages; std::exchange(reader.seen, pages) != pages) reader.since = now;
    longest = std::max(longest.value_or(Duration()), now - reader.since);
  }
  return longest;
}

}  // namespace tidemark
