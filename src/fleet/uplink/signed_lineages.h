// Steps and bodies are queued and forwarded before they are checked, and no window counts their lineages. So
// only one that the primary has signed is kept, and only once.
#pragma once

#include <map>

#include "history/position.h"

namespace tidemark {

class SignedLineages {
 public:
  explicit SignedLineages(const KeyRing& keys) : keys_(keys) {}

  // The copy to keep. Throws Error(kCorrupt) for a new lineage that this header does not prove.
  LineagePtr share(const SignedHeader& header, LineagePtr lineage);

 private:
  const KeyRing keys_;
  std::map<Digest, std::weak_ptr<const Lineage>> kept_;
};

}  // namespace tidemark
