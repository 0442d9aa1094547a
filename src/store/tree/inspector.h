// Rereads stored pages in key order, to find damage before a read does.
#pragma once

#include "store/damage.h"
#include "store/disk/page_file.h"
#include "store/draft.h"

namespace tidemark {

struct Inspection {
  std::vector<Damage> damage;
  std::optional<std::string> resume_at;  // unset if the walk reached the last key
};

// Starts with the leaf that holds `from`, and ends with the leaf at which `pages` have been read.
Inspection inspect(PageFile& file, const Snapshot& snapshot, Bytes from, size_t pages);

// Whether the tree still points to that very copy of the page.
bool is_in_tree(const Snapshot& snapshot, const Damage& damage);

// A root equal to the base's in every hashed byte, with `replacement` in the damaged page's place.
Ref graft_subtree(Draft& draft, const Damage& damage, const Ref& replacement);

}  // namespace tidemark
