#include "transfer/bounds_walker.h"

namespace tidemark {

BoundsWalker::BoundsWalker(const RebuildState& state, HeldPages& held_pages, unsigned wanted)
    : held_pages_(held_pages), wanted_(wanted), cursor_(state.cursor) {
  for (const OpenPage& page : state.open) highs_.at(page.level) = page.range.high;
  if (!state.open.empty()) level_ = state.open.back().level;
}

bool BoundsWalker::follow(const Instruction& instruction) {
  if (opens_page(instruction.op)) {
    open(instruction);
  } else if (closes_page(instruction.op)) {
    if (level_ > kMaxLevel) fail(Code::kCorrupt, "a body closes a page that is not open");
    if (level_ >= wanted_) cursor_ = highs_[level_];
    ++level_;
    // A patch needs its leaf's parent, but not the leaf.
    return instruction.op == Op::kPatchLeaf && wanted_ > 0 && !std::exchange(used_held_, true);
  } else if (instruction.op == Op::kBegin) {
    level_ = std::min<uint64_t>(instruction.number, kMaxLevel) + 1;
    cursor_ = instruction.record.key;
    highs_[level_] = instruction.record.value;
  } else if (uses_held(instruction.op)) {
    return use_held(instruction);
  }
  return false;
}

void BoundsWalker::open(const Instruction& instruction) {
  if (level_ == 0) fail(Code::kCorrupt, "a body has a page with no place in the tree");
  if (--level_ < wanted_) return;
  highs_[level_] = held_pages_.high_bound(instruction, level_, cursor_, highs_[level_ + 1]);
  used_held_ = false;
}

bool BoundsWalker::use_held(const Instruction& instruction) {
  if (level_ <= wanted_) return !std::exchange(used_held_, true);
  if (instruction.op == Op::kCopyRest) {
    cursor_ = highs_[level_];
  } else {
    held_pages_.copy_pages(level_ - 1, instruction.number, cursor_, nullptr);
  }
  return false;
}

void read_ahead(InstructionReader instructions, const RebuildState& state, HeldPages& held_pages,
                unsigned level, LeafPatchReader patches) {
  try {
    bool patched = false;
    for (BoundsWalker walker(state, held_pages, level); !instructions.done();) {
      const Instruction instruction = instructions.skim();
      if (walker.follow(instruction) && !patched) held_pages.expect(level, walker.cursor());
      if (level == 0 && walker.level() == 0 && opens_page(instruction.op))
        patched = patches.next().has_value();
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the rebuild meets the same fault, and reports it
  }
}

}  // namespace tidemark
