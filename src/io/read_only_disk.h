// A view of a disk that leaves it as it is, for code that tidies up while it opens what it is only to read.
// Every change succeeds and has no effect, so nothing that is written can be read back.
#pragma once

#include "io/disk.h"

namespace tidemark {

std::unique_ptr<Disk> make_read_only_disk(Disk& disk);
// What such a disk gives in place of a new file.
std::unique_ptr<File> make_empty_file();

}  // namespace tidemark
