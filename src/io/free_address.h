#pragma once

#include <string>

namespace tidemark {

// A loopback address with a port that nothing listens on and that outgoing connections do not use.
std::string free_address();

}  // namespace tidemark
