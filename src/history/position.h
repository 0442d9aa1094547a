// Where a node stands in a database's history, in a form that any other node can check.
#pragma once

#include <memory>

#include "history/signed_header.h"
#include "history/slice.h"

namespace tidemark {

using LineagePtr = std::shared_ptr<const Lineage>;

// A lineage changes only with the epoch, so a link need send it only when header.lineage_hash changes.
struct Position {
  SignedHeader header;
  LineagePtr lineage;  // never null
  SlicePtr slice;      // the one that the header names

  [[nodiscard]] const Point& point() const { return header.point; }
  [[nodiscard]] Version version() const { return header.point.version; }
  // Whether this is that state, or descends from it, whatever keys either holds.
  [[nodiscard]] bool includes(const Point& earlier) const;
  // Whether it includes that state, or dropped it on purpose.
  [[nodiscard]] bool explains(const Point& point) const {
    return includes(point) || lineage->abandons(point);
  }
  // Whether the header is signed by the primary, and names this lineage and slice. Takes about 100 µs.
  [[nodiscard]] bool authentic(const KeyRing& keys) const;

  void encode(std::string& out) const;
  // Throws as SignedHeader::decode. Check the result with authentic().
  static Position decode(ByteReader& reader);
};

// What a receiver's base is to a source's position.
enum class Relation : uint8_t {
  kSame,
  kAncestor,       // send a delta
  kOtherSlice,     // as those two, but with other keys or another definition: send a body that changes them
  kAhead,          // the source is merely behind: wait, or look elsewhere
  kAbandoned,      // a later jump in the source's history dropped the base: send a snapshot
  kSuperseding,    // a later jump in the base's history dropped the source's version: look elsewhere
  kForked,         // no jump explains the difference: the receiver keeps what it has
  kOtherDatabase,  // likewise
};

Relation relate(const Position& base, const Position& source);
// The same, but a base that the source's does not lead on from is kAbandoned if its key is overruled. The
// source's version may then be the lower.
Relation relate(const Position& base, const Position& source, const KeyRing& keys);
// Whether a rotation has told nodes to give that version up, unless the current key's history has it.
bool is_overruled(const SignedHeader& header, const KeyRing& keys);
// Up to this version, the two have the same history.
Version last_common_version(const Position& one, const Position& other);

}  // namespace tidemark
