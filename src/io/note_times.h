// Notes lie in places such as /var/tmp, which are cleared of files that seem old. So they bear a time far
// ahead, in a way that no reader undoes.
#pragma once

#include "io/disk.h"

namespace tidemark {

// Whether the file's times are still as date_ahead() left them.
bool is_dated_ahead(const Path& path);
// Of a file, or a symbolic link itself. Returns false and sets errno if it cannot.
bool date_ahead(const Path& path);
// Where the file system has a flag for it, no read changes the file's time of access from now on, even under
// the mount option strictatime.
void freeze_access_time(int descriptor);

}  // namespace tidemark
