// What a follower asks for, what a source offers, and what the follower makes of it.
// Each decode throws kCorrupt, or kInvalid for an unknown format.
#pragma once

#include <optional>
#include <string>

#include "history/position.h"
#include "store/damage.h"
#include "transfer/floors.h"

namespace tidemark {

// No source gives a body this id, so a Partial that has it can only be built on.
constexpr uint64_t kNoBodyId = 0;

// The envelope of one body.
struct Offer {
  Position target;
  Point base;  // exactly the follower's, whatever floor the body has. None for a snapshot.
  // Offers with one target and id have the same chunks, so one can go on where another stopped.
  uint64_t body_id = 0;
  bool builds_on_partial = false;  // the body was encoded with Partial::floors

  [[nodiscard]] bool same_body(const Offer& other) const;
  void encode(std::string& out) const;
  static Offer decode(ByteReader& reader);
};

// A body that a follower has part of.
struct Partial {
  Offer offer;          // offer it again, unchanged, and go on from...
  uint64_t chunks = 0;  // ...this index
  // Or, for a target that includes offer.target: encode with these, name offer.base, set builds_on_partial.
  Floors floors;
};

struct Want {
  std::optional<Position> base;  // nothing asks for a snapshot
  Floors floors;                 // for a delta: the base's version, and 0 on damaged ranges
  std::optional<Partial> partial;

  // If so, a body is wanted even when the source has the very same version.
  [[nodiscard]] bool damaged() const { return base && floors != Floors(base->version()); }
  // Whether a body that was offered earlier still leads on from here.
  [[nodiscard]] bool could_take(const Offer& offer) const;

  void encode(std::string& out) const;
  static Want decode(ByteReader& reader);
};

// For Want::floors. With more damage than can be listed, nothing counts as held.
Floors floors_of(Version base, std::span<const Damage> damage);

enum class Verdict : uint8_t {
  kTaken,        // the body needs more chunks
  kApplied,      // the target is durable and current
  kDuplicate,    // the follower is at or past the target
  kSkipped,      // not the chunk expected next, as after a refusal of its body: ask again
  kWrongBase,    // the offer names another base: ask again
  kBadHeader,    // the signature or the lineage is wrong: the source is at fault
  kBadBody,      // it does not rebuild to the signed root: ask once more, elsewhere, then for a snapshot
  kLocalDamage,  // a page held here is bad: ask again, as the floors have changed
  kNoSpace,      // ask again once status() no longer says so; the follower retries by itself
  kOtherDatabase,
  kStaleBranch,  // the source is on a branch that this follower's history abandoned: look elsewhere
  kDiverged,     // the histories fork; the follower keeps what it has
  kFailed,       // a write or sync failed; see status()
};

struct Outcome {
  Verdict verdict = Verdict::kTaken;
  std::string reason;      // in words, for a refusal or a failure
  bool garbled = false;    // with kBadBody: a chunk could not be unpacked
  bool part_kept = false;  // with kBadBody: the chunks before the bad one were sound, and stay staged
  bool saved = false;      // with kTaken: the body so far would outlast a crash
};

}  // namespace tidemark
