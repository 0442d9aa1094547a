#include "bench/primary_finder.h"

#include <optional>

#include "bench/clock.h"

namespace tidemark::bench {

constexpr double kInterval = 0.005;
constexpr std::chrono::milliseconds kTimeout{500};

PrimaryFinder::PrimaryFinder(std::vector<Endpoint> members) : members_(std::move(members)) {
  for (Endpoint& member : members_) member.options.timeout = kTimeout;
  for (size_t member = 0; member < members_.size(); ++member)
    threads_.emplace_back([this, member](const std::stop_token& stop) { ask(member, stop); });
}

PrimaryFinder::Sighting PrimaryFinder::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void PrimaryFinder::ask(size_t member, const std::stop_token& stop) {
  for (std::optional<Client> client; !stop.stop_requested(); sleep_for(kInterval)) {
    try {
      if (!client) client = members_[member].connect();
      auto info = client->info();
      if (info["role"] != "primary" || info["group_has_majority"] != "1") continue;
      const uint64_t term = std::stoull(info["term"]);
      const std::lock_guard lock(mutex_);
      if (term > latest_.term) latest_ = {member, term};
    } catch (const Error&) {
      client.reset();
    }
  }
}

}  // namespace tidemark::bench
