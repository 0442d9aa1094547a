// The RESP requests that read one version.
#pragma once

#include "node/node.h"
#include "server/resp/answering.h"

namespace tidemark::server {

// The version that an AT request names, or null for any other request. AT ... PIN also renews it.
// Throws kExpired.
SnapshotPtr pinned_for(Node& node, Arguments request);

enum class Reach : uint8_t { kNothing, kFirstKey, kKeys, kRanges, kOtherVersions };

Reach reach_of(Arguments request);

// Throws what answering it would throw for its wording, or for a range that the user may not read. Adds a
// condition for each key that it names.
Reach plan_read(Commit& commit, Arguments request, const User& user);

// Of a PIN request.
Duration pin_ttl(Arguments request);

// Appends the reply. If it throws, part of a reply may have been appended.
void answer_read(const Answering& to, Arguments request);

struct Least {
  Point point;
  std::chrono::milliseconds patience = kDefaultChangesWait;
};

// Of an ATLEAST request, which it shortens to the read.
Least take_least(Arguments& request);

// The reply of LASTCOMMIT and LASTREAD EPOCH. It is nil without an epoch.
void put_point(std::string& out, Point point, resp::Protocol protocol);

// `words` follow LASTREAD.
void put_last_read(std::string& out, LastRead read, Arguments words, resp::Protocol protocol);

// The reply of VERSION, WAITVERSION and PIN.
void put_label(std::string& out, const Label& label);

}  // namespace tidemark::server
