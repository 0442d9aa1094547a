#include "base/error.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <cstdlib>

namespace tidemark {

std::string_view code_name(Code code) {
  switch (code) {
    case Code::kNoSpace:
      return "NOSPACE";
    case Code::kCorrupt:
      return "CORRUPT";
    case Code::kReadOnly:
      return "READONLY";
    case Code::kLoading:
      return "LOADING";
    case Code::kConflict:
      return "CONFLICT";
    case Code::kTimeout:
      return "TIMEOUT";
    case Code::kExpired:
      return "EXPIRED";
    case Code::kAbandoned:
      return "ABANDONED";
    case Code::kFenced:
      return "FENCED";
    case Code::kNoAuth:
      return "NOAUTH";
    case Code::kIdReused:
      return "IDREUSED";
    case Code::kUnknown:
      return "UNKNOWN";
    case Code::kOutside:
      return "OUTSIDE";
    case Code::kNoPerm:
      return "NOPERM";
    case Code::kOffline:
      return "OFFLINE";
    case Code::kInvalid:
    case Code::kIo:
      break;
  }
  return "ERR";
}

void say_last_words(std::string_view text) {
  constexpr int kPatienceMs = 1000;
  const std::string line = fmt::format("tidemark: {}\n", text);
  pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT};
  // A pipe that has any room takes PIPE_BUF bytes without blocking.
  for (size_t sent = 0; sent < line.size() && ::poll(&stream, 1, kPatienceMs) > 0; sent += PIPE_BUF) {
    if (::write(STDERR_FILENO, &line[sent], std::min<size_t>(line.size() - sent, PIPE_BUF)) < 0) return;
  }
}

void abort_on_bug(const char* condition, const char* file, int line) {
  say_last_words(fmt::format("internal error at {}:{}: {}", file, line, condition));
  std::abort();
}

}  // namespace tidemark
