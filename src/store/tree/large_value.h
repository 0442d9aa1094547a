// A large value is a small tree of its own. Each page holds pointers to parts, followed by the bytes that
// come after those parts. The shape depends on the value's size alone.
#pragma once

#include <functional>

#include "store/readable.h"

namespace tidemark {

// Makes one page from its parts and its own bytes.
using ValuePageMaker = std::function<Ref(std::span<const Ref> parts, Bytes rest)>;

Ref build_large_value(Bytes value, Geometry geometry, const ValuePageMaker& make);

// A value taken apart, for a longer one to be built on. Its full pages do not depend on its size, nor their
// hashes on their births, so that gives the very hashes of build_large_value().
struct ValuePieces {
  std::vector<Ref> full;   // the pages that hold its first bytes and nothing else, in order
  std::string rest;        // the bytes after those
  std::vector<Ref> other;  // its other pages
};
ValuePieces take_apart(const PageSource& pages, const Ref& root, size_t size);
Ref build_large_value(std::span<const Ref> full, Bytes rest, Geometry geometry, const ValuePageMaker& make);

void append_large_value(const PageSource& pages, const Ref& root, Access access, std::string& out);
// Reads only the pages of that part, which must lie within the value's `size`.
void append_large_part(const PageSource& pages, const Ref& root, size_t size, ValuePart part, Access access,
                       std::string& out);

}  // namespace tidemark
