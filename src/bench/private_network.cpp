#include "bench/private_network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <fstream>

#include "base/error.h"

namespace tidemark::bench {
namespace {

constexpr const char* kTunnels = "/dev/net/tun";
constexpr const char* kCongestionControl = "/proc/sys/net/ipv4/tcp_congestion_control";

bool write_setting(const char* path, const std::string& value) {
  return static_cast<bool>(std::ofstream(path) << value << std::flush);
}

void control(const Descriptor& descriptor, unsigned long request, ifreq& device) {
  if (::ioctl(descriptor.get(), request, &device) != 0)
    fail(Code::kIo, "cannot set up a network device: {}; try --link-kind stream", std::strerror(errno));
}

Descriptor any_socket() { return Descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

void configure(unsigned long request, ifreq& device) { control(any_socket(), request, device); }

void bring_up(ifreq& device) {
  device.ifr_flags = IFF_UP;
  configure(SIOCSIFFLAGS, device);
}

void set_address(unsigned long request, ifreq& device, const std::string& host) {
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {::inet_addr(host.c_str())}};
  std::memcpy(&device.ifr_addr, &address, sizeof address);
  configure(request, device);
}

// The user keeps its own id, so the nodes start with no privileges.
bool unshare_as_user() {
  const std::string user = fmt::format("{0} {0} 1", ::geteuid());
  const std::string group = fmt::format("{0} {0} 1", ::getegid());
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return false;
  if (!write_setting("/proc/self/uid_map", user) || !write_setting("/proc/self/setgroups", "deny") ||
      !write_setting("/proc/self/gid_map", group)) {
    fail(Code::kIo, "cannot set up a user namespace; try --link-kind stream");
  }
  return true;
}

}  // namespace

std::optional<std::string> enter_private_network() {
  if (Descriptor(::open(kTunnels, O_RDWR | O_CLOEXEC)).get() < 0)
    return fmt::format("cannot open {}: {}", kTunnels, std::strerror(errno));
  if (::unshare(CLONE_NEWNET) != 0 && !unshare_as_user())
    return fmt::format("cannot make a network namespace: {}", std::strerror(errno));
  ifreq loopback{.ifr_ifrn = {"lo"}};
  bring_up(loopback);
  // A namespace may choose only what the host allows to all, and Reno always is.
  if (!write_setting(kCongestionControl, "cubic")) write_setting(kCongestionControl, "reno");
  // Or each connection would start from what an earlier one learned before the link was shaped.
  write_setting("/proc/sys/net/ipv4/tcp_no_metrics_save", "1");
  return std::nullopt;
}

std::string default_congestion_control() {
  std::string name;
  std::ifstream(kCongestionControl) >> name;
  return name;
}

void route_links(Cleanup& cleanup, const std::filesystem::path& log) {
  // A link hands on packets of any machine, this one too, as if they had come from its own device.
  for (const auto& [name, value] : {std::pair{"ip_forward", "1"},
                                    {"conf/all/rp_filter", "0"},
                                    {"conf/default/rp_filter", "0"},
                                    {"conf/default/accept_local", "1"}}) {
    const std::string path = fmt::format("/proc/sys/net/ipv4/{}", name);
    std::string before;
    std::ifstream(path) >> before;
    if (!write_setting(path.c_str(), value))
      fail(Code::kIo, "cannot write {}; run as root, or give --link-kind stream", path);
    cleanup.add(fmt::format("echo {} > {}", for_shell(before), path));
  }
  const std::string table = fmt::format("ip tidemark_bench_{}", getpid());
  run_or_fail(
      {"nft", fmt::format("add table {0}; add chain {0} out {{ type nat hook postrouting priority 100; }}; "
                          "add rule {0} out ip saddr & 255.255.0.255 == 10.200.0.2 masquerade",
                          table)},
      log);
  cleanup.add("nft delete table " + table);
}

Tunnel open_tunnel(const std::string& prefix, unsigned mtu) {
  Descriptor tunnel(::open(kTunnels, O_RDWR | O_CLOEXEC | O_NONBLOCK));
  ifreq device{};
  device.ifr_flags = IFF_TUN | IFF_NO_PI;
  control(tunnel, TUNSETIFF, device);
  set_address(SIOCSIFADDR, device, prefix + ".1");
  set_address(SIOCSIFDSTADDR, device, prefix + ".2");
  // So that only the link's own queue drops packets. In a user namespace it stays at 500, which does for a
  // ship.
  device.ifr_qlen = 20'000;
  ::ioctl(any_socket().get(), SIOCSIFTXQLEN, &device);
  device.ifr_mtu = static_cast<int>(mtu);
  configure(SIOCSIFMTU, device);
  bring_up(device);
  return {std::move(tunnel), std::data(device.ifr_name)};
}

}  // namespace tidemark::bench
