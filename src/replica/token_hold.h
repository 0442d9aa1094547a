// A primary that may have forgotten revocations feeds nobody until an operator confirms its tokens. The hold
// and its end are names in the list of revocations, since that list is signed, only grows, and reaches every
// member and backup. Each names its restore's jump, or else the first version that this skips, so that a
// trial copy's hold stops no other history.
#pragma once

#include "history/credentials.h"
#include "store/snapshot.h"

namespace tidemark {

constexpr std::string_view kTokenHoldReason =
    "the primary feeds nobody, since a restore, a promotion, a rollback or damage may have cost it "
    "revocations. Repeat any recent 'tidemark token revoke' or change of a slice, then run 'tidemark token "
    "confirm'";
constexpr std::string_view kRelayHoldReason =
    "it may lack revocations, so it feeds nobody until it hears from a source or applies a new delta file";

// The hold of a primary that finds its list in doubt at that version. It binds until the next jump.
Version hold_for_doubt(Version version);

// The names to revoke.
std::string start_of_hold(Version hold);
std::string end_of_hold(Version hold);

// Those that have not ended.
std::set<Version> standing_holds(const Revocations& list);
// The one among them that binds data with this label, or 0.
Version hold_on(const Label& label, const std::set<Version>& holds);

}  // namespace tidemark
