// Shell commands that undo a change to the system. Another process runs them once this object is destroyed,
// or the benchmark has been killed.
#pragma once

#include <fmt/ranges.h>

#include <cstdio>
#include <cstring>
#include <memory>
#include <string>

#include "base/error.h"
#include "io/process.h"

namespace tidemark::bench {

inline std::string for_shell(const std::string& text) {
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return word + "'";
}

inline void run_or_fail(const std::vector<std::string>& command, const std::filesystem::path& log) {
  if (Process(command, log).wait() != 0)
    fail(Code::kIo, "`{}` failed:\n{}", fmt::join(command, " "), tail_of(log));
}

class Cleanup {
 public:
  // NOLINTNEXTLINE(cert-env33-c): the command is fixed
  Cleanup()
      : shell_(popen(R"sh(exec setsid -w sh -c 'trap "" INT TERM HUP; eval "$(cat)"')sh", "we"), pclose) {
    if (!shell_) fail(Code::kIo, "cannot start a shell: {}", std::strerror(errno));
  }

  void add(const std::string& command) {
    fmt::print(shell_.get(), "{}\n", command);
    std::fflush(shell_.get());
  }

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> shell_;
};

}  // namespace tidemark::bench
