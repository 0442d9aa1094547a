// The RESP request CHANGES.
#pragma once

#include "resp/writer.h"
#include "server/reader.h"
#include "server/resp_arguments.h"

namespace tidemark::server {

// Of the words after the command.
ChangesRequest parse_changes(Arguments words);

// Appends the reply, or throws and appends nothing.
void answer_changes(const Snapshot& snapshot, const ChangesQuery& query, Reader& reader,
                    resp::Protocol protocol, std::string& out);

}  // namespace tidemark::server
