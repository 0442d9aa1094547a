// How many threads are worth running at once.
#pragma once

#include <filesystem>
#include <optional>

namespace tidemark {

// The cores that this process may use, by its affinity and its control groups' quotas, as at the first call.
// std::thread::hardware_concurrency() counts the machine's, of which a container may get one.
unsigned usable_cores();

// The tightest quota of this process's control groups, in whole cores, rounded up. `root` holds proc/ and
// sys/.
std::optional<unsigned> quota_in_cores(const std::filesystem::path& root);

}  // namespace tidemark
