#include "transfer/read_ahead.h"

namespace tidemark {
namespace {

// Follows a chunk's bounds down to one level. That reads held pages only above the level.
class Scout {
 public:
  Scout(const RebuildState& state, Holdings& holdings, unsigned wanted)
      : holdings_(holdings), wanted_(wanted), cursor_(state.cursor) {
    for (const OpenPage& page : state.open) highs_.at(page.level) = page.range.high;
    if (!state.open.empty()) level_ = state.open.back().level;
  }

  // Returns whether to go on.
  bool follow(const Instruction& instruction) {
    switch (instruction.op) {
      case Op::kBegin:
        level_ = std::min<uint64_t>(instruction.number, kMaxLevel) + 1;
        cursor_ = instruction.record.key;
        highs_[level_] = instruction.record.value;
        return true;
      case Op::kOpen:
      case Op::kOpenLast:
      case Op::kOpenAsHeld:
      case Op::kOpenBefore:
        return open(instruction);
      case Op::kClose:
      case Op::kCloseAged:
        if (level_ >= wanted_) cursor_ = highs_[level_];
        return ++level_ < highs_.size();
      case Op::kWritten:
      case Op::kKeyPrefix:
      case Op::kLiteral:
        return true;
      default:
        use_held(instruction);
        return true;
    }
  }

 private:
  bool open(const Instruction& instruction) {
    if (level_ == 0) return false;
    if (--level_ < wanted_) return true;
    highs_[level_] = holdings_.high_bound(instruction, level_, cursor_, highs_[level_ + 1]);
    asked_ = false;
    return true;
  }

  void use_held(const Instruction& instruction) {
    if (level_ <= wanted_) {
      if (!std::exchange(asked_, true)) holdings_.prefetch(wanted_, cursor_);
    } else if (instruction.op == Op::kCopyRest) {
      cursor_ = highs_[level_];
    } else {
      holdings_.copy_pages(level_ - 1, instruction.number, cursor_, nullptr);
    }
  }

  Holdings& holdings_;
  unsigned wanted_;
  unsigned level_ = 0;  // of the page that is open
  std::string cursor_;  // stays at the low bound of a page of the wanted level until that closes
  std::array<std::string, kMaxLevel + 2> highs_;
  bool asked_ = false;
};

}  // namespace

void read_ahead(const ChunkParts& chunk, const RebuildState& state, Holdings& holdings) {
  try {
    for (const unsigned level : {1U, 0U}) {
      Scout scout(state, holdings, level);
      for (InstructionReader reader(chunk); !reader.done() && scout.follow(reader.next());) {
      }
    }
  } catch (const Error&) {
    // The rebuild meets the same fault, and reports it.
  }
}

}  // namespace tidemark
