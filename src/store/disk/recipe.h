// How a page is made from what is stored: its records, and then the patches of a pending leaf.
#pragma once

#include <boost/container/small_vector.hpp>

#include "page/ref.h"

namespace tidemark {

struct Recipe {
  uint64_t where = 0;
  boost::container::small_vector<Bytes, 2> patches{};  // newest first
};

}  // namespace tidemark
