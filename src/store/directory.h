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

// Makes an empty tree, born at the label's version. Refuses a directory that holds a store, or another
// program's file under a name of ours.
void create_store(Environment environment, const Path& directory, Geometry geometry, const Label& label);
bool store_exists(Disk& disk, const Path& directory);
// Throws kCorrupt if a directory with no store has the pages or the log of one, which a new one would erase.
void require_no_remains(Disk& disk, const Path& directory);
// What the last checkpoint saved. It takes no lock and changes nothing, and throws as opening does.
struct SavedStore {
  Label label;
  uint32_t salt = 0;  // random, and the same in each copy of the directory
};
SavedStore peek_store(Disk& disk, const Path& directory);
// Removes a closed store's files, and no others.
void destroy_store(Disk& disk, const Path& directory);
// Likewise, and makes one at version 0. What else lay beside a store is ours, however damaged.
void recreate_store(Environment environment, const Path& directory, Geometry geometry);

// The folder inside a directory in which a store is built to take the place of the directory's own.
Path replacement_in(const Path& directory);
// Both stores must be closed. A crash leaves the old store, or none, or the new one.
void take_replacement(Disk& disk, const Path& directory);
// Does nothing if there is none. Opening the directory's own store does this too.
void remove_replacement(Disk& disk, const Path& directory);

// Whether it names a file of the log with this stem.
bool is_numbered(std::string_view name, std::string_view stem);

// Opens the data file and takes the directory's lock. Throws kInvalid if there is no store, or it is in use.
std::unique_ptr<File> lock_store(Disk& disk, const Path& directory);

// Takes back the mark of a destroy_store that stopped before the headers went, or their loss would be taken
// for its work.
void unmark_discarded(File& data);

// What destroy_store would give back to the file system.
uint64_t occupied_by_store(Disk& disk, const Path& directory);

}  // namespace tidemark
