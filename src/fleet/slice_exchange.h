// One node's half of making its slices agree with a peer's. Each tells the digest of its catalog, and one
// that hears a digest which it does not know asks for what it lacks. Nothing is said while both have none.
#pragma once

#include "fleet/slice_news.h"
#include "io/environment.h"

namespace tidemark {

class SliceExchange {
 public:
  // The end nearer the primary `pushes` each new definition, which spares the other its question.
  SliceExchange(const SliceCatalog& catalog, bool pushes)
      : catalog_(&catalog), pushes_(pushes), told_changes_(catalog.changes()) {}

  // After the catalog has taken its definitions.
  void take(SliceNews news);
  // What to send now. `saved` is whether the catalog is durable.
  // With a `share`, it has about that many bytes of definitions, and the next goes on unasked. That needs a
  // link that loses no message.
  std::optional<SliceNews> next(Instant now, bool saved, std::optional<size_t> share = {});
  // Says all again, where messages can be lost.
  void repeat();

  [[nodiscard]] bool heard() const { return theirs_.has_value(); }
  // Whether the peer may have a definition that this node lacks.
  [[nodiscard]] bool behind() const { return theirs_ && theirs_ != merged_; }
  // The digest of a catalog of this node's, all of which the peer has on disk.
  [[nodiscard]] uint64_t saved_there() const { return saved_there_; }

 private:
  const SliceCatalog* catalog_;
  bool pushes_;
  uint64_t told_changes_;
  uint64_t told_digest_ = 0;
  uint64_t told_saved_ = 0;
  bool repeats_ = false;

  std::optional<uint64_t> theirs_;
  uint64_t merged_ = 0;  // the last of the peer's catalogs that this one is known to include
  uint64_t saved_there_ = 0;
  std::optional<SliceCatalog::Ranks> unanswered_;
  bool asking_ = false;
  Instant next_question_;
};

}  // namespace tidemark
