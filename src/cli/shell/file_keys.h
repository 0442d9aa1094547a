// The keys that --encrypt-to and --decrypt-key-file name. Each error names its file.
#pragma once

#include "io/disk.h"
#include "replica/file_key.h"

namespace tidemark::cli {

std::vector<Recipient> read_recipients(const std::vector<Path>& files);
std::vector<FileKey> read_file_keys(const std::vector<Path>& files);

}  // namespace tidemark::cli
