// What a primary and a follower have in common: a store, its upkeep, and the versions that may be shown.
// Every call is thread-safe and returns promptly. Callbacks run once, on any thread, perhaps before the call
// returns, and must not block. Release every snapshot before the replica.
#pragma once

#include <expected>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "history/position.h"
#include "io/executor.h"
#include "replica/options.h"

namespace tidemark {

template <class T>
using Done = std::move_only_function<void(std::expected<T, Error>)>;

// A version that can be shipped.
struct Sealed {
  SnapshotPtr snapshot;
  Position position;
};

using SealedPtr = std::shared_ptr<const Sealed>;

struct ReplicaHealth {
  enum class Condition : uint8_t { kSound, kLoading, kFenced, kNoSpace, kFailed };

  Condition condition = Condition::kSound;
  std::string reason;  // what happened and what to do; empty if all is well
  bool ready = false;  // whether view() answers
  Label label;         // of the version held, shown or not; version 0 if there is none
  StoreStats store;
  uint64_t damaged_ranges = 0;
  uint64_t free_disk_bytes = 0;
  uint64_t needed_disk_bytes = 0;   // with kNoSpace, an estimate
  bool takes_data = true;           // false while a follower waits to repeat a write
  bool awaiting_followers = false;  // acknowledgements have waited unusually long for them
  // Since the start.
  uint64_t deltas_applied = 0;
  uint64_t snapshots_applied = 0;
  uint64_t transfers_refused = 0;  // by this node as a receiver
  uint64_t repairs_applied = 0;
};

class Replica {
 public:
  // Without stop(), as safe as a crash.
  virtual ~Replica() = default;
  // Ends all tasks, so that no callback runs later, and checkpoints. Call it from none of the callbacks.
  virtual void stop() = 0;
  // The same, but writes nothing more.
  virtual void halt() = 0;

  // As in Node.
  virtual SnapshotPtr view() = 0;
  virtual SnapshotPtr pin(Duration ttl) = 0;
  virtual SnapshotPtr pinned(Version version) = 0;
  // Keeps a pinned version for at least `ttl` more. Throws kExpired.
  virtual SnapshotPtr renew_pin(Version version, Duration ttl) = 0;
  virtual void wait_version(Version version, Duration timeout, Done<Label> done) = 0;

  [[nodiscard]] virtual const PublicKey& database_key() const = 0;
  virtual ReplicaHealth health() = 0;

  // Null on an empty follower and on a fenced primary. A follower that is still loading has one.
  virtual SealedPtr newest() = 0;
  // Ends with a version at or past every commit acknowledged so far, or as view() would fail.
  virtual void seal_current(Done<SealedPtr> done) = 0;
  // Called with each later newest(), in order, one call at a time. There is one listener.
  virtual void on_sealed(std::function<void(SealedPtr)> listener) = 0;

  // Counts a snapshot that is kept for long in the budget for old pages, until the result is dropped. If the
  // budget is overrun or the disk short, the oldest holder's `let_go` is called. Throws kNoSpace if it is
  // spent already, unless the hold is for a `transfer` or the only one beside the pins.
  virtual std::shared_ptr<void> hold(Version version, Task let_go, bool transfer) = 0;

  // For LocalDamage::key().
  virtual void suspect(std::string key) = 0;
  // As last looked at. A follower's is also in its Want.
  virtual std::vector<Damage> damage() = 0;
  // Mends one damaged page from the raw chunks of another node's Encoder::for_damage, or ends with an Error.
  virtual void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) = 0;
};

}  // namespace tidemark
