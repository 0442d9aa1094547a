// What a node's directory holds beside its store.
#pragma once

#include "history/credentials.h"
#include "replica/options.h"
#include "store/directory.h"

namespace tidemark {

constexpr std::string_view kKeyFile = "primary.key";
constexpr std::string_view kFirstTokenFile = "join.token";
constexpr std::string_view kRevocationsFile = "revocations";
constexpr std::string_view kSlicesDirectory = "slices";
constexpr std::string_view kMemberFile = "member";
constexpr std::string_view kIncomingFile = "incoming.delta";
constexpr std::string_view kInboxFile = "inbox";
constexpr std::string_view kSpoolDirectory = "spool";

// That name in the node's directory, and its copy in the state directory.
std::array<Path, 2> both_copies(Disk& disk, const ReplicaOptions& options, const PublicKey& key,
                                std::string_view name);
// Throws kInvalid unless the directory holds a store.
void require_database(Disk& disk, const Path& directory);
// Throws kInvalid if the directory is a group member's, whose store nothing else may change.
void require_no_member(Disk& disk, const Path& directory);
// Those that an earlier run left.
void remove_spools(Disk& disk, const Path& directory);
// Throws kInvalid if the file is missing or holds no key.
PrimaryKey read_primary_key(Disk& disk, const Path& file);
// No other node has them, so there is nothing to do but go on.
void report_lost_ids(const Error& damage);

}  // namespace tidemark
