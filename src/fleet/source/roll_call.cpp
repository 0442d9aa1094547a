#include "fleet/source/roll_call.h"

#include <set>

namespace tidemark {
namespace {

// Any one node on a later history is proof, and more handshakes would not fit in the time.
constexpr size_t kMostDialled = 256;

std::vector<std::string> addresses_in(const RollCall::Roll& roll) {
  std::set<std::string> addresses;
  for (const auto& [id, address] : roll) {
    if (!address.empty() && addresses.size() < kMostDialled) addresses.insert(address);
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace

RollCall::RollCall(const FleetContext& context, Roll roll, std::function<void(const Position&)> found)
    : context_(context),
      deadline_(context.now() + context.tuning.roll_call),
      missing_(std::move(roll)),
      rival_probe_(context, addresses_in(missing_),
                   {.unanswered = context.tuning.redial, .answered = 2 * context.tuning.roll_call},
                   [this, found = std::move(found)](const std::string& address, const auto& position) {
                     std::erase_if(missing_, [&](const auto& each) { return each.second == address; });
                     if (position) found(*position);
                   }) {}

}  // namespace tidemark
