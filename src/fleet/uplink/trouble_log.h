// Logs why a follower has no source. The cause can change at every dial, for weeks.
#pragma once

#include <spdlog/spdlog.h>

#include "io/environment.h"

namespace tidemark {

class TroubleLog {
 public:
  // A new kind of refusal is logged at once.
  void refused(Code code) {
    if (std::exchange(last_refusal_, code) != code) next_ = {};
  }
  void note(const std::string& trouble, Instant now) {
    if (trouble == logged_ || now < next_) return;
    spdlog::warn("no source, and trying again: {}", trouble);
    logged_ = trouble;
    next_ = now + std::chrono::minutes(1);
  }
  void end() {
    logged_.clear();
    next_ = {};
  }

 private:
  std::string logged_;
  Instant next_;
  std::optional<Code> last_refusal_;
};

}  // namespace tidemark
