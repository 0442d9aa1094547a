#pragma once

#include "cli/commands.h"
#include "client/client.h"

namespace tidemark::cli {

ClientOptions client_options(const Remote& remote);

inline Client connect(const Remote& remote) { return Client(remote.address, client_options(remote)); }

}  // namespace tidemark::cli
