// Attends to the process while its main thread opens the node, which takes long after a crash.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

namespace tidemark::cli {

// While it exists, the log says every few seconds that the start goes on. A request to stop is left for the
// main thread if that is soon done, and otherwise ends the process. Make it after ServerProcess.
class StartWatch {
 public:
  // Calls `when_slow` once, on a thread of its own, unless it is destroyed within a second.
  StartWatch(const std::filesystem::path& directory, std::function<void()> when_slow);

 private:
  std::jthread thread_;
};

}  // namespace tidemark::cli
