#include "group/callers.h"

namespace tidemark::group {

bool Callers::is_recent(const Caller& caller) const {
  return context_.now() - caller.heard < 3 * context_.tuning.silence;
}

void Callers::note(const Process& from, uint64_t group, const Join& join) {
  if (join.group_name != context_.name) return;
  std::erase_if(callers_, [&](const auto& each) { return !is_recent(each.second); });
  callers_[from.fleet_address] = {from, join.stored, join.shown,
                                  group == log_.state().group ? join.end : Place(), context_.now()};
}

const Process* Callers::past_the_log(Version Caller::* version) const {
  for (const auto& [address, caller] : callers_) {
    if (is_recent(caller) && caller.*version > log_.version_at(log_.last())) return &caller.process;
  }
  return nullptr;
}

bool Callers::has_stranger() const {
  const Config& config = log_.config();
  return std::ranges::any_of(callers_, [&](const auto& each) {
    const Process& caller = each.second.process;
    const Member* namesake = config.has(caller.id) ? nullptr : config.namesake(caller);
    return is_recent(each.second) && namesake != nullptr && namesake->seat != Seat::kAway;
  });
}

std::vector<std::string> Callers::unaccounted(const Contact& self, Place end) const {
  std::vector<std::string> addresses = context_.members;
  std::erase_if(addresses, [&](const std::string& address) {
    const auto found = callers_.find(address);
    return address == self.fleet_address || log_.config().has_known(address) ||
           (found != callers_.end() && is_recent(found->second) && found->second.end <= end);
  });
  return addresses;
}

}  // namespace tidemark::group
