// What a follower has heard of history that its own data lacks, kept in its directory: the latest jump, and
// the furthest version that a follower below it has shown. Either can fence a primary. Thread-safe.
#pragma once

#include <mutex>
#include <optional>

#include "history/position.h"
#include "io/disk.h"

namespace tidemark {

class Proofs {
 public:
  // Starts empty if the file is missing or damaged.
  Proofs(Disk& disk, const Path& directory, const KeyRing& keys);

  // A position of the history with the latest jump heard of, if that is news to this lineage.
  [[nodiscard]] std::optional<Position> jump_after(const Lineage& lineage) const;
  // The header, unless that position explains it.
  [[nodiscard]] std::optional<SignedHeader> header_beyond(const Position* own) const;

  // Each keeps what is authentic and news to a node at `own`, and returns whether it was.
  bool take(const Position& position, const Position* own);
  bool take(const SignedHeader& header, const Position* own);
  // Their key has been retired.
  void forget();
  // If anything has changed. A failure is logged, and the next call tries again.
  void save();

 private:
  Disk& disk_;
  const Path path_;
  const KeyRing keys_;
  std::mutex saving_;  // taken before mutex_
  bool failed_ = false;
  mutable std::mutex mutex_;
  std::optional<Position> jump_;
  std::optional<SignedHeader> header_;
  bool changed_ = false;
};

}  // namespace tidemark
