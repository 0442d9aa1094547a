// A child process that cannot outlive this one. Start it from the main thread.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tidemark {

struct Usage {
  double cpu_seconds = 0;
  // Given to write calls. The kernel's count of disk writes rounds up to whole folios.
  double written_bytes = 0;
  double peak_resident_bytes = 0;
  double threads = 0;
};

class Process {
 public:
  // Output is appended to `log`, or with an empty one goes where this process's does.
  Process(const std::vector<std::string>& command, const std::filesystem::path& log, int input = 0);
  Process(const Process&) = delete;
  ~Process();

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  // The exit code, or 128 plus the signal, once it has ended.
  std::optional<int> poll();
  int wait();
  [[nodiscard]] Usage usage() const;

 private:
  void reap(int options);

  pid_t pid_;
  std::optional<int> exit_code_;
};

// This process gets the signal when `parent` ends, or now if it has. A change of user or group undoes it.
void signal_at_end_of(pid_t parent, int signal);

// The last few lines of a process's log.
std::string tail_of(const std::filesystem::path& file);

}  // namespace tidemark
