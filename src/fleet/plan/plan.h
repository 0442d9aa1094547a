// What a source sends next, and why. These are pure functions: Feed, CopyFeed and Spools gather the facts,
// and carry the plan out. docs/internals/fleet.md has the rules, and costs.h their numbers.
#pragma once

#include "fleet/plan/catalog.h"
#include "fleet/plan/link_speed.h"

namespace tidemark {

// The id of the body that a request has brought, or kNoBodyId if none.
using CopyAnswer = std::optional<uint64_t>;

// One follower's wait for a copy.
struct CopyWait {
  std::optional<Instant> since;
  std::shared_ptr<const CopyAnswer> answer;  // to the last request that went out for it
};

// What earlier plans have settled, so that choices do not flap.
struct Settled {
  struct Steps {
    bool old = false;  // the last choice was a step beyond the ring's reach, or a bridge
    // They are preferred until both of these have passed.
    Instant until;
    Version to = 0;
  };

  Steps steps;
  CopyWait next_body;
  CopyWait resumed_body;
  CopyWait blind_delta;
  Instant no_blind_delta_until;  // none could be had
};

// An Ask whose first transfer has yet to begin. That must fit whatever the follower has staged or lost.
struct Opening {
  Want want;
  std::optional<Rest> rest;
  bool fresh = false;      // as in Ask
  Duration cut_off_for{};  // for how much of its time this source has had no way to newer versions
};

// What a follower has said of its values, for its next body.
struct KnownValues {
  enum class Stage : uint8_t { kNotToBeAsked, kUnasked, kAsking, kAnswered };

  Stage stage = Stage::kNotToBeAsked;
  Lender lender;     // if patches would save enough
  SealedPtr target;  // whose values it was asked about, if that is still held
};

struct FollowerState {
  // What it has said.
  SliceId slice = kWholeDatabase;
  uint64_t cache_bytes = 0;  // 0 unless it holds what this node does
  Duration pace{};
  bool loading = false;
  std::optional<Version> full_at;  // its version, if its disk has been full since it reached that
  bool has_followers = false;
  bool short_contact = false;  // its last link brought it no version, perhaps because that ended in a step
  Instant asked;
  const Opening* opening = nullptr;
  Version held = 0;
  bool asked_again = false;  // as a paced relay does for one below it that cannot serve without
  bool lost_a_part = false;  // as in Need

  // What it has been sent.
  std::optional<Position> position;  // once it has applied all that
  std::optional<Instant> last_body;  // since its Ask
  SealedPtr signed_version;          // of its slices, which it passes over unless a body ends there
  bool has_its_turn = true;          // by its pace
  bool blind = false;                // its next steps would go with their leaf patches
  bool takes_patches = false;        // its data outgrows its cache, and its link has room for them
  bool knows_blind_deltas = false;
  bool awaits_patches = false;  // this relay's own source may yet send those

  // What has been measured.
  LinkSpeed link;
  bool received_any = true;
  bool keeps_up = true;           // it has applied all that is not recent
  bool is_the_limit = false;      // so much has arrived and waits that the link's speed is unknown
  bool in_body = false;           // it has chunks to apply...
  bool deep_in_body = false;      // ...and two or more have arrived
  bool in_two_bodies = false;     // one waits behind another
  bool has_enough_steps = false;  // as in Flow

  // What has been found out for it.
  bool finding_out = false;  // steps are being weighed, or read from a file
  std::optional<Weights> weights;
  bool compares_rows = false;  // if it is asked about its values
  KnownValues values;
  Settled settled;

  // A pace holds back only a follower that is sound and serves.
  [[nodiscard]] bool takes_the_newest() const { return loading || opening != nullptr || asked_again; }
};

struct Plan {
  enum class Action : uint8_t {
    kWait,
    kNothingNewer,  // the follower has all that it can be given
    kGiveUp,        // it must ask again, or elsewhere
    kFollow,        // its Ask needs no transfer of its own
    kWeighSteps,    // against a delta
    kLoadSteps,     // from their file
    kSendStep,
    kSendStepInPieces,
    // The rest are for bodies.
    kAskForPrints,
    kAwaitSurveys,
    kAwaitCopy,
    kAwaitTurn,
    kEncode,
    kSendStored,
  };
  enum class Purpose : uint8_t { kCatchUp, kResume, kBuildOnPart, kBridge, kBlindDelta };

  Action action = Action::kWait;
  std::string_view reason;  // as status shows it
  Settled settled;          // for the next plan
  bool hurries_chain = false;
  const LiveStep* step = nullptr;

  Purpose purpose = Purpose::kCatchUp;
  std::optional<Need> need;                // if a body is to be obtained
  std::vector<Version> surveys;            // floors whose cost it waits for
  bool gathers = false;                    // the need is one of the source's Gathering
  std::optional<Instant> favours_paid_at;  // as in Catalog, once this body has begun
  std::optional<CopyRequest> copy;
  std::optional<Transfer> encoded;  // but for its id and target
  size_t stored = 0;                // a place in the catalog
  std::optional<BodyStart> start;   // but for the id and the target
};

// For a follower whose link has room for more.
Plan plan(const FollowerState& follower, const Catalog& catalog);
// Null unless its next body should end there instead of at the head.
SealedPtr signed_end(const FollowerState& follower, const SealedPtr& head);

}  // namespace tidemark
