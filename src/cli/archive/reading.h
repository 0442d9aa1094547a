// What `verify`, `restore` and `diff` do with an archive.
#pragma once

#include "archive/choice.h"
#include "archive/directory.h"

namespace tidemark::cli {

bool is_archive(const Path& path);
// Standard input, as "-", or anything else that cannot be read twice.
bool is_pipe(const Path& path);
// Every time ago of one command counts from the same moment.
archive::When parse_when(const std::string& text);

// A backup in a file or a pipe, or the point of an archive that `at` names: without one, the newest. Says
// which that is.
BackupSource choose_backup(const Path& path, const std::optional<std::string>& at,
                           const std::vector<FileKey>& keys);

// Lists the points, and throws kCorrupt if a file is damaged or missing.
void verify_archive(const Path& directory, const std::vector<FileKey>& keys);

}  // namespace tidemark::cli
