#include "group/twins.h"

namespace tidemark::group {

Twins::Verdict Twins::judge(const Contact& from, Instant now, Duration silence) {
  auto& [member, others] = voices_[from.id];
  const std::string& address = from.fleet_address;
  std::erase_if(others, [&](const auto& each) { return now - each.second.last >= silence; });
  const bool refused = others.contains(address) && others.at(address).twin;
  if (!refused && (member.address.empty() || member.address == address || now - member.last >= silence)) {
    member = {address, now, now};
    return Verdict::kMember;
  }
  Voice& other = others.try_emplace(address, address, now).first->second;
  other.last = now;
  other.twin |= member.last - other.first > silence;
  return other.twin ? Verdict::kTwin : Verdict::kUnclear;
}

}  // namespace tidemark::group
