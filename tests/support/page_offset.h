#pragma once

#include "store/disk/file_layout.h"

namespace tidemark {

// A byte of the data file without which this copy of a stored page cannot be read.
inline uint64_t byte_of(const Ref& ref, Geometry geometry = {512}, unsigned copy = 0) {
  const Extent record = FileLayout(geometry).extent(ref.where, copy);
  return record.offset + std::min<uint64_t>(record.size / 2, 40);
}

}  // namespace tidemark
