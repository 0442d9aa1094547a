// Applies many puts and erases on several threads, with exactly the result of applying them in order.
// Operations under different pages of one level commute for as long as none of those pages splits or merges,
// so each such page's operations form a part that one thread runs in order.
#pragma once

#include "store/options.h"
#include "store/tree/tree_editor.h"

namespace tidemark {

struct KeyEdit {
  Bytes key;
  Bytes value;
  Version version;
  char* erased;  // null for a put; otherwise set to '1' if the key was there, else '0'
};

// Whether the tree is tall enough to have parts.
bool has_parts(const PageSource& pages, const Ref& root);

// Returns false if a part reached beyond its page or met damage. The change must then be abandoned.
// `chore` runs beside the largest part, which the other threads would otherwise wait for.
bool edit_in_parallel(PageFile& file, TreeChange& change, TreeEditor& editor, std::span<const KeyEdit> edits,
                      SpareThreads threads, const std::function<void()>& chore);

}  // namespace tidemark
