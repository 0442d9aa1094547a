// What a delta from an earlier floor adds to a follower's bytes. Numbers of commits do not tell, since a few
// can change more than all the rest. One survey of each floor serves all who might share it.
#pragma once

#include <list>

#include "fleet/plan/sharing.h"
#include "fleet/source/surveyor.h"

namespace tidemark {

class DeltaProfile;

class FloorCosts {
 public:
  // `known` is called after each survey.
  FloorCosts(const FleetContext& context, Surveyor& surveyor, std::function<void()> known)
      : context_(context), surveyor_(surveyor), known_(std::move(known)) {}

  // These three need the floors of a delta. The first says that there is no survey to wait for.
  [[nodiscard]] bool knows(const Need& need, Version floor) const;
  void survey(const Need& need, Version floor);
  // Whether it is known to add at most that part.
  [[nodiscard]] bool adds_at_most(const Need& need, Version floor, double part) const;

 private:
  struct Entry {
    Version floor = 0;
    SlicePtr slice;
    Surveyor::Ticket survey;  // until it is done
    Point head;
    std::shared_ptr<const DeltaProfile> profile;  // null if the tree could not be read

    [[nodiscard]] bool answers(const Need& need) const;
  };

  [[nodiscard]] std::list<Entry>::const_iterator entry_for(const Need& need, Version floor) const;

  const FleetContext& context_;
  Surveyor& surveyor_;
  const std::function<void()> known_;
  std::list<Entry> entries_;  // oldest first
};

}  // namespace tidemark
