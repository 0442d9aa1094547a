// A node's revocations on disk: one copy in its directory, and one beside its witness, which outlasts that
// directory's loss.
#pragma once

#include "history/key_ring.h"
#include "replica/options.h"

namespace tidemark {

class SavedRevocations {
 public:
  struct Content {
    Revocations list;
    bool in_doubt = false;  // it may lack some, so the node feeds nobody
  };

  SavedRevocations(Disk& disk, const ReplicaOptions& options, const KeyRing& keys);

  // All that is sound in either copy. A damaged one is logged.
  [[nodiscard]] Content read() const;
  // Whether both copies are just that.
  [[nodiscard]] bool hold(const Content& content) const;
  // Durably. Throws Error, after trying both.
  void write(const Content& content) const;
  // For a stopped node.
  void add(const Revocations& more, bool in_doubt = false) const;

 private:
  Disk& disk_;
  const KeyRing keys_;
  const std::array<Path, 2> files_;
};

}  // namespace tidemark
