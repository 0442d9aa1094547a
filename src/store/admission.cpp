#include "store/admission.h"

#include <algorithm>
#include <ranges>

#include "store/disk/page_file.h"
#include "store/trial.h"
namespace tidemark {
namespace {

constexpr size_t kOperationsPerRun = 64;
constexpr size_t kBytesPerRun = 64 << 10;
// A caller with this many probably has more to read, and checking would take over half of its time.
constexpr size_t kOperationsCheckedElsewhere = 48;
constexpr size_t kOperationsPerChecker = 256;
constexpr size_t kLeastBatchOperations = 256;
// A larger batch leaves the processor's cache, and costs more when a split makes the writer do it again
// alone.
constexpr size_t kMostBatchOperations = 2048;
// Pages that were read much earlier would have left the cache by the time that they are needed.
constexpr size_t kBatchesAhead = 4;
// Work counts one for each commit and each operation, and these.
constexpr size_t kBytesPerWork = 1024;
constexpr size_t kWorkPerRead = 8;  // with the checkpoint's work for the pages that it then changes
// A sender's first turn is this far ahead, so that a stream of new senders still moves the clock.
constexpr uint64_t kLeastWork = 2;
// A full run of small commits whose pages are cached has less.
constexpr uint64_t kHeavyWork = 256;
constexpr Duration kLightSendersLast = std::chrono::seconds(1);

// Each operation may copy a leaf, and several batches' copies are alive at once.
size_t operations_that_fit(const StoreOptions& options) {
  return std::max(kLeastBatchOperations, options.cache_bytes / Geometry{}.page_size / 64);
}

}  // namespace

std::span<Commit> Admission::Run::commits() const { return std::span(call->commits).subspan(first, count); }

uint64_t Admission::Run::work() const {
  return count + operations + bytes / kBytesPerWork + reads * kWorkPerRead;
}

Admission::Admission(Clock& clock, Scheduler& scheduler, const StoreOptions& options, Hooks hooks)
    : clock_(clock),
      hooks_(std::move(hooks)),
      batch_operations_(std::min(operations_that_fit(options), kMostBatchOperations)),
      operations_ahead_(kBatchesAhead * operations_that_fit(options)),
      loader_(clock, scheduler, options, hooks_.store),
      checkers_(scheduler.make_prompt_executor("check", CommitLoader::kThreads)) {}

void Admission::stop() {
  checkers_->stop();
  loader_.stop();
}

std::shared_ptr<Admission::Call> Admission::cut_into_runs(CommitCall call) {
  auto cut = std::make_shared<Call>(std::move(call));
  const std::vector<Commit>& commits = cut->commits;
  cut->results.reserve(commits.size());  // here, so that the writer shares no allocator lock with callers
  cut->runs.reserve(std::min(commits.size(), kOperationsPerRun));
  for (size_t i = 0; i < commits.size(); ++i) {
    const size_t operations = std::max<size_t>(commits[i].size(), 1);
    const size_t bytes = commits[i].encoded().size();
    if (i == 0 || commits[i].sender() != commits[i - 1].sender() ||
        cut->runs.back().operations + operations > kOperationsPerRun ||
        cut->runs.back().bytes + bytes > kBytesPerRun)
      cut->runs.push_back({.call = cut.get(), .first = i});
    Run& run = cut->runs.back();
    ++run.count;
    run.operations += operations;
    run.bytes += bytes;
  }
  return cut;
}

void Admission::add(CommitCall call) {
  if (call.commits.empty()) return call.answer(0, {});
  const std::shared_ptr<Call> cut = cut_into_runs(std::move(call));
  size_t operations = 0;
  bool has_light = false;
  for (const Run& run : cut->runs) {
    operations += run.operations;
    has_light |= run.work() < kHeavyWork;
  }
  if (has_light) light_until_.store(clock_.now() + kLightSendersLast, std::memory_order_relaxed);
  if (((trial() & 16) || operations < kOperationsCheckedElsewhere) && !is_closed_) {
    const SnapshotPtr current = hooks_.store().current();
    for (Run& run : cut->runs) {
      run.cold = loader_.find_cold(*current, run.commits());
      run.state = run.cold.empty() ? Run::State::kReady : Run::State::kCold;
      run.evictions = current->file().cache().evictions();
    }
  }

  Lock lock(mutex_);
  if (closed_) {
    const Error why = *closed_;
    lock.unlock();
    return hooks_.refuse({.commits = std::move(cut->commits), .call = cut}, why);
  }
  waiting_ += cut->commits.size();
  Runs pending;
  for (Run& run : cut->runs) {
    Line& line = line_of(run.commits().front().sender());
    run.line = &line;
    run.arrival = ++arrivals_;
    line.runs.emplace_back(cut, &run);
    if (line.runs.size() == 1) ++busy_lines_;
    look_ahead(line, pending);
    give_turn(line);
  }
  review_first_turn();
  lock.unlock();
  prepare(std::move(pending));
}

Admission::Line& Admission::line_of(Sender sender) {
  constexpr size_t kLinesNeverSwept = 1024;
  if (lines_.size() > std::max(2 * lines_kept_, kLinesNeverSwept)) {
    std::erase_if(lines_, [&](const auto& each) {
      return each.second.runs.empty() && each.second.next_turn <= work_clock_ + kLeastWork;
    });
    lines_kept_ = lines_.size();
  }
  return lines_[sender];
}

void Admission::look_ahead(Line& line, Runs& pending) {
  while (line.begun < line.runs.size() && line.begun_operations * busy_lines_ < operations_ahead_) {
    const RunPtr& run = line.runs[line.begun++];
    line.begun_operations += run->operations;
    if (run->state == Run::State::kReady) continue;
    run->state = run->state == Run::State::kCold ? Run::State::kLoading : Run::State::kChecking;
    pending.push_back(run);
  }
}

void Admission::give_turn(Line& line) {
  const Run& run = *line.runs.front();
  const bool soon_ready = run.state == Run::State::kChecking && run.operations <= kOperationsPerRun;
  if ((run.state != Run::State::kReady && !soon_ready) || std::exchange(line.has_turn, true)) return;
  turns_.push({std::max(line.next_turn, work_clock_ + kLeastWork), run.arrival, &line});
}

void Admission::review_first_turn() {
  const auto state = [this] { return turns_.top().line->runs.front()->state; };
  for (; !turns_.empty() && state() == Run::State::kLoading; turns_.pop())
    turns_.top().line->has_turn = false;
  const bool ready = !turns_.empty() && state() == Run::State::kReady;
  if (has_ready_.load(std::memory_order_relaxed) != ready) has_ready_ = ready;
}

// Returns whether the line's first run has waited so long that its pages may be gone. Each is checked again
// only once, so that it cannot be put off for ever, and only if the cache could keep its pages.
bool Admission::check_again(Line& line, const PageCache& cache, Runs& pending) {
  const auto is_stale = [evictions = cache.evictions(), size = cache.size()](const RunPtr& run) {
    return run->state == Run::State::kReady && !run->checked_again && evictions > run->evictions + size / 4 &&
           run->operations <= size / 2;
  };
  if (!is_stale(line.runs.front())) return false;
  for (const RunPtr& run : line.runs | std::views::take(line.begun)) {
    if (!is_stale(run)) continue;
    run->state = Run::State::kChecking;
    run->checked_again = true;
    pending.push_back(run);
  }
  return true;
}

Admission::Memory Admission::memory(uint64_t promised_bytes) const {
  Store& store = hooks_.store();
  const auto has_light = [this] { return clock_.now() < light_until_.load(); };
  if (store.upkeep().needs_checkpoint_first())
    return has_light() && !store.upkeep().small_changes_need_checkpoint_first() ? Memory::kForLight
                                                                                : Memory::kForNone;
  const bool is_promised = promised_bytes != 0 && promised_bytes >= store.space().memory_for_a_change();
  return is_promised && has_light() ? Memory::kForLight : Memory::kForAll;
}

Admission::Parts Admission::take(size_t most_bytes, Memory memory, const Filter& filter) {
  const PageCache& cache = hooks_.store().current()->file().cache();
  Runs taken;
  std::vector<Turn> passed_over;
  Runs pending;
  size_t operations = 0;
  size_t bytes = 0;
  size_t commits = 0;
  Lock lock(mutex_);
  taken.reserve(turns_.size());
  if (trial() & 32) {
    struct Open : decltype(turns_) { static auto& of(decltype(turns_)& q) { return q.*&Open::c; } };
    const auto& all = Open::of(turns_);
    const auto some = std::span(all).first(std::min<size_t>(all.size(), 64));
    const auto fetch = [](const void* p, int n) { for (int i = 0; i < n + 63; i += 64) __builtin_prefetch((const char*)p + i, 1); };
    for (auto& t : some) fetch(t.line, sizeof(Line));
    for (auto& t : some) fetch(&t.line->runs.front(), 1);
    for (auto& t : some) fetch(t.line->runs.front().get(), sizeof(Run));
    for (auto& t : some) fetch(t.line->runs.front()->call, sizeof(Call));
    for (auto& t : some) fetch(t.line->runs.front()->commits().data(), sizeof(Commit));
  }
  for (; has_ready_ && operations < batch_operations_ && bytes < most_bytes; review_first_turn()) {
    const auto [time, arrival, line] = turns_.top();
    Run& run = *line->runs.front();
    if ((memory == Memory::kForLight && run.work() >= kHeavyWork) ||
        (filter && !filter(run.commits(), run.held_up))) {
      passed_over.push_back(turns_.top());
      turns_.pop();
      continue;
    }
    // Those before it can be synced while it is written.
    if (!taken.empty() && run.operations > batch_operations_) break;
    turns_.pop();
    line->has_turn = false;
    if (check_again(*line, cache, pending)) {
      give_turn(*line);
      continue;
    }
    work_clock_ = std::max(work_clock_, time);
    line->next_turn = work_clock_ + run.work();
    last_next_turn_ = std::max(last_next_turn_, line->next_turn);
    operations += run.operations;
    bytes += run.bytes;
    commits += run.count;
    taken.push_back(std::move(line->runs.front()));
    line->runs.pop_front();
    --line->begun;
    line->begun_operations -= run.operations;
    if (line->runs.empty()) {
      --busy_lines_;
    } else {
      look_ahead(*line, pending);
      give_turn(*line);
    }
  }
  for (const Turn& turn : passed_over) turns_.push(turn);
  review_first_turn();
  // Work that kept nobody waiting is not held against its sender.
  if (turns_.empty()) work_clock_ = last_next_turn_;
  waiting_ -= commits;
  lock.unlock();
  prepare(std::move(pending));
  return parts_of(taken);
}

// Runs that follow each other in a call become one part, and so are answered together.
Admission::Parts Admission::parts_of(const Runs& runs) {
  Parts parts;
  for (size_t next = 0; next < runs.size();) {
    const RunPtr& first = runs[next];
    Call& call = *first->call;
    Part& part =
        parts.emplace_back(Part{.held_up = first->held_up, .call = {first, &call}, .first = first->first});
    size_t end = part.first;
    for (; next < runs.size() && runs[next]->call == &call && runs[next]->first == end; ++next) {
      end += runs[next]->count;
      part.heavy |= runs[next]->work() >= kHeavyWork;
      std::ranges::move(runs[next]->pins, std::back_inserter(part.pins));
    }
    if (end - part.first == call.commits.size()) {
      part.commits = std::move(call.commits);
      part.results = std::move(call.results);
    } else {
      part.commits.assign(std::make_move_iterator(call.commits.data() + part.first),
                          std::make_move_iterator(call.commits.data() + end));
      part.results.reserve(part.commits.size());
    }
  }
  return parts;
}

void Admission::close(const Error& why) {
  Runs unused;
  Parts parts;
  Lock lock(mutex_);
  closed_ = why;
  is_closed_ = true;
  for (auto& [sender, line] : lines_) {
    for (RunPtr& run : line.runs) {
      const Run::State state = std::exchange(run->state, Run::State::kGone);
      if (state != Run::State::kChecking && state != Run::State::kLoading) {
        unused.push_back(std::move(run));
        continue;
      }
      // Copies, since other threads are still reading them.
      const std::span<Commit> commits = run->commits();
      parts.push_back(
          {.commits = {commits.begin(), commits.end()}, .call = {run, run->call}, .first = run->first});
    }
  }
  lines_.clear();
  turns_ = {};
  busy_lines_ = waiting_ = 0;
  has_ready_ = false;
  lock.unlock();
  std::ranges::sort(unused, {}, &Run::arrival);
  std::ranges::move(parts_of(unused), std::back_inserter(parts));
  for (Part& part : parts) hooks_.refuse(std::move(part), why);
}

void Admission::open() {
  const Lock lock(mutex_);
  closed_.reset();
  is_closed_ = false;
}

void Admission::note_held_up(Instant now) {
  const Lock lock(mutex_);
  for (auto& [sender, line] : lines_) {
    for (const RunPtr& run : line.runs | std::views::reverse) {
      if (run->held_up <= now) break;
      run->held_up = now;
    }
  }
}

void Admission::count_sends(std::map<CommitId, size_t>& sends) {
  if (sends.empty()) return;
  const Lock lock(mutex_);
  for (const auto& [sender, line] : lines_) {
    for (const RunPtr& run : line.runs) {
      for (const Commit& commit : run->commits()) {
        if (const auto found = commit.id() ? sends.find(*commit.id()) : sends.end(); found != sends.end())
          ++found->second;
      }
    }
  }
}

Admission::Backlog Admission::backlog() {
  Backlog backlog;
  const Lock lock(mutex_);
  for (const auto& [sender, line] : lines_) {
    if (!line.has_turn) continue;
    for (const RunPtr& run : line.runs) {
      backlog.commits += run->count;
      backlog.bytes += run->bytes;
    }
  }
  return backlog;
}

void Admission::prepare(Runs pending) {
  Runs unchecked;
  size_t operations = 0;
  const auto post = [&] {
    if (!unchecked.empty()) checkers_->post([this, runs = std::exchange(unchecked, {})] { check(runs); });
    operations = 0;
  };
  for (RunPtr& run : pending) {
    if (!run->cold.empty()) {
      load(run);
      continue;
    }
    if (operations + run->operations > kOperationsPerChecker) post();
    operations += run->operations;
    unchecked.push_back(std::move(run));
  }
  post();
}

void Admission::check(const Runs& runs) {
  Runs warm;
  Runs cold;
  warm.reserve(runs.size());
  const SnapshotPtr current = hooks_.store().current();
  for (const RunPtr& run : runs) {
    run->cold = loader_.find_cold(*current, run->commits());
    (run->cold.empty() ? warm : cold).push_back(run);
  }
  note_ready(warm, cold);
  for (const RunPtr& run : cold) load(run);
}

void Admission::load(const RunPtr& run) {
  run->reads += run->cold.size();
  loader_.load(run->commits().front().sender(), run->commits(), std::exchange(run->cold, {}),
               [this, run](CommitLoader::Pin pin) {
                 run->pins.push_back(std::move(pin));
                 note_ready({&run, 1});
               });
}

void Admission::note_ready(std::span<const RunPtr> runs, std::span<const RunPtr> loading) {
  const uint64_t evictions = hooks_.store().current()->file().cache().evictions();
  Lock lock(mutex_);
  for (const RunPtr& run : runs) {
    if (run->state == Run::State::kGone) continue;
    run->state = Run::State::kReady;
    run->evictions = evictions;
    give_turn(*run->line);
  }
  for (const RunPtr& run : loading) {
    if (run->state != Run::State::kGone) run->state = Run::State::kLoading;
  }
  review_first_turn();
  lock.unlock();
  if (has_ready_) hooks_.ready();
}

}  // namespace tidemark
