#pragma once

#include <cstdint>
#include <string_view>

namespace tidemark {

// What keeps a follower that has a source from getting in step.
enum class Limit : uint8_t {
  kNone,      // it is in step, soon will be, or has not been late for long enough to tell
  kFollower,  // its own disk or processor
  kLink,
  kSource,
};

constexpr std::string_view limit_name(Limit limit) {
  constexpr std::string_view kNames[] = {"none", "follower", "link", "source"};
  return kNames[static_cast<size_t>(limit)];
}

}  // namespace tidemark
