#pragma once

#include "store/checkpointer.h"
#include "store/tree/verifier.h"

namespace tidemark {

// Adds a problem to the census wherever the header, the free space and the tree disagree about a segment.
// Call with the tip's lock, while no checkpoint step runs.
void audit_space(TreeCensus& census, PageFile& file, const Tip& tip, const Checkpointer& checkpointer);

}  // namespace tidemark
