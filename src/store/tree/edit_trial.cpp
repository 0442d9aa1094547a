#include "store/tree/edit_trial.h"

#include "store/commit_edits.h"

namespace tidemark {
namespace {

// Of copies. After so much it starts afresh.
constexpr size_t kMostTrialBytes = size_t{16} << 20;

}  // namespace

void try_edits(const Snapshot& snapshot, std::span<const Commit> commits, PinnedPages::Pin& pin) try {
  using Kind = Operation::Kind;
  PageFile& file = snapshot.file();
  const size_t page_size = file.geometry().page_size;
  LoadedPages needed;
  std::optional<TreeChange> change;
  std::optional<TreeEditor> editor;
  Version version = snapshot.version();
  for (const Commit& commit : commits) {
    ++version;
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      Operation operation = read_operation(reader);
      if (operation.kind == Kind::kPut) {
        operation.value = operation.value.substr(0, page_size);  // all large values take the same cell
      } else if (operation.kind != Kind::kErase && operation.kind != Kind::kEraseRange) {
        continue;
      }
      if (!change || change->made().size() * page_size >= kMostTrialBytes) {
        editor.reset();
        editor.emplace(file, change.emplace(file, std::numeric_limits<Generation>::max()), snapshot.root());
        editor->only_try(needed);
      }
      editor->set_version(version);
      apply_operation(*editor, operation);
      pin.add(needed);
      needed.clear();
    }
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
}

}  // namespace tidemark
