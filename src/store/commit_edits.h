// The edits that a commit makes, whether it is new or comes from a record.
#pragma once

#include "store/commit_ids.h"
#include "store/read_set.h"
#include "store/recent_erases.h"
#include "store/tip.h"
#include "store/tree/parallel_edit.h"

namespace tidemark {

// Returns whether it may have erased a key.
inline bool apply_operation(TreeEditor& editor, const Operation& operation) {
  using Kind = Operation::Kind;
  const auto& [kind, key, value] = operation;
  if (kind == Kind::kKeepApart) editor.keep_apart();
  if (kind == Kind::kWrittenAt) editor.backdate_next_put(operation.version());
  if (kind == Kind::kPut) editor.put(key, value);
  if (kind == Kind::kAppend) editor.append(key, value);
  if (kind == Kind::kErase) return editor.erase(key);
  if (kind == Kind::kEraseRange) editor.erase_range(operation.range());
  if (kind == Kind::kClearPage) editor.clear_page(operation.range(), operation.version());
  // Whoever clears a page by its name for parts puts back every key that it held.
  return kind == Kind::kEraseRange || (kind == Kind::kClearPage && operation.version() < kVersionLimit);
}

// `only` is null unless the other edits are to be left out. Returns false if it met an edit that needs them
// all.
bool run_records(std::span<const Bytes> records, TreeEditor& editor, Label& label, CommitIds::Pending& ids,
                 const ReadSet* only, RecentErases& erases);

// As edit_in_parallel(). It also collects, which the move of the tip may then leave out.
bool edit_shared(PageFile& file, Tip& tip, RecentErases& erases, TreeChange& change, TreeEditor& editor,
                 std::span<const KeyEdit> edits, const SpareThreads& threads);

}  // namespace tidemark
