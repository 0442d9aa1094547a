// The copies of bodies that a source sends to one relay, for that relay's followers: the counterpart of
// Copier. They go behind the relay's own data, so that its steps do not wait for them.
#pragma once

#include <list>

#include "fleet/source/body_reader.h"
#include "fleet/source/spools.h"
#include "fleet/source/step_chain.h"

namespace tidemark {

class CopyFeed {
 public:
  CopyFeed(const FleetContext& context, Link& link, Spools& spools, const StepChain& chain, uint64_t relay)
      : context_(context), link_(link), spools_(spools), chain_(chain), relay_(relay) {}

  void take(CopyRequest request);
  void take(ColumnCopyRequest columns);
  void take(BlindCopyRequest blind);
  void take(const CopyCredit& credit);
  void take(const CopyEnd& end);
  // As in Feed.
  void pump();

 private:
  struct Copy {
    CopyRequest request;
    CopyWait wait;  // for this node's own source
    std::unique_ptr<BodyReader> reader;
    uint64_t until = 0;
    bool ended = false;
  };

  void begin(Copy& copy);
  // Returns whether it sent anything.
  bool send_piece(Copy& copy);
  void end(Copy& copy);

  const FleetContext& context_;
  Link& link_;
  Spools& spools_;
  const StepChain& chain_;
  const uint64_t relay_;
  std::list<Copy> copies_;  // the next to send is first
};

}  // namespace tidemark
