// A server's log. A thread of its own writes the lines, so a stalled terminal, pipe or disk holds up nobody.
#pragma once

#include <string_view>

namespace tidemark::cli {

// Each line names the node, if several share one log.
void set_log_format(std::string_view node = {});

// While it exists, log lines wait in a bounded queue. Those that do not fit are dropped, and counted in a
// later line.
class LogWriter {
 public:
  LogWriter();
  LogWriter(const LogWriter&) = delete;
  // Waits a second at most for the last lines.
  ~LogWriter();
};

}  // namespace tidemark::cli
