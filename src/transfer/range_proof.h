// The records of one key range, with the pages above them, so that a root hash proves that they are all there
// and right. It is for a node that holds no page of that version, and so cannot rebuild a body.
#pragma once

#include <map>
#include <string>

#include "store/snapshot.h"

namespace tidemark {

using Records = std::map<std::string, std::string, std::less<>>;

struct ProvenRange {
  Records records;
  std::vector<Version> written;  // the version that put each of those
  std::vector<KeyRange> gaps;    // of which the proof says nothing, in order; they may reach beyond the range
};

// Appends the proof. It leaves out each bad page, and all that follows once `out` has `most_bytes`.
void prove_range(const Snapshot& snapshot, const KeyRange& range, size_t most_bytes, std::string& out);

// Throws kCorrupt unless the proof is of that range in a tree with that root.
ProvenRange read_proven_range(Bytes proof, const KeyRange& range, const Digest& root, Geometry geometry);

// A range that holds no other key, and whose bounds a page can have.
KeyRange range_of_key(const std::string& key, Geometry geometry);

// A proof of one page, which its own hash proves. The result's pointers name no place.
void prove_page(const PageSource& pages, const Ref& ref, std::string& out);
PageHandle read_proven_page(Bytes proof, const Digest& hash, Geometry geometry);

}  // namespace tidemark
