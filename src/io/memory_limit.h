// How much memory this process can count on.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidemark {

// The machine's memory, or the tightest limit of this process's control groups if that is less. `root` holds
// proc/ and sys/.
uint64_t usable_memory_bytes(const std::filesystem::path& root = "/");

// What it has now, without the files that it maps.
uint64_t resident_bytes();

}  // namespace tidemark
