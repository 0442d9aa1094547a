// Keeps a follower's restart short without more checkpoints. Replaying its log would rebuild the same hot
// pages once for every step, so now and then it saves one body from its last checkpoint to its newest
// version. Recovery applies that in place of the steps that it covers. The log alone is always enough: a
// shortcut that is missing, stale or damaged costs only time.
#pragma once

#include <deque>
#include <mutex>

#include "replica/replica.h"

namespace tidemark {

constexpr std::string_view kShortcutFile = "shortcut";

class ShortcutWriter {
 public:
  ShortcutWriter(Disk& disk, const ReplicaOptions& options) : disk_(disk), options_(options) {}

  // Thread-safe.
  void note_step(Version version, uint64_t pages);
  // Writes a shortcut if replay has grown long, and removes one that is no longer of use. One call at a time.
  void review(const StoreStats& stats, const PublicKey& key, const Sealed& newest);

 private:
  // The pages that replaying the steps after this version would rebuild.
  uint64_t pages_after(Version version);
  void write(Version floor, const PublicKey& key, const Sealed& newest);

  Disk& disk_;
  const ReplicaOptions& options_;
  Version written_ = 0;
  std::mutex mutex_;
  std::deque<std::pair<Version, uint64_t>> steps_;
};

class ShortcutReplay {
 public:
  ShortcutReplay(Disk& disk, const Path& directory, SpareThreads threads)
      : disk_(disk), path_(directory / kShortcutFile), threads_(threads) {}

  // For StoreOptions::replay_step. If anything throws, open the store again without the shortcut.
  Target replay(Draft& draft, Bytes step);
  // Throws kCorrupt if the log ended before the shortcut's version.
  void require_covered() const;

 private:
  std::optional<Target> take(Draft& draft);

  Disk& disk_;
  Path path_;
  SpareThreads threads_;
  bool tried_ = false;
  std::optional<SignedHeader> skipping_to_;
};

}  // namespace tidemark
