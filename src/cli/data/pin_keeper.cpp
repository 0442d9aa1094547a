#include "cli/data/pin_keeper.h"

#include "cli/data/periodic.h"

namespace tidemark::cli {
namespace {

constexpr Duration kLongestInterval = std::chrono::seconds(10);
// It cannot be released, and need last only until the next request.
constexpr Bytes kBriefPinMs = "5000";

}  // namespace

PinKeeper::PinKeeper(LastingClient client, uint64_t holder, Duration life)
    : client_(std::move(client)),
      holder_(holder),
      interval_(std::min(life / 4, kLongestInterval)),
      ttl_(std::min(life + interval_, kLongestPin)) {}

Version PinKeeper::keep_current() {
  start(pin_briefly());
  return version_;
}

// Asks for a new pin only where it must, since a node that is short of room keeps old pins and takes no new.
bool PinKeeper::keep(Version version) {
  try {
    start(version);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kExpired && error.code() != Code::kAbandoned) throw;
  }
  const Version current = client_.call({"VERSION"}).elements.at(0).integer;
  if (current != version || pin_briefly() != version) return false;
  start(version);
  return true;
}

void PinKeeper::release(Version version) noexcept {
  thread_ = {};
  version_ = version;
  try {
    renew(std::chrono::milliseconds(1));
  } catch (const std::exception&) {
    // The export's own outcome stands.
  }
}

Version PinKeeper::pin_briefly() { return client_.call({"PIN", kBriefPinMs}).elements.at(0).integer; }

void PinKeeper::start(Version version) {
  version_ = version;
  renew(ttl_);
  thread_ = run_periodically(interval_, [this] {
    try {
      renew(ttl_);
    } catch (const std::exception&) {
      // The next try may be in time. If not, the export's next read reports it.
    }
  });
}

void PinKeeper::renew(Duration ttl) {
  const std::string version = fmt::to_string(version_);
  const std::string ttl_ms = fmt::to_string(std::chrono::ceil<std::chrono::milliseconds>(ttl).count());
  client_.call({"AT", version, "PIN", ttl_ms, "HOLDER", fmt::to_string(holder_)});
}

}  // namespace tidemark::cli
