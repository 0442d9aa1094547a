#pragma once

#include <string>

namespace tidemark {

// A loopback address with a port that nothing listens on and that outgoing connections do not use.
// Until this process ends no other caller gets it, so its server may start late, or stop and come back.
std::string free_address();

}  // namespace tidemark
