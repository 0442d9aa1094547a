// The pages that a rebuild can copy from: those of abandoned bodies, newest first, and then the base's.
#pragma once

#include "store/draft.h"
#include "transfer/rebuild_state.h"

namespace tidemark {

class Holdings {
 public:
  Holdings(const Draft& draft, std::span<const Remnant> remnants);

  // Passes up to `limit` adjoining pages at `level`, from the one whose low bound is `cursor`, and moves the
  // cursor to their end. Appends them to `parent`, unless it is null. Returns how many, at least one.
  // Throws Error(kCorrupt) if there is no such page.
  uint64_t copy_pages(unsigned level, uint64_t limit, std::string& cursor, OpenPage* parent);

  // The base's page or large value in this position, if it can be reached and has this birth.
  std::optional<Ref> twin_page(unsigned level, const KeyRange& range, Version birth);
  std::optional<Ref> twin_value(Bytes key, Version birth);

 private:
  HeldTree& tree(size_t index);
  HeldTree& base() { return tree(remnant_count_); }

  const Draft& draft_;
  size_t remnant_count_;
  std::vector<HeldTree> trees_;  // the base is added when first needed, since its root may be damaged
};

}  // namespace tidemark
