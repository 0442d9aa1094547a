#include <malloc.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "bench/bench.h"
#include "cli/command_line.h"
#include "cli/exit_code.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

void prepare_process() {
  // Both then come back as errors from the write itself.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);

  // Each thread's arena keeps this much free at its top, for good, and in time every arena sees a peak. Left
  // alone, glibc would raise both to tens of MB after the first large value.
  mallopt(M_MMAP_THRESHOLD, 2 << 20);
  mallopt(M_TRIM_THRESHOLD, 512 << 10);
  // Each burst of threads would add arenas, up to eight for each core, and each keeps memory that no trim
  // returns. Fewer than this slowed commits.
  mallopt(M_ARENA_MAX, 16);

  rlimit open_files{};
  getrlimit(RLIMIT_NOFILE, &open_files);
  open_files.rlim_cur = open_files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &open_files);

  spdlog::set_default_logger(spdlog::stderr_color_mt("tidemark"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
}

int report(const std::exception& error, int code) {
  std::fflush(stdout);
  std::fprintf(stderr, "tidemark: %s\n", without_controls(error.what()).c_str());
  return code;
}

int run(int argc, char** argv) {
  prepare_process();
  try {
    if (argc > 1 && Bytes(argv[1]) == "bench") return bench::run(argc - 1, argv + 1);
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
