// How the primary gets its damaged pages from the other members, and a standby its own from the primary.
#pragma once

#include "fleet/source/root.h"
#include "group/core.h"

namespace tidemark::group {

class PageExchange {
 public:
  PageExchange(Core& core, Root& root) : core_(core), root_(root) {}

  void ask(const Contact& member, const RepairRequest& request);
  void take(const Contact& from, const PageRequest& request, bool needs_refill);
  void take(const Contact& from, PageReply reply);

 private:
  Core& core_;
  Root& root_;
  RepairRequest asked_;
};

}  // namespace tidemark::group
