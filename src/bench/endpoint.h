#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace tidemark::bench {

// A node as its clients see it.
struct Endpoint {
  std::string name;
  std::string address;
  ClientOptions options;
  std::vector<std::string> slice;  // the prefixes of the keys that it holds, or none for all

  [[nodiscard]] Client connect() const { return Client(address, options); }
};

}  // namespace tidemark::bench
