// The store of a library's directory, with a node's safeguards: guarded files, and a witness.
#pragma once

#include <mutex>

#include "history/witness.h"
#include "io/file_guard.h"
#include "store/store.h"

namespace tidemark {

struct LocalStoreOptions {
  bool create_if_missing = false;
  size_t cache_bytes = 0;
  Path state_directory;                 // empty for no witness
  bool witness_may_lie_beside = false;  // the directory, if the state directory cannot take a new one
  bool accept_loss = false;
  bool presume_loss = false;  // for a caller that may not have the program's witness
};

// Whether the directory holds a store, and the library made it. Changes nothing.
bool is_library_directory(Disk& disk, const Path& directory);
// The last version of such a store that its witness knows of, or 0 if it has none there.
Version shown_by_library(Disk& disk, const Path& state_directory, const Path& directory);

class LocalStore {
 public:
  // Throws kInvalid for a node's directory, and kCorrupt if commits are lost and that is not accepted.
  // Either leaves the log as it is.
  LocalStore(const Path& directory, const LocalStoreOptions& options);
  LocalStore(const LocalStore&) = delete;
  ~LocalStore();

  [[nodiscard]] Store& store() const { return *store_; }
  // The last version before the commits that were given up at opening, or 0 if none were.
  [[nodiscard]] Version lost_after() const { return lost_after_; }
  // Call it before each write of commits. The first skips the versions that a forgotten run may have used.
  void begin_commits();
  // Call it every half second.
  void review_files(bool last = false);

 private:
  void place_witness(const LocalStoreOptions& options);
  void open_witness(const Path& state_directory);
  void settle_start(const LocalStoreOptions& options);
  [[nodiscard]] Standing standing() const;
  [[nodiscard]] Version noted_version() const;
  void note_version(Version version) const;
  void skip_at_start(const Skip& least);
  void move_on(const Skip& skip);
  void bear_witness(const Snapshot& snapshot);

  const Path directory_;
  FileGuard guard_;
  const std::unique_ptr<Disk> disk_;
  Path state_directory_;
  std::optional<WitnessFile> witness_file_;
  std::optional<Witness> witness_;
  DatabaseId database_{};
  Version lost_after_ = 0;
  std::mutex skip_mutex_;
  bool owes_skip_ = true;
  std::atomic<bool> owes_note_ = false;
  std::unique_ptr<Store> store_;
};

}  // namespace tidemark
