// How a primary tells a clone of a member's machine from a member that has moved: the original goes on
// talking.
#pragma once

#include <map>

#include "group/entry.h"
#include "io/environment.h"

namespace tidemark::group {

class Twins {
 public:
  enum class Verdict : uint8_t {
    kMember,
    kUnclear,  // its id was at another address a moment ago
    kTwin,
  };

  // For each message from a member. An address keeps its id until it has been silent for `silence`. A twin
  // stays one for as long as it talks.
  Verdict judge(const Contact& from, Instant now, Duration silence);

 private:
  struct Voice {
    std::string address;
    Instant first;
    Instant last;
    bool twin = false;
  };
  struct Voices {
    Voice member;
    std::map<std::string, Voice> others;
  };

  std::map<MemberId, Voices> voices_;
};

}  // namespace tidemark::group
