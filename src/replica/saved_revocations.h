// A node's revocations on disk: one copy in its directory, and one beside its witness, which outlasts that
// directory's loss.
#pragma once

#include "history/credentials.h"
#include "replica/options.h"

namespace tidemark {

class SavedRevocations {
 public:
  SavedRevocations(Disk& disk, const ReplicaOptions& options, const PublicKey& key);

  // All that either copy has. A damaged one is logged.
  [[nodiscard]] Revocations read() const;
  // Whether both copies are just that list.
  [[nodiscard]] bool hold(const Revocations& list) const;
  // Durably. Throws Error, after trying both.
  void write(const Revocations& list) const;
  // For a stopped node.
  void add(const Revocations& more) const;

 private:
  Disk& disk_;
  const PublicKey key_;
  const std::array<Path, 2> files_;
};

}  // namespace tidemark
