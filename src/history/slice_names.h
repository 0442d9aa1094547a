// Makes the operator's last word on a slice's name hold. A primary that has forgotten a slice gives its name
// a new id, or removes it without knowing the id, and a ship may then bring the forgotten one back.
#pragma once

#include "history/slice_catalog.h"

namespace tidemark {

// The numbers that this release gives begin here, above any version. Release 0.4.0 gives a new slice its
// version.
constexpr uint64_t kFirstTimedNumber = 2 * kVersionLimit;

class SliceNames {
 public:
  // For each slice that a later word has overruled, the definition whose ranges it is to get, or null if it
  // is to be removed. The ids of one name are in line once they have the same ranges, and numbers in a row.
  using Overruled = std::map<SliceId, SlicePtr>;

  SliceNames(const SliceCatalog& catalog, const Revocations& revoked, const PrimaryKey& key);

  void take_new_key(const PrimaryKey& key);
  // Cheap while both lists stay the same.
  const Overruled& overruled();
  // Those with that name, but for any that are to be removed.
  [[nodiscard]] std::vector<SliceId> ids_of(std::string_view name) const;
  // Of the last definition or removal that is known for it, or 0.
  [[nodiscard]] uint64_t last_number(std::string_view name) const;
  // Whether its keys differ from what the last definition or removal of its name allows.
  [[nodiscard]] bool changes(const Slice& slice) const;
  // It removes every slice of a name whose number is lower than the one of its kind.
  struct Removal {
    uint64_t timed = 0;
    uint64_t untimed = 0;
  };
  // The name to revoke.
  [[nodiscard]] std::string removal(std::string_view name, Removal removal) const;

 private:
  [[nodiscard]] std::string removal_prefix(std::string_view name) const;
  [[nodiscard]] Removal removed_at(std::string_view name) const;
  [[nodiscard]] bool is_removed(const Slice& slice) const;

  const SliceCatalog& catalog_;
  const Revocations& revoked_;
  Signature secret_;  // since ships see revocations, and must not be able to guess others' names
  std::pair<uint64_t, size_t> reviewed_;
  Overruled overruled_;
};

}  // namespace tidemark
