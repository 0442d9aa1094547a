// The records of one key range, with the pages above them, so that a root hash proves that they are all there
// and right. It is for a node that holds no page of that version, and so cannot rebuild a body.
#pragma once

#include <map>
#include <string>

#include "store/snapshot.h"

namespace tidemark {

using Records = std::map<std::string, std::string, std::less<>>;

// Appends the proof. Throws kCorrupt for a bad page, or if `out` grows past `most_bytes`.
void prove_range(const Snapshot& snapshot, const KeyRange& range, size_t most_bytes, std::string& out);

// Throws kCorrupt unless the proof is of that range in a tree with that root.
Records read_proven_range(Bytes proof, const KeyRange& range, const Digest& root, Geometry geometry);

// Likewise for one page, which its own hash proves. The result's pointers name no place.
void prove_page(const PageSource& pages, const Ref& ref, std::string& out);
PageHandle read_proven_page(Bytes proof, const Digest& hash, Geometry geometry);

}  // namespace tidemark
