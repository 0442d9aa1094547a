#pragma once

#include <functional>

#include "store/tree/tree_change.h"

namespace tidemark {

// The subtrees that an old tree and a new one have over the same keys.
struct Stretch {
  std::vector<Ref> old_roots;
  std::vector<Ref> new_roots;
};

// Has `change` drop every page under the old roots that the new roots do not reach. `visit_if_new` says
// whether a page is one of the new tree's own, and is called once for each that is. The old subtrees in
// `accounted` are left alone.
void drop_replaced(const PageSource& pages, const Stretch& stretch, TreeChange& change,
                   const std::function<bool(const Ref&)>& visit_if_new, std::span<const Ref> accounted = {});

// Does the same for the upper levels of two trees, and returns the rest as stretches that share no page.
std::vector<Stretch> drop_replaced_top(const PageSource& pages, const Ref& old_root, const Ref& root,
                                       TreeChange& change,
                                       const std::function<bool(const Ref&)>& visit_if_new);

}  // namespace tidemark
