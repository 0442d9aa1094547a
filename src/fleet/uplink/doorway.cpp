#include "fleet/uplink/doorway.h"

#include <spdlog/spdlog.h>

#include "io/address.h"

namespace tidemark {

Doorway::Doorway(Network& network, Executor& loop, const std::string& address, Greeted greeted)
    : greeted_(std::move(greeted)) {
  if (address.empty()) return;
  try {
    listener_ =
        network.listen(address, loop, [this](std::unique_ptr<Link> link) { accept(std::move(link)); });
  } catch (const Error& error) {
    spdlog::warn("followers cannot call at {}: {}", address, error.what());
  }
}

void Doorway::accept(std::unique_ptr<Link> link) {
  const uint64_t serial = next_serial_++;
  (links_[serial] = std::move(link))
      ->start({.received = [this, serial](const Message& message) { receive(serial, message); },
               .closed = [this, serial](const Error&) { links_.erase(serial); }});
}

void Doorway::receive(uint64_t serial, const Message& message) {
  const std::unique_ptr<Link> link = std::move(links_.extract(serial).mapped());
  try {
    Frame frame = decode_frame(*message);
    auto* hello = std::get_if<Hello>(&frame);
    if (hello == nullptr) return;
    hello->follower.row.relay = dialable(hello->follower.row.relay, link->peer_address());
    link->send(encode_frame(greeted_(link->peer(), *hello)));
  } catch (const Error& error) {
    spdlog::warn("closed the fleet link from {}: {}", link->peer_address(), error.what());
  }
}

}  // namespace tidemark
