// Turns a changed leaf into instructions: copies of the cells that the receiver holds, and the others.
#pragma once

#include "transfer/floors.h"
#include "transfer/held_tree.h"
#include "transfer/instruction.h"
#include "transfer/lender.h"
#include "transfer/patch.h"
#include "transfer/value_edits.h"

namespace tidemark {

class LeafEncoder {
 public:
  // `base` is the receiver's tree, or null if the source does not have it. The lender and the edits may be
  // empty too.
  LeafEncoder(const PageSource& pages, const Floors& floors, HeldTree* base, const Lender& lender,
              const EditSeries& edits, InstructionWriter& out)
      : pages_(&pages), floors_(floors), base_(base), lender_(lender), edits_(edits), out_(out) {}

  // Encodes cells from `next` on, and advances it. Stops after a large value, since a leaf's values together
  // can be far larger than a chunk. Returns the pages that the value counts for. A leaf that
  // goes `whole` takes nothing from the receiver's.
  uint64_t encode(const Page& leaf, const KeyRange& range, size_t& next, bool whole);
  // By which patches have been smaller than their values.
  [[nodiscard]] uint64_t spared_bytes() const { return spared_bytes_; }
  void read_from(const PageSource& pages) { pages_ = &pages; }
  // Frees its copies of large values.
  void rest() {
    for (std::string* buffer : {&value_, &old_value_, &patch_}) std::string().swap(*buffer);
  }

 private:
  void add_copies(size_t count, bool ends_leaf);
  uint64_t add_changed(const Cell& cell, Version floor);
  Bytes without_known_prefix();
  // Each may put a patch in place of the value. This one says which, or kReplace.
  Op patch_against(const Cell& old, Bytes& value);
  Op patch_by_edits(Version floor, Version written, Bytes& value);
  bool borrow(Bytes& value);
  // The base's leaf at the cursor, and the first cell there that the cursor has not passed.
  std::pair<const Page&, size_t> base_position();

  const PageSource* pages_;
  const Floors& floors_;
  HeldTree* base_;
  const Lender& lender_;
  const EditSeries& edits_;
  InstructionWriter& out_;
  FieldPatcher field_patcher_;
  std::string cursor_;
  std::string key_;
  std::string last_sent_key_;
  std::string value_;
  std::string old_value_;
  std::string patch_;
  uint64_t spared_bytes_ = 0;
};

}  // namespace tidemark
