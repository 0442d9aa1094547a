#include "bench/process.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>
#include <random>

#include "base/error.h"

namespace tidemark::bench {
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

bool can_listen_on(uint16_t port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const std::filesystem::path& log) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  pid_ = fork();
  if (pid_ < 0) fail(Code::kIo, "cannot start {}: {}", command.front(), std::strerror(errno));
  if (pid_ > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int output = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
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

double directory_bytes(const std::filesystem::path& directory) {
  double bytes = 0;
  std::error_code vanished;
  for (std::filesystem::recursive_directory_iterator entry(directory, vanished), end; entry != end;
       entry.increment(vanished)) {
    struct stat status{};
    if (stat(entry->path().c_str(), &status) == 0) bytes += static_cast<double>(status.st_blocks) * 512;
  }
  return bytes;
}

std::string free_address() {
  constexpr unsigned kFirstPort = 10'000;
  constexpr unsigned kPorts = 22'000;
  static unsigned next = std::random_device()() % kPorts;
  for (unsigned tries = 0; tries < kPorts; ++tries) {
    const auto port = static_cast<uint16_t>(kFirstPort + next++ % kPorts);
    if (can_listen_on(port)) return fmt::format("127.0.0.1:{}", port);
  }
  fail(Code::kIo, "there is no free port on the loopback address");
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

}  // namespace tidemark::bench
