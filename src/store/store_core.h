// The files and the tree that all parts of a Store work on. For src/store alone.
#pragma once

#include "store/checkpointer.h"
#include "store/committer.h"
#include "store/recovery.h"

namespace tidemark {

// Locks are taken in this order: checkpoint_mutex, publish_mutex, the tip's.
struct StoreCore {
  // Locks the directory, and opens it at its last checkpoint.
  StoreCore(Environment outside, const Path& path, StoreOptions chosen);

  // Makes the tip current.
  SnapshotPtr publish(bool durably = true);
  // Before commits are logged, which an earlier release could misread. Not sooner, so that a command that
  // opens the store and is refused leaves it to that release.
  void update_header_format();
  [[nodiscard]] bool write_found_disk_full() const;

  Environment environment;
  Path directory;
  StoreOptions options;
  Health health;
  std::unique_ptr<File> data;
  Manifest opened;  // moves to the checkpointer
  std::atomic<bool> header_outdated = opened.outdated;
  PageFile file;
  Tip tip;
  Log log;
  Log id_log;
  CommitIds ids;
  Room room;
  Committer committer;
  TipMover mover{file, tip, log, ids, options};
  ListedStart listed{file, tip, environment.clock, options};
  Replayer replayer{file, tip, log, ids, room, mover, listed};
  std::optional<Recovery> recovery;  // until the log takes records
  std::mutex checkpoint_mutex;
  Checkpointer checkpointer;
  std::mutex publish_mutex;
};

}  // namespace tidemark
