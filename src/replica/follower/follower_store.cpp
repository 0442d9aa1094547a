#include "replica/follower/follower_store.h"

#include <spdlog/spdlog.h>

#include "replica/logged_step.h"
#include "replica/stored_history.h"
#include "replica/unreplayed_log.h"

namespace tidemark {
namespace {

std::optional<StoredHistory> history_for(const PublicKey& key, const Label& label, const Path& directory) {
  auto history = StoredHistory::of(label);
  if (history && history->key != key) {
    fail(Code::kInvalid,
         "{} holds database {}, but the token is for database {}; use the right token or another directory",
         directory.string(), to_hex(bytes_of(database_id_of(history->key))),
         to_hex(bytes_of(database_id_of(key))));
  }
  return history;
}

std::unique_ptr<Store> open_checked(Environment environment, const Path& directory,
                                    const StoreOptions& options, const PublicKey& key) {
  // Before opening, which may cut the log.
  history_for(key, peek_store(environment.disk, directory).label, directory);
  auto store = std::make_unique<Store>(environment, directory, options);
  const SnapshotPtr current = store->current();
  const auto history = history_for(key, current->label(), directory);
  if (history && history->header) require_signed_root(current->root(), *history->header);
  return store;
}

}  // namespace

std::unique_ptr<Store> open_follower_store(Environment environment, const Path& directory,
                                           const StoreOptions& options, const PublicKey& key,
                                           Witness& witness) {
  environment.disk.make_directory(directory);
  try {
    if (!store_exists(environment.disk, directory)) create_store(environment, directory, {}, {});
  } catch (const Error& error) {
    const StartDecision decision = witness.standing().as_follower({.damage = StoreDamage::kWhole});
    if (error.code() != Code::kCorrupt || decision.action == Start::kExit) throw;
    spdlog::error("{} has lost its headers; {}", directory.string(), decision.reason);
    return make_empty_store(environment, directory, options, {});
  }
  environment.disk.remove(directory / "shortcut");  // which 0.1.0 kept beside the log, to replay it faster
  StoreOptions attempt = options;
  for (const StoreDamage damage : {StoreDamage::kLog, StoreDamage::kWhole}) {
    try {
      auto store = open_checked(environment, directory, attempt, key);
      guard_unreplayed_log(environment.disk, directory, *store, witness.standing().record().shown,
                           LoggedBy::kItself);
      return store;
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt) throw;
      const StartDecision decision = witness.standing().as_follower({.damage = damage});
      const std::string what =
          fmt::format("{} is damaged: {}; {}", directory.string(), error.what(), decision.reason);
      if (decision.action == Start::kExit) throw Error(Code::kCorrupt, what);
      spdlog::error("{}; check the disk", what);
      attempt.abandon_damaged_log = decision.action == Start::kCutLog;
      // A follower's witness names all that it must get back. A former primary may never get that.
      if (witness.standing().record().primary) witness.apply(event::GivingUpData());
    }
  }
  return make_empty_store(environment, directory, options, {});
}

std::unique_ptr<Store> make_empty_store(Environment environment, const Path& directory,
                                        const StoreOptions& options, Geometry geometry) {
  recreate_store(environment, directory, geometry);
  return std::make_unique<Store>(environment, directory, options);
}

}  // namespace tidemark
