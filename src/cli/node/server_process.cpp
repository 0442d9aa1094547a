#include "cli/node/server_process.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "cli/node/free_memory.h"
#include "io/descriptor_reserve.h"
#include "io/posix_disk.h"

namespace tidemark::cli {
namespace {

constexpr timespec kReviewEvery{.tv_nsec = 500'000'000};
constexpr unsigned kReviewsPerTrim = 20;

// Each would otherwise kill the process without a word. SIGQUIT still does, for a core dump.
sigset_t hold_back_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal :
       {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2, SIGXCPU, SIGPWR, SIGALRM, SIGVTALRM, SIGIO})
    sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // A terminal would freeze a background job for a log line.
  std::ignore = std::signal(SIGTTOU, SIG_IGN);
  return signals;
}

}  // namespace

ServerSignals::ServerSignals() : signals_(hold_back_signals()) {}

int ServerSignals::attend(const std::function<void()>& reload) const {
  const int signal = sigtimedwait(&signals_, nullptr, &kReviewEvery);
  if (signal == SIGHUP) {
    reload();
  } else if (signal == SIGUSR1 || signal == SIGUSR2) {
    spdlog::info("ignored SIG{}", sigabbrev_np(signal));
  } else if (signal > 0) {
    return signal;
  }
  return 0;
}

ServerProcess::ServerProcess(const Path& directory) : guard_(directory), disk_(make_guarded_disk(guard_)) {
  fill_descriptor_reserve();
}

ServerProcess::~ServerProcess() { review_files(true); }

Environment ServerProcess::environment() const {
  const Environment system = system_environment();
  return {*disk_, system.clock, system.random};
}

int ServerProcess::attend(const std::function<void()>& reload, const std::function<void()>& review,
                          const std::function<void()>& before_trim, const std::function<bool()>& is_tight) {
  for (unsigned round = 1;; ++round) {
    if (const int signal = signals_.attend(reload); signal != 0) return signal;
    review();
    review_files(false);
    fill_descriptor_reserve();
    const bool due = round % kReviewsPerTrim == 0;
    if (due) before_trim();
    return_free_memory(due, is_tight());
  }
}

void ServerProcess::review_files(bool last) {
  for (const Path& path : guard_.review(last))
    spdlog::warn("{} was deleted, and has been put back", path.string());
  if (std::string failure = guard_.failure(); failure != reported_) {
    spdlog::error("{}", failure);
    reported_ = std::move(failure);
  }
}

void tell_systemd_ready() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t length = Bytes(path).copy(address.sun_path, sizeof address.sun_path);
  if (path[0] == '@') address.sun_path[0] = '\0';
  constexpr Bytes kReady = "READY=1";
  const int sender = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  sendto(sender, kReady.data(), kReady.size(), 0, reinterpret_cast<sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + length);
  close(sender);
}

void require_ordinary_stop(int signal) {
  if (signal == SIGTERM || signal == SIGINT) return;
  fail(Code::kIo, "stopped cleanly on SIG{} ({})", sigabbrev_np(signal), sigdescr_np(signal));
}

}  // namespace tidemark::cli
