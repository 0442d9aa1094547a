#pragma once

#include "store/checkpointer.h"
#include "store/tree/verifier.h"

namespace tidemark {

// Adds a problem to the census for each place that is not exactly one of: in the tree, dropped and waiting,
// staged, or free. Call with the tip's lock, while no checkpoint step runs.
void audit_space(TreeCensus& census, const PageFile& file, const Tip& tip, const Checkpointer& checkpointer,
                 const PlaceSet& staged);

}  // namespace tidemark
