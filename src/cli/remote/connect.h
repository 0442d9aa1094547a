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

// As Client::call, for a request that changes something: if no answer comes, the error says that it may have.
Reply call_to_change(Client& client, std::span<const Bytes> words,
                     const std::function<void()>& await_reply = {});
inline Reply call_to_change(Client& client, std::initializer_list<Bytes> words) {
  return call_to_change(client, std::span(words));
}

}  // namespace tidemark::cli
