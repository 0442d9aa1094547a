// Whether the store may still write. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "base/error.h"

namespace tidemark {

class Health {
 public:
  enum class Writer : uint8_t { kLog = 1, kPages = 2 };

  void require_sound() const {
    if (failed_) throw Error(Code::kIo, failure());
  }

  // Runs writes that can be repeated if the disk was full. Any other failure is final.
  template <class Writes>
  void attempt(Writer writer, const Writes& writes) {
    require_sound();
    try {
      writes();
      if (full_ != 0) full_ &= ~static_cast<unsigned>(writer);
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) stop(error);
      full_ |= static_cast<unsigned>(writer);
      throw;
    }
  }

  // Runs a sync, or another step after whose failure the disk's content is unknown.
  template <class Writes>
  void insist(const Writes& writes) {
    require_sound();
    try {
      writes();
    } catch (const Error& error) {
      stop(error);
    }
  }

  [[nodiscard]] bool is_full(Writer writer) const { return (full_ & static_cast<unsigned>(writer)) != 0; }
  void forget_full(Writer writer) { full_ &= ~static_cast<unsigned>(writer); }
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] bool out_of_space() const { return full_ != 0; }
  [[nodiscard]] std::string failure() const {
    const std::lock_guard lock(mutex_);
    return failure_;
  }

 private:
  [[noreturn]] void stop(const Error& cause) {
    const std::lock_guard lock(mutex_);
    // First, since the words need memory.
    if (!failed_.exchange(true))
      failure_ = fmt::format("writes have stopped: {}; check the disk, then restart", cause.what());
    throw Error(Code::kIo, failure_);
  }

  mutable std::mutex mutex_;
  std::string failure_;
  std::atomic<bool> failed_ = false;
  std::atomic<unsigned> full_ = 0;
};

}  // namespace tidemark
