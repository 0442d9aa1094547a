// The RESP requests SCAN and KEYS. Each takes the words after the command.
#pragma once

#include "server/resp/answering.h"

namespace tidemark::server {

void answer_scan(const Answering& to, Arguments words);
void answer_keys(const Answering& to, Arguments words);

// A scan through a follower may be answered there at one call and by the primary at the next. So the follower
// keeps all its cursors, and between the two a cursor is the key itself.
std::string cursor_for_primary(Bytes cursor, ScanCursors& cursors);
// Appends the primary's reply to such a SCAN, as the client is to have it.
void put_primarys_scan(std::string& out, Bytes reply, ScanCursors& cursors);
// The same for EXEC's reply, which has such replies at those places, in ascending order.
void put_primarys_scans(std::string& out, Bytes reply, std::span<const size_t> places, ScanCursors& cursors);

}  // namespace tidemark::server
