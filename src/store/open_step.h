// A step whose pages are made in memory over a long time, without the lock of the tip. Nothing may move the
// tip meanwhile.
#pragma once

#include "store/tip.h"
#include "store/tree/tree_builder.h"

namespace tidemark {

struct OpenStep {
  OpenStep(PageFile& file, const Tip::State& tip)
      : base(tip.snapshot), change(file, tip.generation + 1), draft(*base, change) {
    draft.expect_hashing();
  }

  SnapshotPtr base;
  TreeChange change;
  MemoryDraft draft;
};

}  // namespace tidemark
