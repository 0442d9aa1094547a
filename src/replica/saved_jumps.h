// The restores and promotions that a node's history has had. A new jump abandons only what followed those
// that it names, so their lineage is kept beside the witness, where it outlasts the data.
#pragma once

#include "history/credentials.h"
#include "history/lineage.h"
#include "replica/options.h"

namespace tidemark {

class SavedJumps {
 public:
  SavedJumps(Disk& disk, const ReplicaOptions& options, const PublicKey& key);

  // Empty if there is none, or it is damaged.
  [[nodiscard]] Lineage read() const;
  // Durably, unless the saved lineage has all its jumps.
  void add(const Lineage& lineage) const;

 private:
  Disk& disk_;
  PublicKey key_;
  Path file_;
  Path left_by_0_5_;  // in the data directory, by a restore that did not finish
};

}  // namespace tidemark
