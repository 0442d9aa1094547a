// The framing of the store's small files: a magic word, a format version, the content and a checksum.
#pragma once

#include <optional>

#include "io/disk.h"

namespace tidemark {

constexpr uint32_t kStoreFormat = 1;

std::string seal_content(Bytes magic, Bytes content);
// Nothing if the file is missing or damaged. Throws kInvalid if it is sound but of another format.
std::optional<std::string> read_sealed(Disk& disk, const Path& path, Bytes magic);

}  // namespace tidemark
