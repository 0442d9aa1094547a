#include <fcntl.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "cli/command_line.h"
#include "cli/exit_code.h"
#include "cli/node/free_memory.h"
#include "cli/node/log_writer.h"
#include "cli/shell/files.h"
#include "cli/shell/text.h"
#include "io/first_process.h"

namespace tidemark::cli {
namespace {

// Or the next file or socket would take a closed stream's number, and be printed into. Using these still
// fails.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0 && open("/", O_PATH) != stream) std::_Exit(kExitFailed);
  }
}

std::string reason_for(const std::exception& error) {
  // All that std::thread says when it cannot start one.
  if (const auto* system = dynamic_cast<const std::system_error*>(&error);
      system != nullptr && system->code() == std::errc::resource_unavailable_try_again) {
    return "cannot start a thread; raise the limits on tasks and memory";
  }
  if (dynamic_cast<const std::bad_alloc*>(&error) == nullptr) return without_controls(error.what());
  return "out of memory; raise the limit on it, or lower --cache-mb";
}

// No thread can go on from here, and ending at once is as safe as any crash.
[[noreturn]] void end_on_uncaught() {
  try {
    if (const std::exception_ptr thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::exception& error) {
    say_last_words(reason_for(error));
  }
  std::abort();
}

void prepare_process() {
  let_signals_end_first_process();
  occupy_closed_streams();
  note_inherited_descriptors();
  std::set_terminate(end_on_uncaught);

  // Both then come back as errors from the write itself.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);

  tidemark::cli::set_up_heap();

  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);

  spdlog::set_default_logger(spdlog::stderr_color_mt("tidemark"));
  set_log_format();
}

int report(const std::exception& error, int code) {
  std::fflush(stdout);
  say_last_words(reason_for(error));
  return code;
}

// It is a program of its own beside this one, so that a server carries none of it.
[[noreturn]] void become_benchmark(char** arguments) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidemark-bench");
  arguments[0] = program.data();
  execv(program.c_str(), arguments);
  fail(Code::kInvalid, "cannot run {}: {}", program, std::strerror(errno));
}

int run(int argc, char** argv) {
  prepare_process();
  try {
    if (argc > 1 && Bytes(argv[1]) == "bench") become_benchmark(argv + 1);
    const int code = run_command_line(argc, argv);
    if (std::fflush(stdout) != 0) fail(Code::kIo, "cannot write to standard output");
    return code;
  } catch (const Error& error) {
    return report(error, exit_code(error.code()));
  } catch (const std::exception& error) {
    return report(error, kExitFailed);
  }
}

}  // namespace
}  // namespace tidemark::cli

int main(int argc, char** argv) { return tidemark::cli::run(argc, argv); }
