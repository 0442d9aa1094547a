// The node's and the server's figures in Prometheus's text format. docs/monitoring.md lists them.
#pragma once

#include <string>

#include "server/context.h"

namespace tidemark::server {

constexpr Bytes kMetricsType = "text/plain; version=0.0.4; charset=utf-8";

std::string metrics(Context& context);

}  // namespace tidemark::server
