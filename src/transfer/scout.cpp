#include "transfer/scout.h"

namespace tidemark {

Scout::Scout(const RebuildState& state, Holdings& holdings, unsigned wanted)
    : holdings_(holdings), wanted_(wanted), cursor_(state.cursor) {
  for (const OpenPage& page : state.open) highs_.at(page.level) = page.range.high;
  if (!state.open.empty()) level_ = state.open.back().level;
}

bool Scout::follow(const Instruction& instruction) {
  if (opens_page(instruction.op)) {
    open(instruction);
  } else if (closes_page(instruction.op)) {
    if (level_ > kMaxLevel) fail(Code::kCorrupt, "a body closes a page that is not open");
    if (level_ >= wanted_) cursor_ = highs_[level_];
    ++level_;
  } else if (instruction.op == Op::kBegin) {
    level_ = std::min<uint64_t>(instruction.number, kMaxLevel) + 1;
    cursor_ = instruction.record.key;
    highs_[level_] = instruction.record.value;
  } else if (uses_held(instruction.op)) {
    return use_held(instruction);
  }
  return false;
}

void Scout::open(const Instruction& instruction) {
  if (level_ == 0) fail(Code::kCorrupt, "a body has a page with no place in the tree");
  if (--level_ < wanted_) return;
  highs_[level_] = holdings_.high_bound(instruction, level_, cursor_, highs_[level_ + 1]);
  used_held_ = false;
}

bool Scout::use_held(const Instruction& instruction) {
  if (level_ <= wanted_) return !std::exchange(used_held_, true);
  if (instruction.op == Op::kCopyRest) {
    cursor_ = highs_[level_];
  } else {
    holdings_.copy_pages(level_ - 1, instruction.number, cursor_, nullptr);
  }
  return false;
}

void read_ahead(InstructionReader instructions, const RebuildState& state, Holdings& holdings,
                unsigned level) {
  try {
    for (Scout scout(state, holdings, level); !instructions.done();) {
      if (scout.follow(instructions.next())) holdings.prefetch(level, scout.cursor());
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the rebuild meets the same fault, and reports it
  }
}

}  // namespace tidemark
