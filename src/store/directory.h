// The files that make up a store, and their creation and removal.
#pragma once

#include "io/environment.h"
#include "store/snapshot.h"

namespace tidemark {

constexpr const char* kDataFile = "data";
constexpr const char* kLogStem = "log";
constexpr const char* kCommitIdsStem = "ids";
constexpr const char* kBallastFile = "ballast";
constexpr const char* kStagingFile = "staging";
constexpr const char* kReceivedFile = "staging.chunks";  // a follower's, which goes with its store

// Whether it names a file of the log with this stem.
bool is_numbered(std::string_view name, std::string_view stem);

// Opens the data file and takes the directory's lock. Throws kInvalid if there is no store, or it is in use.
std::unique_ptr<File> lock_store(Disk& disk, const Path& directory);

// Takes back the mark of a Store::destroy that stopped before the headers went, or their loss would be taken
// for its work.
void unmark_discarded(File& data);

// What Store::destroy would give back to the file system.
uint64_t occupied_by_store(Disk& disk, const Path& directory);

}  // namespace tidemark
