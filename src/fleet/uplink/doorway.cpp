#include "fleet/uplink/doorway.h"

#include <spdlog/spdlog.h>

namespace tidemark {

Doorway::Doorway(Network& network, Executor& loop, const std::string& address, Greeted greeted)
    : greeted_(std::move(greeted)) {
  if (address.empty()) return;
  try {
    listener_ = network.listen(address, loop, [this](std::unique_ptr<Link> link) {
      silent_.push_back(Call::answer(std::move(link), *this));
    });
  } catch (const Error& error) {
    spdlog::warn("followers cannot call at {}, so give --fleet-listen: {}", address, error.what());
  }
}

void Doorway::turn_away(const Call& call, std::optional<Position> jump) {
  call.send(Refusal{Code::kLoading, "that node is being promoted or restored", std::move(jump)});
}

void Doorway::received(Call& call, Frame& frame, const Message& /*message*/) {
  const CallPtr kept = *std::ranges::find(silent_, &call, &CallPtr::get);
  std::erase(silent_, kept);
  if (const auto* hello = std::get_if<Hello>(&frame)) greeted_(kept, *hello);
}

void Doorway::closed(Call& call, const Error& /*error*/) {
  std::erase_if(silent_, [&](const CallPtr& each) { return each.get() == &call; });
}

}  // namespace tidemark
