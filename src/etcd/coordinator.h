// A group's coordinator, as one key in an etcd cluster.
#pragma once

#include <memory>
#include <vector>

#include "etcd/gateway.h"
#include "group/coordinator.h"

namespace tidemark::etcd {

// The key is /tidemark/GROUP. Throws kInvalid for a bad URL or name, and calls no server yet.
std::unique_ptr<Coordinator> make_coordinator(const std::vector<std::string>& urls, const std::string& group,
                                              const Access& access);

}  // namespace tidemark::etcd
