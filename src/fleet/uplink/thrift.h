// How a follower's pace slows its calls. A dial that fails costs a hundred bytes, and one that is answered
// with a refusal costs thousands. Without a pace, only calls that a token has failed are slowed.
#pragma once

#include <map>

#include "fleet/context.h"

namespace tidemark {

// For the time between calls that only look for something better: a second becomes a pace, up to a minute.
inline Duration stretched(Duration usual, Duration pace) {
  return usual * std::clamp<int64_t>(pace / std::chrono::seconds(1), 1, 60);
}

class Thrift {
 public:
  explicit Thrift(const FleetContext& context) : context_(context) {}

  void set_pace(Duration pace) { pace_ = pace; }
  [[nodiscard]] bool paced() const { return pace_ != Duration(); }
  [[nodiscard]] Duration stretch(Duration usual) const { return stretched(usual, pace_); }

  // The least time between dials to one address, which still uses a link within 10 s of its return. The
  // kernel repeats a dial that is not answered for most of the longer one.
  [[nodiscard]] Duration between_dials(Duration searched, bool failed) const {
    return std::min<Duration>({searched / 4, pace_ / 4, std::chrono::seconds(failed ? 5 : 12)});
  }

  // A handshake with that address has led to no source. If a token was `denied`, only a person can mend that.
  void rebuffed(const std::string& address, bool denied = false) {
    Rest& rest = rests_[address];
    rest = {context_.now(), std::clamp(2 * rest.length, context_.tuning.heartbeat, kLongestRest), denied};
  }
  void forgive() { rests_.clear(); }
  [[nodiscard]] bool rests(const std::string& address) const {
    const auto found = rests_.find(address);
    if (found == rests_.end()) return false;
    const auto& [since, length, denied] = found->second;
    return context_.now() - since < (denied ? length : std::min(length, 5 * pace_));
  }

 private:
  static constexpr Duration kLongestRest = std::chrono::seconds(280);

  struct Rest {
    Instant since;
    Duration length{};
    bool denied = false;
  };

  const FleetContext& context_;
  Duration pace_{};
  std::map<std::string, Rest> rests_;
};

}  // namespace tidemark
