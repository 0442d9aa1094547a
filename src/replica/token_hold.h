// A primary that may have forgotten revocations feeds nobody until an operator confirms its tokens. The hold
// and its end are names in the list of revocations, since that list is signed, only grows, and reaches every
// member and backup. Each names its jump, so that a trial copy's hold stops no other history.
#pragma once

#include "history/credentials.h"
#include "store/snapshot.h"

namespace tidemark {

constexpr std::string_view kTokenHoldReason =
    "the primary feeds nobody, since its restore may have forgotten revocations. Repeat any later "
    "'tidemark token revoke', then run 'tidemark token confirm'";

// The latest in its history, or 0.
Version jump_of(const Label& label);

// The names to revoke.
std::string start_of_hold(Version jump);
std::string end_of_hold(Version jump);

// The jumps whose holds have not ended.
std::set<Version> standing_holds(const Revocations& list);
inline bool holds_tokens(const Revocations& list, Version jump) {
  return standing_holds(list).contains(jump);
}
// A further restore must keep such a hold.
bool last_hold_stands(const Revocations& list);

}  // namespace tidemark
