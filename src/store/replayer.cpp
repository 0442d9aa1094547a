#include "store/replayer.h"

#include <deque>

#include "store/commit_edits.h"
#include "store/listed_step.h"
#include "store/logged_commits.h"
#include "store/tree/edit_read_ahead.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

// Bounds the memory that reading ahead takes for one huge commit.
constexpr size_t kMostKeysAhead = 65'536;
constexpr uint64_t kLeastReadsToReadAhead = 8;  // in a run of records

}  // namespace

size_t Replayer::replay(std::span<const Bytes> records, const StoreOptions& options) {
  if (holds_listed_step(records.front())) {
    replay_listed(records.front(), options);
    return 1;
  }
  // Commits are from this node's time as the primary, and know nothing of listed pages.
  if (holds_commits(records.front())) listed_.build_all(ListedStart::Damaged::kWaits);
  const auto lock = tip_.lock();
  SpareThreads threads = options.spare_threads;
  // Nothing else needs the cores yet, nor the two threads that write behind a checkpoint.
  if (threads.count > 1) threads.count += std::min<size_t>(threads.count - 1, 2);
  threads.prompt = true;
  const size_t taken = pass_over(records.front()) ? 1 : replay_together(records, threads);
  if (taken == 0) replay_one(records.front());
  // Nobody reads yet, and an older snapshot would keep every page that the replay replaces.
  tip_.publish(tip_.state());
  return std::max<size_t>(taken, 1);
}

void Replayer::apply_record(Bytes record) {
  const auto lock = tip_.lock();
  if (!holds_commits(record)) fail(Code::kCorrupt, "a record holds no commits");
  if (LoggedCommits(record).first <= tip_.snapshot()->version()) return;
  read_ahead({&record, 1}, {});
  replay_commits({&record, 1}, record);
}

bool Replayer::pass_over(Bytes record) {
  const Version tip = tip_.snapshot()->version();
  const auto span = span_of(record);
  if (!span || span->before >= tip || span->after > tip) return false;
  replay_singly_ = false;
  // As a change, so that the next checkpoint starts the log after it.
  mover_.touch();
  if (span->label) return true;
  CommitIds::Pending ids;
  Version version = span->before;
  LoggedCommits(record).for_each([&](Bytes id, Bytes operations) { recall_id(id, operations, version, ids); },
                                 [](const Operation&) {});
  ids_.remember(ids);
  return true;
}

// One change for many records copies the pages that they share only once. Returns how many it took. If one of
// them fails, none has happened, and they go singly so that the log can be cut at the right one.
size_t Replayer::replay_together(std::span<const Bytes> records, const SpareThreads& threads) {
  if (replay_singly_) return 0;
  records = {records.begin(), std::ranges::find_if_not(records, holds_commits)};
  if (records.empty()) return 0;
  try {
    // It takes two more descents for each key, which are in vain while the log changes only what it has made.
    const uint64_t read_before = file_.pages_read();
    if (replay_reads_) read_ahead(records, threads);
    if (!replay_in_parallel(records, threads)) replay_commits(records);
    replay_reads_ = file_.pages_read() - read_before >= kLeastReadsToReadAhead;
    return records.size();
  } catch (const Error&) {
    replay_singly_ = true;
    return 0;
  }
}

// Returns false, with nothing changed, unless threads can share all of their edits.
bool Replayer::replay_in_parallel(std::span<const Bytes> records, const SpareThreads& threads) {
  if (threads.count == 0 || !has_parts(file_, tip_.snapshot()->root())) return false;
  Label label = tip_.snapshot()->label();
  CommitIds::Pending new_ids;
  std::vector<KeyEdit> edits;
  std::deque<char> erased;
  bool shared = true;
  const auto begin_commit = [&](Bytes id, Bytes operations) {
    recall_id(id, operations, label.version, new_ids);
  };
  const auto list = [&](const Operation& operation) {
    const auto& [kind, key, value] = operation;
    if (kind == Kind::kPut || kind == Kind::kErase) {
      edits.push_back({key, value, label.version, kind == Kind::kErase ? &erased.emplace_back() : nullptr});
    } else if (kind != Kind::kRequire && kind != Kind::kRequireAbsent && kind != Kind::kRequireUnwritten) {
      shared = false;
    }
  };
  for (const Bytes record : records) {
    LoggedCommits commits(record);
    commits.require_after(label);
    commits.for_each(begin_commit, list);
    if (label.version >= commits.first) label.commit_time_ms = commits.time_ms;
  }
  TreeChange change(file_, tip_.next_generation());
  TreeEditor editor(file_, change, tip_.snapshot()->root());
  RecentErases erases;
  if (!shared || edits.empty() || !edit_shared(file_, tip_, erases, change, editor, edits, threads))
    return false;
  ids_.remember(new_ids);
  tip_.erases().add(erases);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance_only(change, editor.root(), label);
  return true;
}

// Or a member, and a start after a power loss, would wait for each leaf in turn.
void Replayer::read_ahead(std::span<const Bytes> records, const SpareThreads& threads) const {
  std::vector<Operation> operations;
  const auto note = [&](Version, const Operation& operation) {
    if (operations.size() < kMostKeysAhead) operations.push_back(operation);
  };
  for (const Bytes record : records) read_operations(record, note);
  read_ahead_of_edits(file_, tip_.snapshot()->root(), operations, threads);
}

void Replayer::replay_commits(std::span<const Bytes> records, Bytes unlogged) {
  TreeChange change(file_, tip_.next_generation());
  TreeEditor editor(file_, change, tip_.snapshot()->root());
  Label label = tip_.snapshot()->label();
  CommitIds::Pending new_ids;
  RecentErases erases;
  run_records(records, editor, label, new_ids, nullptr, erases);
  if (!unlogged.empty()) log_.append(unlogged);
  ids_.remember(new_ids);
  tip_.erases().add(erases);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance(change, editor.root(), label);
}

void Replayer::replay_one(Bytes record) {
  holds_commits(record) ? replay_commits({&record, 1}) : mover_.replay(record);
}

void Replayer::replay_listed(Bytes record, const StoreOptions& options) {
  if (!options.replay_step) fail(Code::kInvalid, "the log holds a follower's steps; open it as a follower");
  listed_.replay(record);
  const auto lock = tip_.lock();
  ids_.clear(tip_.snapshot()->version());
  tip_.publish(tip_.state());
}

}  // namespace tidemark
