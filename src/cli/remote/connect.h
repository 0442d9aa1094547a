#pragma once

#include "cli/commands.h"
#include "client/client.h"

namespace tidemark::cli {

ClientOptions client_options(const Remote& remote);

inline Client connect(const Remote& remote) { return Client(remote.address, client_options(remote)); }
// Goes on from a standby to its primary.
Client connect_to_primary(const std::string& address, const ClientOptions& options);
inline Client connect_to_primary(const Remote& remote) {
  return connect_to_primary(remote.address, client_options(remote));
}

}  // namespace tidemark::cli
