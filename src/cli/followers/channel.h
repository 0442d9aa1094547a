// What `tidemark followers` and each of its children tell each other, over a socket that is the child's
// standard input. Both ends are the same program, so the messages are plain structs.
#pragma once

#include <sys/socket.h>

#include <optional>

#include "fleet/link_limits.h"

namespace tidemark {
class Node;
}

namespace tidemark::cli {

// A child's part of what the machine has.
struct Share {
  LinkLimits link;
  uint64_t cache_bytes = 0;

  bool operator==(const Share&) const = default;
};

// Twice a second, once it takes clients.
struct ChildReport {
  uint64_t received = 0;  // since it started
  uint64_t month = 0;
  uint64_t month_bytes = 0;
  uint64_t body_bytes_left = 0;  // 0 unless a body is arriving
  bool fed = false;              // it has a source
  bool late = false;             // it has a source, and is not in step
};

// A message that does not fit is dropped, since the next replaces it.
template <class Message>
bool send_on_channel(int socket, const Message& message) {
  return ::send(socket, &message, sizeof message, MSG_DONTWAIT) > 0;
}

template <class Message>
std::optional<Message> newest_on_channel(int socket) {
  std::optional<Message> newest;
  for (Message next; ::recv(socket, &next, sizeof next, MSG_DONTWAIT | MSG_TRUNC) == sizeof next;)
    newest = next;
  return newest;
}

// The child's side: it reports, and takes any new share.
void answer_supervisor(Node& node);

}  // namespace tidemark::cli
