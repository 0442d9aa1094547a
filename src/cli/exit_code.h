// Scripts and the systemd units depend on these numbers. docs/commands.md lists them.
#pragma once

#include "base/error.h"

namespace tidemark::cli {

constexpr int kExitFailed = 1;
constexpr int kExitRefused = 2;

constexpr auto kExitCodeHelp =
    "Exit codes:\n"
    "  0  done\n"
    "  1  a disk, a connection or a wait failed\n"
    "  2  a bad option, file or directory\n"
    "  3  damaged data\n"
    "  4  no disk space\n"
    "  5  a missing or wrong password, or a user without the right\n"
    "  6  the node's role or state does not allow it";

constexpr int exit_code(Code code) {
  switch (code) {
    case Code::kIo:
    case Code::kTimeout:
      return kExitFailed;
    case Code::kInvalid:
      return kExitRefused;
    case Code::kCorrupt:
      return 3;
    case Code::kNoSpace:
      return 4;
    case Code::kNoAuth:
    case Code::kNoPerm:
      return 5;
    default:
      return 6;
  }
}

}  // namespace tidemark::cli
