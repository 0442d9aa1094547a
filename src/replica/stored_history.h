// The history that a node keeps in each Label, so that it is durable and swapped together with the root.
#pragma once

#include <optional>

#include "history/position.h"
#include "replica/added_ranges.h"
#include "store/snapshot.h"

namespace tidemark {

struct StoredHistory {
  PublicKey key;
  LineagePtr lineage;
  // A follower's always has one. A primary's has one only for the version at which it last stopped cleanly.
  std::optional<SignedHeader> header;
  SlicePtr slice;  // never without a header
  AddedRanges added;

  // What a node that makes versions has after a new epoch.
  [[nodiscard]] StoredHistory going_on(const Lineage& later) const {
    return {.key = key, .lineage = std::make_shared<const Lineage>(later), .added = added};
  }
  // Needs the header.
  [[nodiscard]] Position position() const { return {*header, lineage, slice}; }
  [[nodiscard]] std::shared_ptr<const std::string> encode() const;
  // Nothing for a store that has never had a version. Drops a header that is for another version.
  static std::optional<StoredHistory> of(const Label& label);
};

// Throws kAbandoned unless a version, which is not past the label's, is 0 or on its history.
void require_on_history(const Label& label, Version version);

// The follower of a slice must give the label that this one follows. An empty store's may have the
// history of what was erased.
Label label_for(const PublicKey& key, const Position& position, uint64_t restore_id,
                const Label& before = {});

// The label to give label_for() as the one before. That is `label`, unless the whole database comes `next`
// and the directory has forgotten that the node had a slice below that version.
Label label_before(SliceId next, Label label, const PublicKey& key, Version whole_from);

// The slice to which the label's tree is clipped. Quick enough for each read.
SlicePtr slice_in(const Label& label);
// Null at version 0.
LineagePtr lineage_in(const Label& label);
// The label's point, lineage and slice, with nothing else of a header. Nothing at version 0.
std::optional<Position> place_of(const Label& label);

// The snapshot's position, not yet signed. Hashes its new pages.
Position position_of(const Snapshot& snapshot, const PublicKey& key, const Lineage& lineage);

}  // namespace tidemark
