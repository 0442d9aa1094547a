// Follows the bounds of a chunk's pages down to one level, without building them. That reads held pages only
// above the level.
#pragma once

#include "transfer/held_pages.h"
#include "transfer/instruction.h"
#include "transfer/leaf_patches.h"

namespace tidemark {

class BoundsWalker {
 public:
  BoundsWalker(const RebuildState& state, HeldPages& held_pages, unsigned wanted);

  // Returns whether the instruction is the first to copy from a held page of the wanted level, which is then
  // the one at the cursor. Throws as a rebuild does.
  bool follow(const Instruction& instruction);
  [[nodiscard]] unsigned wanted() const { return wanted_; }
  // Of the page that is open.
  [[nodiscard]] unsigned level() const { return level_; }
  [[nodiscard]] const std::string& high() const { return highs_[level_]; }
  // It stays at the low bound of a page of the wanted level until that closes.
  [[nodiscard]] const std::string& cursor() const { return cursor_; }

 private:
  void open(const Instruction& instruction);
  bool use_held(const Instruction& instruction);

  HeldPages& held_pages_;
  unsigned wanted_;
  unsigned level_ = 0;
  std::string cursor_;
  std::array<std::string, kMaxLevel + 2> highs_;
  bool used_held_ = false;
};

// Asks the disk for the held pages of one level that the instructions will copy from, so that their reads
// overlap. It leaves any fault in the instructions, or in those pages, for the rebuild to find.
// It leaves out the leaves that have patches.
void read_ahead(InstructionReader instructions, const RebuildState& state, HeldPages& held_pages,
                unsigned level, LeafPatchReader patches = LeafPatchReader());

}  // namespace tidemark
