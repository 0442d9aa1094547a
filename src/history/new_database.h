// Whether a database has yet to give out a version. Its files cannot say, since a snapshot from before its
// first commit looks the same afterwards. So the machine that made it keeps that in memory.
#pragma once

#include "history/credentials.h"

namespace tidemark {

void mark_as_new(Disk& disk, const PrimaryKey& key);
// True once at most.
bool claim_as_new(Disk& disk, const PrimaryKey& key);

}  // namespace tidemark
