// What is done to a stopped node's directory. Each call throws Error, with the cause and what to do.
#pragma once

#include <functional>
#include <optional>

#include "history/root_key.h"
#include "replica/node_files.h"
#include "replica/offline/backup_source.h"
#include "replica/offline/jump_plan.h"
#include "replica/options.h"

namespace tidemark {

// Makes an empty database at version 1, its key, its first token and its witness.
DatabaseId init_database(Environment environment, const ReplicaOptions& options, Geometry geometry = {},
                         const std::function<void(const RootKey&)>& keep_root = {});

using RestoreProgress = std::function<void(uint64_t bytes_done, uint64_t bytes_total)>;

struct DirectoryReport : VerifyReport {
  Version version = 0;
  Digest root_hash{};
  std::string damaged_header;          // the name of that copy; the next start rewrites it from the other
  std::string key_problem;             // what is wrong with its copy of the primary's key, if it has one
  std::optional<DatabaseId> database;  // of a node that has a version
};

// Checks the store, and that its root is the one that was signed.
DirectoryReport verify_store(Store& store, Disk& disk, const ReplicaOptions& options,
                             const RestoreProgress& progress);
DirectoryReport verify_directory(Environment environment, const ReplicaOptions& options,
                                 const RestoreProgress& progress = {});

struct Restored {
  bool primary = false;
  Version from = 0;     // the version whose content it now has
  Version version = 0;  // the one jumped to, or else `from`
  uint64_t restore_id = 0;
  std::optional<Position> jump{};  // signed
};

// What the fleet has added to a plan.
struct Approval {
  Version highest = 0;  // that any node has shown
  Revocations revoked;
  bool hold_tokens = false;  // see replica/token_hold.h
  KnownJumps jumps{};
};

struct RestoreChecks {
  // Called on a primary before anything changes, and throws to refuse.
  std::function<Approval(const JumpPlan&)> approve = [](const JumpPlan&) { return Approval(); };
  // If so, a primary jumps. Otherwise it skips ahead, and a node that has later commits will fence it.
  // A follower may then lose abandoned commits that it cannot save.
  bool abandon = true;
  bool accept_damaged_pages = false;
  bool accept_member = false;  // the caller takes it out of its group afterwards
};

// From a backup file, or else accepts what is in the directory. Either is verified first, and a refusal
// leaves the data as it was.
Restored restore_directory(Environment environment, const ReplicaOptions& options,
                           const std::optional<BackupSource>& backup, const RestoreProgress& progress = {},
                           const RestoreChecks& checks = {});

// What restoring a primary's own data would keep now. Changes nothing. If it is to `verify`, damage throws.
JumpPlan plan_restore(Environment environment, const ReplicaOptions& options, bool abandon,
                      bool verify = false, const RestoreProgress& progress = {});

// Signs the last version, which a crash leaves unsigned, so that later ones can be fetched by delta. Only for
// a version that another node's history has.
void sign_directory(Environment environment, const ReplicaOptions& options, const PrimaryKey& key);

// What promote_directory() would keep now. Changes nothing. Throws kInvalid for a primary's directory that
// still has its key and has taken a commit.
JumpPlan plan_promotion(Environment environment, const ReplicaOptions& options, const PublicKey& key);

// For a promotion when every key is lost. Its list carries the directory's revocations and slices, and no
// token. Changes nothing.
PrimaryKey key_under_new_root(Environment environment, const ReplicaOptions& options, const RootKey& root);

// Makes a follower's directory the primary's, with a copy of the key. Its restore id stays.
Restored promote_directory(Environment environment, const ReplicaOptions& options, const PrimaryKey& key,
                           const Approval& approval = {});

}  // namespace tidemark
