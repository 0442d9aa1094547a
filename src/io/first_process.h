// A container's first process has the id 1, and Linux drops any signal for which that has no handler.
#pragma once

#include <unistd.h>

#include <csignal>

namespace tidemark {

// Makes the usual signals end it as they end any other process, with the status that a shell would report.
// One that the program blocks or handles later is not affected.
inline void let_signals_end_first_process() {
  if (getpid() != 1) return;
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT}) {
    if (std::signal(number, [](int received) { _exit(128 + received); }) == SIG_IGN)
      static_cast<void>(std::signal(number, SIG_IGN));
  }
}

}  // namespace tidemark
