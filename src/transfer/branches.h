// Finds the parts of a chunk that can be rebuilt apart from the rest. A branch is a subtree that opens and
// closes within the chunk. Its instructions depend only on its key range, which a BoundsWalker works out
// without building anything.
#pragma once

#include "transfer/held_pages.h"
#include "transfer/instruction.h"

namespace tidemark {

struct Branch {
  Subtree subtree;           // its ref is set once it has been built
  InstructionReader inside;  // from after its opening, up to and including its close
  InstructionReader after;   // the rest of the chunk
};

// Neighbouring branches, for one thread.
using BranchList = std::vector<Branch>;

// Gives about `count` branch lists of like size, in key order. The pages above them are left out. Any fault
// in the chunk ends the list early, and is left for the rebuild to find.
std::vector<BranchList> find_branch_lists(const ChunkParts& chunk, const RebuildState& state,
                                          HeldPages& held_pages, Geometry geometry, size_t count);

}  // namespace tidemark
