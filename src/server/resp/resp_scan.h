// The RESP requests SCAN and KEYS. Each takes the words after the command.
#pragma once

#include "server/resp/answering.h"

namespace tidemark::server {

void answer_scan(const Answering& to, Arguments words);
void answer_keys(const Answering& to, Arguments words);

}  // namespace tidemark::server
