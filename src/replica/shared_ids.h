// The newest commit ids that came without a SINCE, as every node keeps them. A primary that has lost such an
// id would run its resend again, so it takes them back from here at its start, whichever node it was before.
// They only add to a store's own ids, so no failure here stops a node. Thread-safe.
// journal/ids-across-a-promotion.md has the reasons.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "history/lineage.h"
#include "io/disk.h"
#include "replica/id_batch.h"
#include "store/store.h"

namespace tidemark {

// The batches after one mark and before another.
struct IdRange {
  IdMark after;
  IdMark before{kVersionLimit};
};

class SharedIds {
 public:
  static constexpr size_t kMostBytes = size_t{8} << 20;

  SharedIds(Disk& disk, const Path& directory, const PublicKey& key, size_t most_bytes = kMostBytes);

  // On a primary: signs and keeps outcomes of that history, oldest first.
  void share(const IdOutcomes& outcomes, const Lineage& lineage, const PrimaryKey& key);
  // Keeps another node's batch. Throws kCorrupt unless the primary signed it.
  void take(Bytes batch);
  // For a restore, so that the batches that it abandons do not crowd out those that it keeps.
  void drop_after(Version version);
  // Makes them durable, as far as the disk allows.
  void save();
  // Gives the store those that it lacks and whose versions it has. Returns whether there were any.
  bool recall_into(Store& store, const Lineage& lineage) const;

  // The newest in the range that begin at or before `up_to` and fit `most_bytes`, or one alone. Oldest first.
  [[nodiscard]] std::vector<std::string> newest(const IdRange& range, Version up_to, size_t most_bytes) const;
  // Likewise, the oldest after that mark.
  [[nodiscard]] std::vector<std::string> oldest(const IdMark& after, Version up_to, size_t most_bytes) const;
  // Whatever may come after the newest.
  [[nodiscard]] IdRange beyond() const;
  // The newest range that is missing, ends before that mark, and is worth fetching.
  [[nodiscard]] std::optional<IdRange> gap_before(const IdMark& mark) const;
  // Whether there is a gap, or the newest batch ends before that version. With no batch, nothing suggests
  // ids.
  [[nodiscard]] bool may_lack_some(Version held) const;

 private:
  void load();
  // With `mutex_`. Returns whether the batch is new.
  bool keep(Bytes batch);
  void append(const std::vector<IdMark>& marks);
  void rewrite(size_t room);

  Disk& disk_;
  const Path path_;
  const PublicKey key_;
  const size_t most_bytes_;

  std::mutex saving_;
  uint64_t file_bytes_ = 0;
  bool file_is_sound_ = true;
  bool warned_ = false;

  mutable std::mutex mutex_;
  std::map<IdMark, std::string> batches_;
  std::set<IdMark> after_gaps_;  // the batches whose previous one is missing
  std::vector<IdMark> unsaved_;
  size_t bytes_ = 0;
};

}  // namespace tidemark
