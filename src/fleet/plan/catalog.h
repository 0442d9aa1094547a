// What a source has or can make, as the planner sees it. It is valid only until the source next changes.
// What is dear to find out is a function, which changes nothing.
#pragma once

#include <functional>

#include "fleet/frames.h"
#include "fleet/plan/gathering.h"
#include "transfer/base_range.h"
#include "transfer/delta_size.h"

namespace tidemark {

struct LiveStep {
  // `frame` is that step, encoded.
  static LiveStep of(const Step& step, LineagePtr lineage, Message frame, SlicePtr slice = {});

  Point base;
  Position target;
  Message frame;
  uint64_t pages = 0;  // that it makes
};

// The steps from some version up to the head.
struct Backlog {
  Duration age{};  // of the first
  uint64_t bytes = 0;
  uint64_t pages = 0;
  bool bridged = false;  // long bodies lead over gaps in it, and count by their bytes alone
};

// The two ways from a version to the head, as a survey has found them.
struct Weights {
  Version from = 0;
  Version to = 0;
  Backlog steps;
  std::optional<DeltaSize> delta;  // nothing if the tree cannot be read
};

// What a body's chunks lead to, and from where. Wherever one id is found, it has the same chunks.
struct Transfer {
  struct Built {
    uint64_t body_id = kNoBodyId;
    uint64_t chunks = 0;
  };

  uint64_t id = 0;
  Position target;
  Floors floors;
  uint64_t first_chunk = 0;            // that this node has
  uint64_t bytes_before = 0;           // that chunk
  bool own = false;                    // as in BodyStart
  Packing packing = Packing::kTables;  // its readers must know that one
  std::optional<Version> last_base;    // of a blind delta, which serves no later one
  // What a snapshot leaves out. It serves whoever has that.
  std::shared_ptr<const UnchangedRanges> unchanged{};
  Built rest_of{};  // if it serves others that have that much of a broken body
};

// What a follower's prints have been shown not to improve on.
enum class Unpatchable : uint8_t { kNothing, kLargeValues, kRowsToo };

struct StoredBody {
  const Transfer* transfer = nullptr;
  bool shareable = true;  // it serves any base from its floor on
  bool joinable = true;   // the receiver would get all of it, unpack it, and hold nobody up
  Unpatchable unpatchable = Unpatchable::kNothing;
  double churn = 0;  // since it began, as a part of its size
};

// A relay's way to copies of bodies.
struct CopyRoute {
  bool linked = false;
  bool has_blind_deltas = false;  // the source can ask for one, or make it
  bool cut_off = true;
  bool takes_requests = true;  // now, or once the last has been answered
  uint64_t round_trip_ms = 0;  // to the primary
  std::optional<Instant> last_fed;
};

// The chain of steps that one follower takes, seen from where it stands.
struct StepsAhead {
  SealedPtr head;
  Duration pace{};
  const LiveStep* next = nullptr;    // if it is in memory
  bool recent = false;               // that is within the ring's reach
  const LiveStep* loaded = nullptr;  // if it has been read from a file
  bool filed = false;                // it can be
  bool gap_is_new = false;           // a body may yet come that leads over the latest gap
  // Whether this relay has stopped short of the follower, so that it has only steps to give.
  std::function<bool()> stuck;
  std::function<std::optional<Backlog>()> backlog;
};

struct Catalog {
  const FleetTuning& tuning;
  Instant now;
  bool on_primary = false;
  uint64_t cache_bytes = 0;
  bool yielding = false;               // this relay needs its processor for its own steps
  SealedPtr newest;                    // of the receiver's keys; may be null
  Packing packing = Packing::kTables;  // the latest that the receiver knows
  StepsAhead steps;
  std::vector<StoredBody> bodies;  // oldest first
  const Gathering* gathering = nullptr;
  Instant favours_paid_at;  // when the primary will have made up for the deltas that idle relays left to it
  CopyRoute copies;

  // The place in `bodies` of one that can go on from that chunk.
  std::function<std::optional<size_t>(const Offer&, uint64_t chunk)> resumable;
  std::function<unsigned()> encoding;                       // bodies, apart from those that wait for a link
  std::function<bool(bool recent)> has_a_turn;              // for another short or long one
  std::function<bool(uint64_t cache_bytes)> data_outgrows;  // as in FleetContext
  // As estimate_delta_pages.
  std::function<std::optional<uint64_t>(const Sealed& head, Version floor)> delta_pages;
  // As in FloorCosts.
  std::function<bool(const Need&, Version floor)> knows_floor;
  std::function<bool(const Need&, Version floor, double part)> floor_adds_at_most;
  std::function<bool(const Need&)> worth_comparing;  // with the values that the follower has
  std::function<bool(const Need&)> has_edits_for;    // as EndedTargets::serve
  // As in PatchHistory.
  std::function<bool(Version base, const Position& head)> has_patches;
  std::function<Version(Version)> step_around;
  std::function<Version()> patches_start;
  std::function<BaseRange(Version base, BaseRange cell)> bases_alike;
  // As in TokenGate, for the follower.
  std::function<bool(const SlicePtr&)> allows;
  std::function<bool(const SlicePtr&)> is_redefined;
};

}  // namespace tidemark
