// The status's `delay`: why a follower is behind, in a word and in a sentence, and for how much longer.
#pragma once

#include <boost/json/object.hpp>

#include "status/node_status.h"

namespace tidemark::server {

boost::json::object describe_delay(const NodeStatus& node);
boost::json::object describe_delay(const FollowerRow& row);

}  // namespace tidemark::server
