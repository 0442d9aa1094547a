// Slices and tokens as JSON.
#pragma once

#include <boost/json/value.hpp>

#include "history/slice.h"
#include "status/follower_row.h"
#include "status/token_row.h"

namespace tidemark::server {

inline boost::json::value name_or_null(const std::string& slice) {
  return slice.empty() ? boost::json::value() : boost::json::value(slice);
}
// Its name and ranges, or null.
boost::json::value describe_slice(const SlicePtr& slice);
// In order of name, each with its followers. All their ranges might not fit a reply.
std::string slices_json(std::vector<SlicePtr> slices, const std::vector<FollowerRow>& fleet);
std::string tokens_json(const std::vector<TokenRow>& tokens);

}  // namespace tidemark::server
