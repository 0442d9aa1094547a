#include "store/committer.h"

#include "store/commit_edits.h"
#include "store/decision.h"
#include "store/logged_commits.h"
#include "store/spliced_record.h"
#include "store/tip_mover.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;
using Use = StoreRoom::Use;

// With less to spare than this, a rehearsal does not rely on an earlier measure of the room.
constexpr uint64_t kStaleRoomBytes = uint64_t{256} << 20;
// A batch ends after this much, since a few bytes that are appended to a value may copy all of it.
constexpr size_t kMostComputedBytes = 16 << 20;
constexpr size_t kKeptBufferBytes = 2 << 20;

// Here and below, `only` is null unless the other edits are to be left out.
void apply_within(size_t most_pages, const TreeChange& change, TreeEditor& editor, const Commit& commit,
                  CommitResult& result, RecentErases& erases, const ReadSet* only) {
  editor.set_version(result.version);
  const size_t made_before = change.made().size();
  for (ByteReader reader(commit.encoded()); !reader.done();) {
    const Operation operation = read_operation(reader);
    // Only erasing a range shows which pages that reads.
    if (only != nullptr && operation.kind != Kind::kEraseRange && !only->is_changed_by(operation)) continue;
    const bool erased = apply_operation(editor, operation);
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

// A put that is left out of a rehearsal must still be refused if its page is damaged, since a group can take
// back no commit that it has logged.
bool can_read_leaves_of_puts(const TreeReader& tree, std::span<const Commit> commits) try {
  for (const Commit& commit : commits) {
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      if (const Operation operation = read_operation(reader); operation.kind == Kind::kPut)
        static_cast<void>(tree.leaf_for(operation.key));
    }
  }
  return true;
} catch (const Error&) {
  return false;
}

// As if this disk had no more than another.
StoreRoom within(StoreRoom room, uint64_t elsewhere) {
  room.bytes = std::min(room.bytes, elsewhere);
  return room;
}

}  // namespace

std::vector<CommitResult> Committer::commit(std::span<const Commit> commits, uint64_t time_ms,
                                            SpareThreads threads, size_t edits_per_thread) {
  std::vector<CommitResult> results(commits.size());
  std::vector<bool> refused(commits.size());
  if (room_.needs_ballast())
    room_.keep_ballast(tip_.unsaved_pages() + std::min<uint64_t>(worst_case(commits).second, most_pages_));
  const auto lock = tip_.lock();
  room_wanted_ = 0;
  beside_damage_.clear();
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

CommitResult Committer::refuse(const Commit& commit, const Error& why, InDoubt doubt) {
  const auto lock = tip_.lock();
  room_wanted_ = 0;
  if (!commit.id()) return {.error = why};
  auto first = ids_.answer(commit, tip_.snapshot()->version(), {});
  if (!first || (first->error && first->error->code() == Code::kUnknown)) {
    if (doubt == InDoubt::kAllButShown) return {.error = may_have_happened(why)};
    return std::move(first).value_or(CommitResult{.error = why});
  }
  // A conflict has no version of its own, and may rest on any commit before it.
  const bool shown =
      first->error ? tip_.changes() == tip_.published().changes : first->version <= tip_.current()->version();
  if (!shown && doubt != InDoubt::kNothing) return {.error = may_have_happened(why)};
  return std::move(*first);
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
    const bool all = !surely || limit.every_edit || std::ranges::any_of(commits, needs_all) ||
                     !can_read_leaves_of_puts({file_, tip_.snapshot()->root(), Access::kKeep}, commits);
    beside_damage_.clear();
    Rehearsal rehearsal{dry_run, ahead, all ? nullptr : &reads,
                        surely ? std::nullopt : std::optional(limit.elsewhere), limit.every_edit};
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
                                  const RecentErases& erases, uint64_t time_ms, Commit& computed,
                                  CommitResult& result) try {
  if (!commit.has_conditions()) return &commit;
  const TreeReader tree = editor.reader();
  const WriteCheck check(tree, label, tip_.erases(), erases, options_.require_on_history);
  Decision decision(tree, label, time_ms, check);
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
  RecentErases erases;
  if (rehearsal != nullptr && !run_records(rehearsal->ahead, editor, label, new_ids, only, erases))
    return false;
  std::vector<KeyEdit>& shared_edits = shared_edits_;
  std::string& record = record_;
  shared_edits.clear();
  record.clear();
  SplicedRecord whole(record);
  // A rehearsal's record outlives its commits.
  const auto is_spliced = [&](const Commit& commit) {
    return rehearsal == nullptr && commit.encoded().size() >= SplicedRecord::kLeastSplicedBytes;
  };
  size_t bytes = 0;
  for (const Commit& commit : commits)
    bytes += (is_spliced(commit) ? 0 : commit.encoded().size()) + sizeof(CommitId) + 8;
  record.reserve(bytes + 32);
  put_fixed(record, LogKind::kCommits);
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
      if (label.version < ids_.complete_since()) {
        note_commit({}, {}, label.version++, record, new_ids);
        label.commit_time_ms = time_ms;
      }
      continue;
    }
    const Commit* edits = edits_of(commit, editor, label, erases, time_ms, computed, result);
    if (edits == nullptr) {
      if (!result.error || result.error->code() != Code::kConflict) continue;
      // Its id takes room for long, as a put does.
      if (commit.id() && !fits(Use::kAdds, commit, whole.size(), change, rehearsal)) {
        results.resize(i);
        return false;
      }
      note_conflict(commit, label.version, record, new_ids);
      continue;
    }
    const bool apart = std::ranges::count(beside_damage_, &commit) != 0;
    if (apart) edits = &(computed = edits->kept_apart());
    const uint64_t dropped = change.dropped_count();
    const size_t made = change.made().size();
    result.version = label.version + 1;
    try {
      if (threads.count == 0) apply_within(most_pages_, change, editor, *edits, result, erases, only);
    } catch (const Error& error) {
      if (!apart && (rehearsal == nullptr || rehearsal->may_keep_apart) && editor.met_bad_sibling()) {
        beside_damage_.push_back(&commit);
        return false;
      }
      result = {.error = error};
      refused[i] = true;
      return false;
    }
    const auto use = [&] {
      return room_.now().use_of(edits->count(Kind::kPut) != 0, edits->count(Kind::kEraseRange) != 0,
                                change.dropped_count() - dropped);
    };
    if (threads.count == 0 && !fits(use(), *edits, whole.size(), change, rehearsal)) {
      results.resize(i);
      return false;
    }
    note_commit(commit, *edits, label.version, record, new_ids);
    if (edits == &commit && is_spliced(commit)) {
      whole.splice(commit.encoded());
    } else {
      record += edits->encoded();
    }
    if (edits == &computed) copied_bytes += (change.made().size() - made) * file_.geometry().page_size;
    if (copied_bytes >= kMostComputedBytes) results.resize(i + 1);
    label.commit_time_ms = time_ms;
    ++label.version;
    // After the copy, which has brought the commit into this core's cache far faster than parsing would.
    if (threads.count > 0) list_edits(commit, label.version, result.erased, shared_edits);
  }
  if (rehearsal != nullptr) {
    require_forward(tip_.snapshot()->label(), label);
    // A group keeps it for long, and its room was reserved for conditions and refused commits too.
    if (record.capacity() > 2 * record.size()) record.shrink_to_fit();
    if (record.size() != empty_size) rehearsal->dry_run.record = std::move(record);
    rehearsal->dry_run.version = label.version;
    return true;
  }
  if (record.size() == empty_size) return true;
  const bool shared = !shared_edits.empty();
  if (shared && !edit_shared(file_, tip_, erases, change, editor, shared_edits, threads)) return false;
  require_forward(tip_.snapshot()->label(), label);
  // In case the disk has less than it says.
  room_wanted_ = whole.size() + change.made().size() * file_.geometry().page_size;
  log_.append_parts(whole.parts());
  room_wanted_ = 0;
  ids_.remember(new_ids);
  tip_.erases().add(erases);
  room_.note_change(change.made().size(), change.dropped_count());
  tip_.advance_only(change, editor.root(), label);
  if (!shared) tip_.collect();
  return true;
}

}  // namespace tidemark
