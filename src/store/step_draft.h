// A step whose pages are being made in memory. Nothing may move the tip meanwhile.
#pragma once

#include "store/tip.h"
#include "store/tree/tree_builder.h"

namespace tidemark {

struct StepDraft {
  StepDraft(PageFile& file, const Tip::State& tip, bool lists)
      : base(tip.snapshot), change(file, tip.generation + 1), lists(lists) {}

  SnapshotPtr base;
  TreeChange change;
  const bool lists;
  StepLister lister{*base, change};
  MemoryDraft draft{*base, change, lists ? &lister : nullptr};
};

}  // namespace tidemark
