// Which followers can share a body, and at what cost. These are pure functions.
#pragma once

#include <optional>

#include "fleet/tuning.h"
#include "replica/offer.h"
#include "replica/replica.h"
#include "replica/version_gaps.h"
#include "transfer/floors.h"
#include "transfer/lender.h"

namespace tidemark {

// A follower's need for a body.
struct Need {
  SealedPtr head;                  // where a body that is made here ends; may be null
  std::optional<Position> base;    // the follower's
  Version held = 0;                // no earlier target is of use
  std::optional<Floors> floors;    // of a body that is made here; nothing if the head is of no use
  std::optional<Position> built;   // the target of the part that those floors build on
  std::optional<Partial> rest;     // that part, if others may make or share the body
  bool takes_a_wide_one = false;   // while the source is busy, a stored delta may add much to its bytes
  bool shareable = true;           // the floors are just the base, or 0, and any stored body will do
  bool recent = false;             // the base is so new that the body is short
  bool fresh = false;              // its last body did not rebuild
  bool only_head = false;          // no other target will do
  bool narrow = false;             // as in Flow
  bool lost_a_part = false;        // its contact ended early in a body, and that is gone
  uint64_t round_trip_ms = 0;      // of the follower's link
  SliceId slice = kWholeDatabase;  // of its token
  Lender lender;                   // if the follower has said what values it has
  Version fork = 0;                // if its base was abandoned but can be read: the last version in common
};

// For a delta if the base is in the head's history, and for a snapshot if it is missing, abandoned or of
// another slice.
Need need_of(const FleetTuning& tuning, SealedPtr head, std::optional<Position> base, Version held);
// By the times of their commits.
std::chrono::milliseconds time_between(const Position& base, const Position& target);
// Whether a delta between the two is short.
bool is_recent(const FleetTuning& tuning, const Position& base, const Position& target);

// Those who wait for an encoder go in the order of their arrival plus this. So a short delta passes a long
// one, but not for ever.
Duration handicap(const CostModel& costs, const Need& need);

// What a body with that floor and target adds to the follower's bytes. Nothing if it does not serve it at
// all. A delta's cost is guessed from numbers of commits, for FloorCosts to confirm. A snapshot's is the
// `churn` since, as a part of its size.
std::optional<double> extra_cost(const CostModel& costs, const Need& need, Version floor,
                                 const Position& target, double churn);

// Whether a blind delta from that floor to that target is worth taking, if its bases include the follower's.
bool is_fresh_enough_blind(const CostModel& costs, const Need& need, Version floor, const Position& target);

// Whether a body with those floors and that target serves a need for a rest.
bool serves_the_rest(const Need& need, const Floors& floors, const Position& target);

// Whether a new body for that need may end at this earlier target instead of the head.
bool may_end_at(const CostModel& costs, const Need& need, const Position& target);

}  // namespace tidemark
