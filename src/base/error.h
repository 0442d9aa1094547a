// Expected failures (bad input, bad bytes, a failing disk) throw Error. Broken invariants abort.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <exception>
#include <string>
#include <string_view>
#include <utility>

namespace tidemark {

enum class Code : uint8_t {
  kInvalid,  // a malformed or refused request, file or option
  kIo,       // a failed read, write or sync
  kNoSpace,
  kCorrupt,
  kReadOnly,
  kLoading,
  kConflict,
  kTimeout,
  kExpired,
  kAbandoned,
  kFenced,
  kNoAuth,
  kIdReused,
  kUnknown,  // whether a commit was made before
  kOutside,  // of the node's slice
  kNoPerm,
  kOffline,  // a request for the primary was not sent
};
constexpr Code kLastCode = Code::kOffline;

// The word that begins an error reply, such as CORRUPT.
std::string_view code_name(Code code);

// Not a runtime_error, whose copies share their text in a way that ThreadSanitizer takes for a race.
class Error : public std::exception {
 public:
  Error(Code code, std::string message) : message_(std::move(message)), code_(code) {}
  [[nodiscard]] const char* what() const noexcept override { return message_.c_str(); }
  [[nodiscard]] Code code() const { return code_; }

 private:
  std::string message_;
  Code code_;
};

template <class... Args>
[[noreturn]] void fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  throw Error(code, fmt::format(format, std::forward<Args>(args)...));
}

// Prints why the process ends, unless stderr would keep it from ending.
void say_last_words(std::string_view text);
[[noreturn]] void abort_on_bug(const char* condition, const char* file, int line);

}  // namespace tidemark

// Active in release builds too. Never for bytes that came from a disk, a peer or a client.
#define TIDEMARK_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::tidemark::abort_on_bug(#condition, __FILE__, __LINE__))
