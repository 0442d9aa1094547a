// The RESP request CHANGES.
#pragma once

#include "server/resp/answering.h"

namespace tidemark::server {

// Of the words after the command.
ChangesRequest parse_changes(Arguments words);

// Appends the reply, or throws and appends nothing. It must read from a snapshot.
void answer_changes(const Answering& to, Arguments words);

}  // namespace tidemark::server
