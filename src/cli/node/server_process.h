// What a server's main thread attends to: signals, its log, its files and its spare descriptors.
#pragma once

#include <csignal>
#include <functional>

#include "cli/node/log_writer.h"
#include "io/environment.h"
#include "io/file_guard.h"

namespace tidemark::cli {

// Make it before any thread, so that all hold back its signals.
class ServerSignals {
 public:
  ServerSignals();
  // Waits up to half a second. Calls `reload` for a SIGHUP, and returns a signal that asks for a stop, or 0.
  [[nodiscard]] int attend(const std::function<void()>& reload) const;

 private:
  const sigset_t signals_;
};

// Make it before any thread too, and destroy it after the node.
class ServerProcess {
 public:
  explicit ServerProcess(const Path& directory);
  ServerProcess(const ServerProcess&) = delete;
  // A last chance for files that were deleted.
  ~ServerProcess();

  // The real one, with the directory's files guarded.
  [[nodiscard]] Environment environment() const;
  // Returns the signal that asks the server to stop. Calls `reload` at each SIGHUP, `review` twice a second,
  // and `before_trim` every 10 s, before free memory is returned. `is_tight` is as in return_free_memory().
  int attend(const std::function<void()>& reload, const std::function<void()>& review,
             const std::function<void()>& before_trim, const std::function<bool()>& is_tight);

 private:
  void review_files(bool last);

  const ServerSignals signals_;
  const LogWriter log_;
  FileGuard guard_;
  const std::unique_ptr<Disk> disk_;
  std::string reported_;
};

// The readiness protocol of sd_notify(3), so that `systemctl start` returns once clients can connect.
void tell_systemd_ready();

// Throws unless the signal is one that an operator sends to stop a server, so that a supervisor restarts it.
void require_ordinary_stop(int signal);

}  // namespace tidemark::cli
