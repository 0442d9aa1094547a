// A member's part of its status.
#pragma once

#include <boost/json/object.hpp>

#include "status/node_status.h"

namespace tidemark::server {

// Adds nothing for a node that is in no group.
void add_group_status(boost::json::object& json, const NodeStatus& node);

}  // namespace tidemark::server
