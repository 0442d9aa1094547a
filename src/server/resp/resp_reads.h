// The RESP requests that read one version: READ, RANGE, CHANGES, VERSION and AT.
#pragma once

#include "node/node.h"
#include "resp/writer.h"
#include "server/reader.h"
#include "server/resp_arguments.h"

namespace tidemark::server {

// The version that an AT request names, or null for any other request. AT ... PIN also renews it.
// Throws kExpired.
SnapshotPtr pinned_for(Node& node, Arguments request);

// Throws what answering it would throw for its wording alone.
void check_read(Arguments request);

// Of a PIN request.
Duration pin_ttl(Arguments request);

// Appends the reply. If it throws, part of a reply may have been appended.
void answer_read(const Snapshot& snapshot, Arguments request, Reader& reader, resp::Protocol protocol,
                 std::string& out);

// Begins an array of that many elements with the version and the restore id.
void put_head(std::string& out, size_t elements, const Label& label);
// The reply of VERSION, WAITVERSION and PIN.
void put_label(std::string& out, const Label& label);

}  // namespace tidemark::server
