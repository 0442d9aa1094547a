#include "io/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/error.h"

namespace tidemark {
namespace {

// The number after `name` in a file of /proc, or 0.
double proc_field(pid_t pid, std::string_view file, std::string_view name) {
  std::ifstream in(fmt::format("/proc/{}/{}", pid, file));
  double value = 0;
  for (std::string word; in >> word;) {
    if (word == name && in >> value) break;
  }
  return value;
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const std::filesystem::path& log, int input) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  pid_ = fork();
  if (pid_ < 0) fail(Code::kIo, "cannot start {}: {}", command.front(), std::strerror(errno));
  if (pid_ > 0) return;
  signal_at_end_of(parent, SIGKILL);
  dup2(input, STDIN_FILENO);
  if (!log.empty()) {
    const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    dup2(output, STDOUT_FILENO);
    dup2(output, STDERR_FILENO);
  }
  closefrom(STDERR_FILENO + 1);  // or the child would hold the links' sockets open
  execvp(arguments.front(), arguments.data());
  perror(arguments.front());
  _exit(127);
}

Process::~Process() {
  signal(SIGKILL);
  wait();
}

void Process::signal(int number) const {
  if (!exit_code_) kill(pid_, number);
}

void Process::reap(int options) {
  int status = 0;
  if (exit_code_ || waitpid(pid_, &status, options) != pid_) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

std::optional<int> Process::poll() {
  reap(WNOHANG);
  return exit_code_;
}

int Process::wait() {
  while (!exit_code_) reap(0);
  return *exit_code_;
}

Usage Process::usage() const {
  clockid_t clock{};
  timespec cpu{};
  if (clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &cpu);
  return {.cpu_seconds = static_cast<double>(cpu.tv_sec) + static_cast<double>(cpu.tv_nsec) / 1e9,
          .written_bytes = proc_field(pid_, "io", "wchar:"),
          .peak_resident_bytes = proc_field(pid_, "status", "VmHWM:") * 1024,
          .threads = proc_field(pid_, "status", "Threads:")};
}

void signal_at_end_of(pid_t parent, int signal) {
  prctl(PR_SET_PDEATHSIG, signal);
  if (getppid() != parent) kill(getpid(), signal);
}

std::string tail_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::deque<std::string> lines;
  for (std::string line; std::getline(in, line);) {
    lines.push_back(line);
    if (lines.size() > 8) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace tidemark
