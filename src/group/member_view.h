// What a member reports of itself and its group.
#pragma once

#include "group/founder.h"
#include "group/leader.h"
#include "group/standby.h"

namespace tidemark::group {

struct MemberView {
  GroupStatus group;
  bool primary = false;
  std::string trouble;
  bool fenced = false;
  bool refuses = false;  // it leads, but takes no commits
  bool failed = false;   // a write or sync of its entries did
  Duration lag{};
  Duration silence{};
};

[[nodiscard]] MemberView view_of(const Core& core, const Leader& leader, bool serving);
[[nodiscard]] MemberView view_of(const Core& core, const Standby& standby, const Founder& founder);

}  // namespace tidemark::group
