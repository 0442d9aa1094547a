#include "store/commit_edits.h"

#include "store/logged_commits.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

}  // namespace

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
    commits.require_after(label);
    // No limit on pages here: the commit may have been acknowledged under a larger cache.
    commits.for_each(begin_commit, [&](const Operation& operation) {
      if (only != nullptr && operation.kind == Kind::kClearPage) {
        complete = false;
      } else if (only == nullptr || only->is_changed_by(operation)) {
        if (apply_operation(editor, operation)) erases.note(operation, label.version);
      }
    });
    if (label.version >= commits.first) label.commit_time_ms = commits.time_ms;
  }
  return complete;
}

bool edit_shared(PageFile& file, Tip& tip, RecentErases& erases, TreeChange& change, TreeEditor& editor,
                 std::span<const KeyEdit> edits, const SpareThreads& threads) {
  if (!edit_in_parallel(file, change, editor, edits, threads, [&tip] { tip.collect(); })) return false;
  for (const KeyEdit& edit : edits) {
    if (edit.erased != nullptr && *edit.erased == '1') erases.note({Kind::kErase, edit.key}, edit.version);
  }
  return true;
}

}  // namespace tidemark
