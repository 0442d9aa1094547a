#include "io/free_address.h"

#include <netinet/in.h>

#include <random>
#include <vector>

#include "base/error.h"
#include "io/descriptor.h"

namespace tidemark {
namespace {

// A socket that is bound and never listens. Bound without SO_REUSEADDR, it fails on any port that is in use
// or reserved. Given that option afterwards, it lets in a server, which has it too.
bool reserve_port(uint16_t port) {
  static std::vector<Descriptor> reserved;
  Descriptor holder(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket"));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (bind(holder.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
  const int on = 1;
  checked(setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "reserve a port");
  reserved.push_back(std::move(holder));
  return true;
}

}  // namespace

std::string free_address() {
  constexpr unsigned kFirstPort = 10'000;
  constexpr unsigned kPorts = 22'000;
  static unsigned next = std::random_device()() % kPorts;
  for (unsigned tries = 0; tries < kPorts; ++tries) {
    const auto port = static_cast<uint16_t>(kFirstPort + next++ % kPorts);
    if (reserve_port(port)) return fmt::format("127.0.0.1:{}", port);
  }
  fail(Code::kIo, "there is no free port on the loopback address");
}

}  // namespace tidemark
