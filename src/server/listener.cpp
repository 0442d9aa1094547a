#include "server/listener.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <memory>

#include "io/address.h"
#include "server/protocol_limits.h"

namespace tidemark::server {
namespace {

using Addresses = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Addresses resolve(const std::string& address) {
  const Address parsed = Address::parse(address);
  const std::string port = std::to_string(parsed.port);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(parsed.host.c_str(), port.c_str(), &hints, &found); error != 0) {
    // Not a bad option, which a supervisor would not try again: at boot, names may not resolve yet.
    fail(Code::kIo, "cannot resolve '{}': {}", address, gai_strerror(error));
  }
  return {found, freeaddrinfo};
}

// Of a name with both kinds of address, IPv4 is the one that every client tries.
const addrinfo& preferred(const Addresses& addresses) {
  for (const addrinfo* entry = addresses.get(); entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family == AF_INET) return *entry;
  }
  return *addresses;
}

bool is_loopback(const addrinfo& entry) {
  if (entry.ai_family == AF_INET) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(entry.ai_addr)->sin_addr.s_addr) >> 24 ==
           IN_LOOPBACKNET;
  }
  return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(entry.ai_addr)->sin6_addr);
}

std::string address_of(int fd, decltype(&getsockname) ask) {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  if (ask(fd, address, &size) != 0) return "an unknown address";
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

void set_option(int fd, int level, int option, int value) {
  checked(setsockopt(fd, level, option, &value, sizeof value), "set a socket option");
}

Descriptor open_spare() { return Descriptor(::open("/dev/null", O_RDONLY | O_CLOEXEC)); }

}  // namespace

std::string_view host_of(std::string_view address) {
  if (address.starts_with('[')) return address.substr(1, address.find(']') - 1);
  return address.substr(0, address.rfind(':'));
}

std::string peer_address(int socket) { return address_of(socket, getpeername); }

Listener::Listener(const std::string& address, bool has_password, std::function<void(Descriptor)> accepted)
    : spare_(open_spare()), accepted_(std::move(accepted)) {
  const Addresses addresses = resolve(address);
  const addrinfo& entry = preferred(addresses);
  if (!has_password && !is_loopback(entry)) {
    fail(Code::kInvalid,
         "{} is beyond loopback, so it needs a password; pass --password-file or --users-file", address);
  }
  const std::string action = "listen on " + address;
  socket_ =
      Descriptor(checked(socket(entry.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), action));
  set_option(fd(), SOL_SOCKET, SO_REUSEADDR, 1);
  // Accepted sockets inherit these.
  set_option(fd(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(fd(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(fd(), IPPROTO_TCP, TCP_KEEPIDLE, 300);
  // Otherwise the kernel holds megabytes, outside the budget, for each peer that does not read.
  set_option(fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 * kKiB);
  checked(bind(fd(), entry.ai_addr, entry.ai_addrlen), action);
  checked(listen(fd(), SOMAXCONN), action);
  address_ = address_of(fd(), getsockname);
}

void Listener::on_ready(Interest /*ready*/, bool /*broken*/) {
  constexpr int kAcceptsPerTurn = 64;
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    Descriptor client(accept4(fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (client.get() >= 0) {
      accepted_(std::move(client));
    } else if (errno == EMFILE || errno == ENFILE) {
      spare_ = Descriptor();
      client = Descriptor(accept4(fd(), nullptr, nullptr, SOCK_CLOEXEC));
      if (client.get() < 0) i = kAcceptsPerTurn;
      client = Descriptor();
      spare_ = open_spare();
      spdlog::warn("dropped a client of {}: no file descriptor is left; raise the open-file limit", address_);
    } else {
      return;
    }
  }
}

}  // namespace tidemark::server
