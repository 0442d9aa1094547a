#pragma once

#include <functional>

#include "store/tree/tree_change.h"

namespace tidemark {

// Has `change` drop every page under `old_root` that `root` does not reach. `visit_if_new` says whether a
// page is one of the new tree's own, and is called once for each that is.
void drop_replaced(const PageSource& pages, const Ref& old_root, const Ref& root, TreeChange& change,
                   const std::function<bool(const Ref&)>& visit_if_new);

}  // namespace tidemark
