#include "base/error.h"

#include <cstdio>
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
    case Code::kInvalid:
    case Code::kIo:
      break;
  }
  return "ERR";
}

void abort_on_bug(const char* condition, const char* file, int line) {
  fmt::print(stderr, "tidemark: internal error at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tidemark
