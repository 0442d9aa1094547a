// The list of keys that a node has heard of, in its directory and beside its witness; and a primary's key.
#pragma once

#include "history/key_list.h"
#include "history/key_ring.h"
#include "replica/options.h"

namespace tidemark {

class SavedKeys {
 public:
  SavedKeys(Disk& disk, const ReplicaOptions& options, const PublicKey& database_key);

  // For a stopped node, whose own files are all that there is to go by.
  [[nodiscard]] KeyRing ring() const;
  // For a node that starts with a token or a key that has that list, or none. Throws kInvalid if that is of a
  // root which the node knows to have been replaced.
  [[nodiscard]] KeyRing ring_with(const KeyListPtr& given) const;
  // Saves the later of that, which may be null, and what it has.
  void add(const KeyListPtr& list) const;

 private:
  [[nodiscard]] KeyRing read(const Path& file) const;

  Disk& disk_;
  PublicKey database_key_;
  std::array<Path, 2> files_;
};

// Of the directory alone. Throws kInvalid if it has none.
KeyListPtr key_list_in(Disk& disk, const Path& directory);

// Keeps the secret of a key whose list may come next.
void stage_primary_key(Disk& disk, const Path& directory, const PrimaryKey::Secret& secret);
// The ring's current key: that one, the directory's, or the staged one, which then becomes the directory's.
// Nothing if it is none of them.
std::optional<PrimaryKey> current_primary_key(Disk& disk, const Path& directory, const PrimaryKey& key,
                                              const KeyRing& ring);
// The same for a node that starts or is made the primary. Throws kInvalid if there is none.
PrimaryKey require_current_key(Disk& disk, const ReplicaOptions& options, const PrimaryKey& key);

constexpr std::string_view kRetiredKeyRemedy =
    "copy primary.key from the present primary, or write it with `tidemark key recover`";

}  // namespace tidemark
