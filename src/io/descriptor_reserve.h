// Opens files so that the rest of the process cannot endanger them.
#pragma once

#include <filesystem>

#include "io/descriptor.h"

namespace tidemark {

// As open(2) with mode 0600, so negative with errno set if it fails. Never 0, 1 or 2, where a program that
// has closed its standard streams would print into the file. Draws on the reserve if no descriptor is left.
Descriptor open_descriptor(const std::filesystem::path& path, int flags);

// Sets some descriptors aside, so that a crowd of connections cannot keep the log from its next file. A
// server calls it at its start, and then regularly to replace those that were used.
void fill_descriptor_reserve();

// A file that lacks a descriptor fails with kNoSpace, since that too passes and has changed nothing. These
// tell it from a full disk, for a few seconds after each such failure. Descriptors are the whole process's.
void note_out_of_descriptors();
bool lately_out_of_descriptors();
constexpr const char* kOutOfDescriptors =
    "this node has run out of file descriptors; raise its open-file limit, and writes resume by themselves";

// Whether a socket must give that descriptor back at once. The lowest free one is always given out, so the
// highest that the open-file limit allows stay free for files.
bool is_kept_for_files(int descriptor);

}  // namespace tidemark
