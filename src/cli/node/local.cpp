#include "cli/node/local.h"

#include <unistd.h>

#include <array>

#include "cli/shell/files.h"

namespace tidemark::cli {

ReplicaOptions replica_options(const Local& local) {
  return {.directory = local.directory,
          .state_directory = state_directory_or_default(local.state_directory),
          .store = {.cache_bytes = size_t{128} << 20, .spare_threads = system_spare_threads()}};
}

void place_node(NodeOptions& options, const Local& local) {
  options.directory = local.directory;
  options.state_directory = state_directory_or_default(local.state_directory);
  if (!options.name.empty()) return;
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  const Path directory = system_environment().disk.canonical(local.directory);
  options.name = fmt::format("{}/{}", host.data(), directory.filename().string());
}

StopSignals::StopSignals() {
  sigemptyset(&signals_);
  sigaddset(&signals_, SIGTERM);
  sigaddset(&signals_, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
}

bool StopSignals::wait_for(std::chrono::milliseconds time) const {
  const timespec limit{.tv_sec = time.count() / 1000, .tv_nsec = time.count() % 1000 * 1'000'000};
  return sigtimedwait(&signals_, nullptr, &limit) > 0;
}

}  // namespace tidemark::cli
