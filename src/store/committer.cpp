#include "store/committer.h"

#include <deque>

#include "store/decision.h"
#include "store/logged_commits.h"
#include "store/tree/edit_read_ahead.h"
#include "store/tree/inspector.h"
#include "store/tree/subtree_record.h"
#include "store/tree/tree_builder.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;
using Use = StoreRoom::Use;

// With less to spare than this, a rehearsal does not rely on an earlier measure of the room.
constexpr uint64_t kStaleRoomBytes = uint64_t{256} << 20;
// Bounds the memory that reading ahead takes for one huge commit.
constexpr size_t kMostKeysAhead = 65'536;
// A batch ends after this much, since a few bytes that are appended to a value may copy all of it.
constexpr size_t kMostComputedBytes = 16 << 20;
constexpr uint64_t kLeastReadsToReadAhead = 8;  // in a run of records
constexpr size_t kKeptBufferBytes = 2 << 20;

// Returns whether it may have erased a key.
bool apply(TreeEditor& editor, const Operation& operation) {
  const auto& [kind, key, value] = operation;
  if (kind == Kind::kPut) editor.put(key, value);
  if (kind == Kind::kAppend) editor.append(key, value);
  if (kind == Kind::kErase) return editor.erase(key);
  if (kind == Kind::kEraseRange) editor.erase_range(operation.range());
  if (kind == Kind::kClearPage) editor.clear_page(operation.range(), operation.page_birth());
  return kind == Kind::kEraseRange || kind == Kind::kClearPage;
}

// Here and below, `only` is null unless the other edits are to be left out.
void apply_within(size_t most_pages, const TreeChange& change, TreeEditor& editor, const Commit& commit,
                  CommitResult& result, RecentErases& erases, const ReadSet* only) {
  editor.set_version(result.version);
  const size_t made_before = change.made().size();
  for (ByteReader reader(commit.encoded()); !reader.done();) {
    const Operation operation = read_operation(reader);
    if (only != nullptr && !only->is_changed_by(operation)) continue;
    const bool erased = apply(editor, operation);
    if (erased) erases.note(operation, result.version);
    if (operation.kind == Kind::kErase) result.erased.push_back(erased ? '1' : '0');
    if (change.made().size() - made_before > most_pages) {
      fail(Code::kInvalid, "the commit changes more than {} pages, which is the limit; split it", most_pages);
    }
  }
}

void list_edits(const Commit& commit, Version version, std::string& erased, std::vector<KeyEdit>& edits) {
  erased.resize(commit.count(Kind::kErase));
  char* next_erased = erased.data();
  for (ByteReader reader(commit.encoded()); !reader.done();) {
    const auto [kind, key, value] = read_operation(reader);
    edits.push_back({key, value, version, kind == Kind::kErase ? next_erased++ : nullptr});
  }
}

// Nothing if threads cannot share them. Conditions and ranges reach across parts, and parts count no pages,
// so they get no commit near the limit.
std::optional<size_t> edits_to_share(std::span<const Commit> commits, size_t most_pages) {
  size_t edits = 0;
  for (const Commit& commit : commits) {
    if (commit.has_conditions() || commit.count(Kind::kEraseRange) + commit.count(Kind::kClearPage) != 0)
      return std::nullopt;
    const size_t own_edits = commit.count(Kind::kPut) + commit.count(Kind::kErase);
    if (own_edits * kPagesPerEdit > most_pages) return std::nullopt;
    edits += own_edits;
  }
  return edits;
}

size_t most_edits(const Commit& commit) {
  return commit.count(Kind::kPut) + commit.count(Kind::kErase) + 2 * commit.count(Kind::kEraseRange);
}

// Whether only making every edit shows its result: it may be near the limit on pages, name a page, or read a
// range.
bool needs_every_edit(const Commit& commit, size_t most_pages) {
  return most_edits(commit) * kPagesPerEdit > most_pages || commit.count(Kind::kClearPage) != 0 ||
         (commit.procedure() != nullptr && commit.procedure()->reads_ranges());
}

void require_next(const LoggedCommits& commits, const Label& label) {
  if (commits.first == label.version + 1) return;
  fail(Code::kCorrupt, "the log goes on at version {}, but the data is at version {}", commits.first,
       label.version);
}

// Returns false if it met an edit that needs all the others.
bool run_records(std::span<const Bytes> records, TreeEditor& editor, Label& label, CommitIds::Pending& ids,
                 const ReadSet* only, RecentErases& erases) {
  bool complete = true;
  const auto begin_commit = [&](Bytes id, Bytes operations) {
    if (only == nullptr || only->has_id(id)) {
      recall_id(id, operations, label.version, ids);
    } else if (id.size() != sizeof(LoggedConflict)) {
      ++label.version;
    }
    editor.set_version(label.version);
  };
  for (const Bytes record : records) {
    LoggedCommits commits(record);
    require_next(commits, label);
    // No limit on pages here: the commit may have been acknowledged under a larger cache.
    commits.for_each(begin_commit, [&](const Operation& operation) {
      if (only != nullptr && operation.kind == Kind::kClearPage) {
        complete = false;
      } else if (only == nullptr || only->is_changed_by(operation)) {
        if (apply(editor, operation)) erases.note(operation, label.version);
      }
    });
    if (label.version >= commits.first) label.commit_time_ms = commits.time_ms;
  }
  return complete;
}

// As if this disk had no more than another.
StoreRoom within(StoreRoom room, uint64_t elsewhere) {
  room.bytes = std::min(room.bytes, elsewhere);
  return room;
}

}  // namespace

void require_forward(const Label& from, const Label& to) {
  if (to.version < from.version || to.version >= kVersionLimit) {
    fail(Code::kInvalid, "a store at version {} cannot move to version {}", from.version, to.version);
  }
}

std::vector<CommitResult> Committer::commit(std::span<const Commit> commits, uint64_t time_ms,
                                            SpareThreads threads, size_t edits_per_thread) {
  std::vector<CommitResult> results(commits.size());
  std::vector<bool> refused(commits.size());
  if (room_.needs_ballast())
    room_.keep_ballast(tip_.unsaved_pages() + std::min<uint64_t>(worst_case(commits).second, most_pages_));
  const auto lock = tip_.lock();
  room_wanted_ = 0;
  const size_t edits = edits_to_share(commits, most_pages_).value_or(0);
  const bool shared = threads.count > 0 && edits >= 2 * edits_per_thread && surely_fit(commits) &&
                      has_parts(file_, tip_.snapshot()->root());
  threads.count = shared ? std::min(threads.count, (edits - 1) / edits_per_thread) : 0;
  while (!try_commit(commits.first(results.size()), time_ms, results, refused, threads)) threads = {};
  if (record_.capacity() + shared_edits_.capacity() * sizeof(KeyEdit) > kKeptBufferBytes) {
    std::string().swap(record_);
    shared_edits_ = std::vector<KeyEdit>();
  }
  return results;
}

std::pair<uint64_t, uint64_t> Committer::worst_case(std::span<const Commit> commits,
                                                    uint64_t computed_bytes) const {
  uint64_t bytes = computed_bytes;
  uint64_t edits = 0;
  for (const Commit& commit : commits) {
    bytes += commit.encoded().size() + sizeof(CommitId) + 8;
    edits += most_edits(commit);
  }
  // A large value's pages may be half empty.
  return {bytes, edits * kPagesPerEdit + 2 * bytes / file_.geometry().page_size};
}

bool Committer::surely_fit(std::span<const Commit> commits) const {
  const auto [bytes, pages] = worst_case(commits);
  return room_.now().admits(Use::kAdds, bytes, tip_.unsaved_pages() + pages);
}

bool Committer::fits(Use use, const Commit& commit, size_t record_bytes, const TreeChange& change,
                     const Rehearsal* rehearsal) {
  uint64_t bytes = record_bytes + commit.encoded().size();
  uint64_t elsewhere = UINT64_MAX;
  if (rehearsal != nullptr) {
    if (!rehearsal->elsewhere) return true;
    elsewhere = *rehearsal->elsewhere;
    bytes = StoreRoom::as_entry(use, bytes);
  }
  const size_t pages = change.made().size();
  const auto admitted = [&] {
    return within(room_.now(), elsewhere).admits(use, bytes, tip_.unsaved_pages() + pages);
  };
  if (admitted()) return true;
  room_.measure();
  if (admitted()) return true;
  room_wanted_ = room_.now().needed_by(use, bytes, pages);
  return false;
}

std::vector<CommitResult> Committer::refuse(std::span<const Commit> commits, const Error& why) {
  const auto lock = tip_.lock();
  room_wanted_ = 0;
  std::vector<CommitResult> results;
  for (const Commit& commit : commits) {
    auto answer = commit.id() ? ids_.answer(commit, tip_.snapshot()->version(), {}) : std::nullopt;
    results.push_back(std::move(answer).value_or(CommitResult{.error = why}));
  }
  return results;
}

DryRun Committer::rehearse(std::span<const Commit> commits, std::span<const Bytes> ahead, RoomLimit limit,
                           uint64_t time_ms) {
  const auto lock = tip_.lock();
  room_wanted_ = 0;
  DryRun dry_run;
  const auto all_fit = [&](uint64_t computed_bytes) {
    const auto [bytes, pages] = worst_case(commits, computed_bytes);
    dry_run.most_bytes = 2 * bytes + pages * file_.geometry().page_size;
    const uint64_t needed = limit.taken + dry_run.most_bytes + StoreRoom::as_entry(Use::kAdds, 0);
    // The caller's own files have grown since it was last measured.
    if (!room_.now().admits(Use::kAdds, needed + kStaleRoomBytes, tip_.unsaved_pages())) room_.measure();
    return within(room_.now(), limit.elsewhere).admits(Use::kAdds, needed, tip_.unsaved_pages());
  };
  const ReadSet reads(commits);
  const auto run = [&](bool surely) {
    const auto needs_all = [this](const Commit& commit) { return needs_every_edit(commit, most_pages_); };
    const bool all = !surely || std::ranges::any_of(commits, needs_all);
    Rehearsal rehearsal{dry_run, ahead, all ? nullptr : &reads,
                        surely ? std::nullopt : std::optional(limit.elsewhere)};
    std::vector<bool> refused(commits.size());
    dry_run.results.resize(commits.size());
    dry_run.record.clear();
    while (
        !try_commit(commits.first(dry_run.results.size()), time_ms, dry_run.results, refused, {}, &rehearsal))
      rehearsal.only = nullptr;
    std::string().swap(record_);
  };

  if (all_fit(0)) {
    run(true);
    if (computed_bytes_ == 0 || all_fit(computed_bytes_)) return dry_run;
  }
  if (!ahead.empty()) return {};
  run(false);
  if (computed_bytes_ != 0) all_fit(computed_bytes_);
  return dry_run;
}

const Commit* Committer::edits_of(const Commit& commit, const TreeEditor& editor, const Label& label,
                                  uint64_t time_ms, Commit& computed, CommitResult& result) try {
  if (!commit.has_conditions()) return &commit;
  const TreeReader tree = editor.reader();
  Decision decision(tree, label, time_ms, erases_);
  result.error = decision.decide(commit);
  if (result.error) return nullptr;
  if (!commit.is_computed()) return &commit;
  result.version = label.version;
  computed = decision.edits();
  computed_bytes_ += computed.encoded().size() + decision.extended_bytes();
  return decision.takes_version() ? &computed : nullptr;
} catch (const Error& error) {
  result = {.error = error};
  return nullptr;
}

// A commit that fails half way has altered pages that it shares with the others. It is marked as refused, and
// the caller starts again without it. Work that spare threads could not finish is started again without them.
// At the first that the disk has no room for, or once much has been computed, `results` is cut short.
bool Committer::try_commit(std::span<const Commit> commits, uint64_t time_ms,
                           std::vector<CommitResult>& results, std::vector<bool>& refused,
                           SpareThreads threads, const Rehearsal* rehearsal) {
  const ReadSet* only = rehearsal != nullptr ? rehearsal->only : nullptr;
  TreeChange change(file_, tip_.next_generation());
  TreeEditor editor(file_, change, tip_.snapshot()->root());
  Label label = tip_.snapshot()->label();
  CommitIds::Pending new_ids;
  if (rehearsal != nullptr && !run_records(rehearsal->ahead, editor, label, new_ids, only, erases_))
    return false;
  std::vector<KeyEdit>& shared_edits = shared_edits_;
  std::string& record = record_;
  shared_edits.clear();
  record.clear();
  size_t bytes = 0;
  for (const Commit& commit : commits) bytes += commit.encoded().size() + sizeof(CommitId) + 8;
  record.reserve(bytes + 32);
  put_fixed(record, Record::kCommits);
  put_fixed(record, label.version + 1);
  put_fixed(record, time_ms);
  const size_t empty_size = record.size();
  Commit computed;
  computed_bytes_ = 0;
  size_t copied_bytes = 0;

  for (size_t i = 0; i < results.size(); ++i) {
    if (refused[i]) continue;
    const Commit& commit = commits[i];
    CommitResult& result = results[i] = {};
    if (auto answer = commit.id() ? ids_.answer(commit, label.version, new_ids) : std::nullopt) {
      result = std::move(*answer);
      // Once a conflict at the tip is forgotten, clients need a later version to name, so an empty commit
      // follows.
      if (label.version < ids_.complete_since()) note_commit({}, {}, label.version++, record, new_ids);
      continue;
    }
    const Commit* edits = edits_of(commit, editor, label, time_ms, computed, result);
    if (edits == nullptr) {
      if (!result.error || result.error->code() != Code::kConflict) continue;
      // Its id takes room for long, as a put does.
      if (commit.id() && !fits(Use::kAdds, commit, record.size(), change, rehearsal)) {
        results.resize(i);
        return false;
      }
      note_conflict(commit, label.version, record, new_ids);
      continue;
    }
    const uint64_t dropped = change.dropped_count();
    const size_t made = change.made().size();
    result.version = label.version + 1;
    try {
      if (threads.count == 0) apply_within(most_pages_, change, editor, *edits, result, erases_, only);
    } catch (const Error& error) {
      result = {.error = error};
      refused[i] = true;
      return false;
    }
    const auto use = [&] {
      return room_.now().use_of(edits->count(Kind::kPut) != 0, edits->count(Kind::kEraseRange) != 0,
                                change.dropped_count() - dropped);
    };
    if (threads.count == 0 && !fits(use(), *edits, record.size(), change, rehearsal)) {
      results.resize(i);
      return false;
    }
    note_commit(commit, *edits, label.version, record, new_ids);
    if (edits == &computed) copied_bytes += (change.made().size() - made) * file_.geometry().page_size;
    if (copied_bytes >= kMostComputedBytes) results.resize(i + 1);
    label.commit_time_ms = time_ms;
    ++label.version;
    // After the copy, which has brought the commit into this core's cache far faster than parsing would.
    if (threads.count > 0) list_edits(commit, label.version, result.erased, shared_edits);
  }
  if (rehearsal != nullptr) {
    require_forward(tip_.snapshot()->label(), label);
    if (record.size() != empty_size) rehearsal->dry_run.record = std::move(record);
    rehearsal->dry_run.version = label.version;
    return true;
  }
  if (record.size() == empty_size) return true;
  const bool shared = !shared_edits.empty();
  if (shared && !edit_shared(change, editor, shared_edits, threads)) return false;
  require_forward(tip_.snapshot()->label(), label);
  // In case the disk has less than it says.
  room_wanted_ = record.size() + change.made().size() * file_.geometry().page_size;
  log_.append(record);
  room_wanted_ = 0;
  ids_.remember(new_ids);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance_only(change, editor.root(), label);
  if (!shared) tip_.collect();
  return true;
}

bool Committer::holds_commits(Bytes record) {
  return record.starts_with(bytes_of(Record::kCommits)) || record.starts_with(bytes_of(Record::kOldCommits));
}

std::optional<Committer::Span> Committer::span_of(Bytes record) {
  if (holds_commits(record)) {
    LoggedCommits commits(record);
    Span span{commits.first - 1, commits.first - 1};
    commits.for_each([&](Bytes id, Bytes) { span.after += id.size() == sizeof(LoggedConflict) ? 0 : 1; },
                     [](const Operation&) {});
    return span;
  }
  ByteReader reader(record);
  if (const auto kind = reader.fixed<Record>(); kind != Record::kLabel && kind != Record::kSkip)
    return std::nullopt;
  const Label label = read_label(reader);
  return Span{label.version, label.version, label};
}

void Committer::read_operations(Bytes record, const std::function<void(const Operation&)>& visit) {
  LoggedCommits(record).for_each([](Bytes, Bytes) {}, visit);
}

std::string Committer::record_of_no_commits(Version first, uint64_t time_ms) {
  std::string record(bytes_of(Record::kCommits));
  put_fixed(record, first);
  put_fixed(record, time_ms);
  return record;
}

bool Committer::pass_over(Bytes record) {
  const Version tip = tip_.snapshot()->version();
  const auto span = span_of(record);
  if (!span || span->before >= tip || span->after > tip) return false;
  replay_singly_ = false;
  // As a change, so that the next checkpoint starts the log after it.
  advance_label(Label(tip_.snapshot()->label()), Leap::kSkip);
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
size_t Committer::replay_together(std::span<const Bytes> records, const SpareThreads& threads) {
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
bool Committer::replay_in_parallel(std::span<const Bytes> records, const SpareThreads& threads) {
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
    require_next(commits, label);
    commits.for_each(begin_commit, list);
    if (label.version >= commits.first) label.commit_time_ms = commits.time_ms;
  }
  TreeChange change(file_, tip_.next_generation());
  TreeEditor editor(file_, change, tip_.snapshot()->root());
  if (!shared || edits.empty() || !edit_shared(change, editor, edits, threads)) return false;
  ids_.remember(new_ids);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance_only(change, editor.root(), label);
  return true;
}

bool Committer::edit_shared(TreeChange& change, TreeEditor& editor, std::span<const KeyEdit> edits,
                            const SpareThreads& threads) {
  if (!edit_in_parallel(file_, change, editor, edits, threads, [this] { tip_.collect(); })) return false;
  for (const KeyEdit& edit : edits) {
    if (edit.erased != nullptr && *edit.erased == '1') erases_.note({Kind::kErase, edit.key}, edit.version);
  }
  return true;
}

// Or a member, and a start after a power loss, would wait for each leaf in turn.
void Committer::read_ahead(std::span<const Bytes> records, const SpareThreads& threads) const {
  std::vector<Operation> operations;
  const auto note = [&](const Operation& operation) {
    if (operations.size() < kMostKeysAhead) operations.push_back(operation);
  };
  for (const Bytes record : records) read_operations(record, note);
  read_ahead_of_edits(file_, tip_.snapshot()->root(), operations, threads);
}

void Committer::apply_record(Bytes record) {
  const auto lock = tip_.lock();
  if (!holds_commits(record)) fail(Code::kCorrupt, "a record holds no commits");
  if (LoggedCommits(record).first <= tip_.snapshot()->version()) return;
  read_ahead({&record, 1}, {});
  replay_commits({&record, 1}, record);
}

void Committer::forget_ids() {
  const auto lock = tip_.lock();
  ids_.clear(0);
}

void Committer::save_ids_again() {
  const auto lock = tip_.lock();
  ids_.save_again();
  // As a change, so that the next checkpoint has work.
  advance_label(Label(tip_.snapshot()->label()), Leap::kSkip);
}

void Committer::lose_ids_before(Version version) {
  const auto lock = tip_.lock();
  ids_.skip_to(version);
}

void Committer::assume_history(std::shared_ptr<const std::string> history, Version version) {
  const auto lock = tip_.lock();
  Label label = tip_.snapshot()->label();
  label.history = std::move(history);
  label.version = version;
  advance_label(label, Leap::kSkip);
  tip_.publish(tip_.state());
}

void Committer::adopt_ids(Bytes record, Version complete_since) {
  const auto lock = tip_.lock();
  ids_.remember(CommitIds::read(record, tip_.snapshot()->version()));
  ids_.skip_to(complete_since);
  // As a change, so that the next checkpoint has work.
  advance_label(Label(tip_.snapshot()->label()), Leap::kSkip);
}

void Committer::replay_commits(std::span<const Bytes> records, Bytes unlogged) {
  TreeChange change(file_, tip_.next_generation());
  TreeEditor editor(file_, change, tip_.snapshot()->root());
  Label label = tip_.snapshot()->label();
  CommitIds::Pending new_ids;
  run_records(records, editor, label, new_ids, nullptr, erases_);
  if (!unlogged.empty()) log_.append(unlogged);
  ids_.remember(new_ids);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance(change, editor.root(), label);
}

void Committer::replay_graft(ByteReader& reader) {
  const Damage damage{.range = {std::string(reader.sized()), std::string(reader.sized())},
                      .hash = reader.fixed<Digest>()};
  try {
    advance_by_draft([&](Draft& draft) {
      return Target{graft_subtree(draft, damage, read_subtree(reader, draft)), draft.base().label()};
    });
  } catch (const Error& error) {
    // A tip that was mended may be past that page. A graft changes no content, so replay can do without it.
    if (error.code() != Code::kCorrupt) throw;
  }
}

void Committer::advance_by_draft(const Build& build, const std::string& record) {
  TreeChange change(file_, tip_.next_generation());
  MemoryDraft draft(*tip_.snapshot(), change);
  advance_to(build(draft), draft, change, record);
}

void Committer::advance_to(const Target& target, MemoryDraft& draft, TreeChange& change,
                           const std::string& record) {
  require_forward(tip_.snapshot()->label(), target.label);
  draft.finish(target.root);
  if (!record.empty()) log_.append(record);
  tip_.advance(change, target.root, target.label);
}

void Committer::apply_step(const std::string& payload, const Build& build) {
  const auto lock = tip_.lock();
  std::string record(bytes_of(Record::kStep));
  const auto build_and_record = [&](Draft& draft) {
    Target target = build(draft);
    record += payload;
    return target;
  };
  advance_by_draft(build_and_record, record);
  ids_.clear(tip_.snapshot()->version());
}

void Committer::apply_step(Bytes payload, OpenStep& step, const Target& target) {
  const auto lock = tip_.lock();
  tip_.reserve_for_draft(0);
  advance_to(target, step.draft, step.change, std::string(bytes_of(Record::kStep)).append(payload));
  ids_.clear(tip_.snapshot()->version());
}

SnapshotPtr Committer::graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged) {
  const auto lock = tip_.lock();
  std::string record(bytes_of(Record::kGraft));
  put_sized(record, damage.range.low);
  put_sized(record, damage.range.high);
  put_fixed(record, damage.hash);
  const auto build_and_record = [&](Draft& draft) {
    const Ref replacement = build(draft);
    const Ref root = graft_subtree(draft, damage, replacement);
    logged ? write_subtree(record, draft.pages(), replacement) : record.clear();
    return Target{root, draft.base().label()};
  };
  advance_by_draft(build_and_record, record);
  return tip_.snapshot();
}

void Committer::advance_label(const Label& label, Leap leap) {
  if (leap == Leap::kJump && label.version != tip_.snapshot()->version()) ids_.skip_to(label.version);
  TreeChange change(file_, tip_.next_generation());
  tip_.advance(change, Ref(tip_.snapshot()->root()), label);
}

void Committer::relabel(const Label& label, Leap leap) {
  const auto lock = tip_.lock();
  require_forward(tip_.snapshot()->label(), label);
  std::string record(bytes_of(leap == Leap::kJump ? Record::kLabel : Record::kSkip));
  write_label(record, label);
  log_.append(record);
  advance_label(label, leap);
}

size_t Committer::replay(std::span<const Bytes> records, const StoreOptions& options) {
  const auto lock = tip_.lock();
  SpareThreads threads = options.spare_threads;
  // Nothing else needs the cores yet, nor the two threads that write behind a checkpoint.
  if (threads.count > 1) threads.count += std::min<size_t>(threads.count - 1, 2);
  threads.prompt = true;
  const size_t taken = pass_over(records.front()) ? 1 : replay_together(records, threads);
  if (taken == 0) replay_one(records.front(), options);
  // Nobody reads yet, and an older snapshot would keep every page that the replay replaces.
  tip_.publish(tip_.state());
  return std::max<size_t>(taken, 1);
}

void Committer::replay_one(Bytes record, const StoreOptions& options) {
  ByteReader reader(record);
  switch (const auto kind = reader.fixed<Record>()) {
    case Record::kOldCommits:
    case Record::kCommits:
      replay_commits({&record, 1});
      break;
    case Record::kStep:
      if (!options.replay_step)
        fail(Code::kInvalid, "the log holds a follower's steps; open it as a follower");
      advance_by_draft([&](Draft& draft) { return options.replay_step(draft, reader.rest()); });
      ids_.clear(tip_.snapshot()->version());
      break;
    case Record::kLabel:
    case Record::kSkip: {
      const Label label = read_label(reader);
      require_forward(tip_.snapshot()->label(), label);
      advance_label(label, kind == Record::kLabel ? Leap::kJump : Leap::kSkip);
      break;
    }
    case Record::kGraft:
      replay_graft(reader);
      break;
    default:
      fail(Code::kCorrupt, "the log holds a record of an unknown kind");
  }
}

}  // namespace tidemark
