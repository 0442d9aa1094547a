#pragma once

#include <string>

#include "client/client.h"

namespace tidemark::bench {

// A node as its clients see it.
struct Endpoint {
  std::string name;
  std::string address;
  ClientOptions options;

  [[nodiscard]] Client connect() const { return Client(address, options); }
};

}  // namespace tidemark::bench
