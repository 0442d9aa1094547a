#pragma once

#include <boost/json/value.hpp>

#include "page/cell.h"

namespace tidemark::cli {

// Of a slice as a node describes it.
std::vector<KeyRange> ranges_of(const boost::json::value& slice);
// Its name and first ranges on one line. Empty for null.
std::string slice_text(const boost::json::value& slice);

}  // namespace tidemark::cli
