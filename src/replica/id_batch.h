// The primary's signed word on what became of some commits with an id. All lie in one epoch.
#pragma once

#include <span>

#include "history/credentials.h"
#include "history/lineage.h"
#include "store/id_window.h"

namespace tidemark {

// Orders the batches of a database.
struct IdMark {
  Version version = 0;  // of the batch's last outcome
  uint64_t serial = 0;  // among the batches of that version, since conflicts take none

  auto operator<=>(const IdMark&) const = default;
};

// Each call that takes the bytes of a batch throws kCorrupt, or kInvalid for an unknown format.
struct IdBatch {
  static constexpr size_t kMostOutcomes = 128;
  static constexpr size_t kMostBytes = 4096;

  IdMark mark;
  IdMark previous;  // so that its holder can tell what it lacks
  uint64_t epoch = 0;
  Version first = 0;  // the version of its first outcome

  [[nodiscard]] std::string sign(std::span<const IdOutcomes::value_type> outcomes,
                                 const PrimaryKey& key) const;
  // The batches that follow the mark `last`, with outcomes of that history, oldest first.
  static std::vector<std::string> sign_all(std::span<const IdOutcomes::value_type> outcomes, IdMark last,
                                           const Lineage& lineage, const PrimaryKey& key);
  static bool signed_by(Bytes batch, const PublicKey& key);
  static IdBatch head_of(Bytes batch);
  // With as much of each id as an IdWindow keeps.
  static IdOutcomes outcomes_of(Bytes batch);
};

}  // namespace tidemark
