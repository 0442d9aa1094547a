// A whole subtree as bytes, for the log: a grafted page has to be there when the commits to it are replayed.
#pragma once

#include "store/draft.h"

namespace tidemark {

void write_subtree(std::string& out, const PageSource& pages, const Ref& root);
// Makes the same pages again.
Ref read_subtree(ByteReader& reader, Draft& draft);

}  // namespace tidemark
