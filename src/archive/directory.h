// Reading an archive. There is no index: each file says what it is and what it needs, so any part of a copy
// is an archive. It takes no lock, and its writer may be running.
#pragma once

#include "archive/points.h"
#include "replica/offline/backup_source.h"
#include "replica/offline/signed_file.h"

namespace tidemark::archive {

// Empty. Its writer holds its lock.
constexpr std::string_view kLockFile = "archive.lock";
// After a file's name, for an empty one: the disk was full, so points expired that this file still expects.
constexpr std::string_view kFullMark = ".full";

bool is_archive(Disk& disk, const Path& directory);
// From the two ends of each file.
Points read_points(Disk& disk, const Path& directory);
ArchivePoint read_point(Disk& disk, const Path& directory, const FileName& name);
// Reads all of a file, and returns what is wrong with it, if anything. Without keys, it checks only the
// checksums of an encrypted one. Throws WrongKey.
std::string check_file(Disk& disk, const Path& directory, const FileName& name,
                       const SignedFile::BytesRead& progress, const std::vector<FileKey>& keys = {});

// The files of that point, with the revocations of every later one too, so that going back lets no stolen
// token in again. Throws kCorrupt if one that it needs is missing or cannot be read, and WrongKey.
BackupSource source_of(Disk& disk, const Path& directory, const Points& points, PointId id,
                       const std::vector<FileKey>& keys = {});

}  // namespace tidemark::archive
