// A follower's side of a primary's mending: a delta of its own newest version, one chunk for each request.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

class MendAnswer {
 public:
  explicit MendAnswer(const FleetContext& context) : context_(context) {}

  // Replies on the link, unless reset() comes first.
  void take(MendRequest request, Link& link);
  // Lets the version go.
  void reset() { delta_.reset(); }

 private:
  struct Delta;

  const FleetContext& context_;
  std::shared_ptr<Delta> delta_;
};

}  // namespace tidemark
