#include "io/free_address.h"

#include <netinet/in.h>
#include <unistd.h>

#include <random>

#include "base/error.h"

namespace tidemark {
namespace {

bool can_listen_on(uint16_t port) {
  const int probe = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

}  // namespace

std::string free_address() {
  constexpr unsigned kFirstPort = 10'000;
  constexpr unsigned kPorts = 22'000;
  static unsigned next = std::random_device()() % kPorts;
  for (unsigned tries = 0; tries < kPorts; ++tries) {
    const auto port = static_cast<uint16_t>(kFirstPort + next++ % kPorts);
    if (can_listen_on(port)) return fmt::format("127.0.0.1:{}", port);
  }
  fail(Code::kIo, "there is no free port on the loopback address");
}

}  // namespace tidemark
