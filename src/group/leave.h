// The ways out of a group: for its last member, and for one whose group has lost its majority for good.
#pragma once

#include "replica/offline/offline.h"

namespace tidemark::group {

// Makes the stopped member that has gone on alone, has an earlier release's only seat, or has yet to found
// its group, a single primary. Its history goes on without a jump. Throws kReadOnly for any other member. It
// can be repeated if interrupted.
void dissolve_group(Environment environment, const ReplicaOptions& options);

// As restore_directory(), for a stopped member. Without a backup its store first takes every entry of its
// log, since any of them may have been acknowledged. The directory stops being a member's last of all, so
// after a refusal it is the member that it was. After an interruption it is that too, or the restore can be
// repeated.
Restored restore_member(Environment environment, const ReplicaOptions& options,
                        const std::optional<BackupSource>& backup = {}, const RestoreProgress& progress = {},
                        const RestoreChecks& checks = {});

// As a stopped member last knew them, with its own: empty if it has lost its files. Nothing for no member.
std::optional<std::vector<std::string>> addresses_of_seats(Environment environment,
                                                           const ReplicaOptions& options);

// What a stopped member has, to compare with its followers.
// Nothing if it has no version, or an earlier restore has gone too far to be taken back.
std::optional<JumpPlan> inspect_survivor(Environment environment, const ReplicaOptions& options);

// Before a member opens its store: drops from it the entries that an unfinished restore has applied, since
// the group may never commit them. Throws kInvalid if it is too late for that.
void take_back_leaving(Disk& disk, const Path& directory);
[[noreturn]] void refuse_unfinished_restore(const Path& directory);

}  // namespace tidemark::group
