#pragma once

namespace tidemark {

// Differs in a forked child from what it was in the parent, whose threads the child lacks.
unsigned fork_depth();

}  // namespace tidemark
