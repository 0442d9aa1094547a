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
  // A member shows a version once it has synced the entry, so a power loss can leave its store behind that,
  // or its store's log torn.
  const auto reach = [&](const Path& witness, const Label& held) {
    MemberFiles files(environment, options.directory, witness, options.store.log_segment_bytes);
    const bool follows_on = files.doubt().empty() && files.state().base.version <= held.version;
    const std::vector<EntryPtr> entries = files.take_entries();
    return follows_on ? (entries.empty() ? held.version : entries.back()->version) : 0;
  };
  const auto drop_applied = [&](const Path& witness, const Label& held) {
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
  };
  return compact_directory(environment, options, progress, {reach, drop_applied});
}

}  // namespace tidemark::group
