#include "group/compact.h"

#include "group/leave.h"
#include "group/member_files.h"
#include "replica/stored_history.h"

namespace tidemark::group {
namespace {

// A store holds only what was committed, so the entry that made one of its versions was, and all before it.
Base last_applied(Base base, const std::vector<EntryPtr>& entries, const Label& held) {
  const auto history = StoredHistory::of(held);
  Base reached = base;
  for (const EntryPtr& entry : entries) {
    const bool made_versions = entry->version > reached.version;
    reached = {reached.index + 1, entry->term, entry->version, entry->config.value_or(reached.config),
               entry->chain};
    if (made_versions && history && entry->version <= held.version &&
        history->lineage->contains({entry->epoch, entry->version}))
      base = reached;
  }
  return base;
}

}  // namespace

Compacted compact_member(Environment environment, const ReplicaOptions& options,
                         const Store::CompactionProgress& progress) {
  take_back_leaving(environment.disk, options.directory);
  return compact_directory(environment, options, progress, [&](const Path& witness, const Label& held) {
    MemberFiles files(environment, options.directory, witness, options.store.log_segment_bytes);
    if (!files.doubt().empty()) {
      fail(Code::kInvalid, "nothing was compacted, since this member must first join its group again: {}",
           files.doubt());
    }
    files.begin(false);
    MemberState state = files.state();
    state.base = last_applied(state.base, files.take_entries(), held);
    files.write({.state = std::move(state)});
    files.erase_old_entries();
  });
}

}  // namespace tidemark::group
