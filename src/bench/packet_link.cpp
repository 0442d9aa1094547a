// One TUN device. Each packet is held, and written back with the device's near and far address exchanged. So
// a call to the far address arrives at the same port of this host, and one to another host leaves from there.
#include <arpa/inet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <deque>
#include <mutex>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "bench/clock.h"
#include "bench/link.h"
#include "bench/private_network.h"
#include "io/address.h"
#include "workload/random.h"

namespace tidemark::bench {
namespace {

constexpr size_t kUsualPacket = 1500;
constexpr double kLongestWaitSeconds = 0.05;

struct Headers {
  iphdr ip;
  tcphdr tcp;
};

struct Packet {
  Headers headers;
  std::string rest;

  [[nodiscard]] size_t size() const { return ntohs(headers.ip.tot_len); }
  [[nodiscard]] size_t payload() const { return size() - sizeof(iphdr) - size_t{4} * headers.tcp.doff; }
};

uint16_t checksum(const auto& value, uint32_t sum = 0) {
  for (const uint16_t word : std::bit_cast<std::array<uint16_t, sizeof value / 2>>(value)) sum += word;
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

// Both checksums cover the addresses, and are mended as in RFC 1624.
void replace_address(Headers& headers, uint32_t& address, uint32_t with) {
  const std::array<uint32_t, 2> change{~address, with};
  headers.ip.check = checksum(change, static_cast<uint16_t>(~headers.ip.check));
  headers.tcp.check = checksum(change, static_cast<uint16_t>(~headers.tcp.check));
  address = with;
}

// What a host answers to a connection that it does not know.
Headers reset_for(const Headers& packet) {
  Headers reset{.ip = packet.ip, .tcp = {}};
  std::swap(reset.ip.saddr, reset.ip.daddr);
  reset.ip.tot_len = htons(sizeof reset);
  reset.ip.check = 0;
  reset.ip.check = checksum(reset.ip);
  tcphdr& tcp = reset.tcp;
  tcp.source = packet.tcp.dest;
  tcp.dest = packet.tcp.source;
  tcp.seq = packet.tcp.ack_seq;
  tcp.ack_seq = htonl(ntohl(packet.tcp.seq) + 1);
  tcp.doff = sizeof tcp / 4;
  tcp.rst = 1;
  tcp.ack = packet.tcp.syn;
  const std::array<uint32_t, 3> pseudo_header{reset.ip.saddr, reset.ip.daddr,
                                              htonl(IPPROTO_TCP << 16 | sizeof tcp)};
  tcp.check = checksum(tcp, static_cast<uint16_t>(~checksum(pseudo_header)));
  return reset;
}

std::string next_prefix() {
  static std::atomic<unsigned> made = 0;
  const unsigned number = made++;
  return fmt::format("10.{}.{}", number / 256, number % 256);
}

class PacketLink final : public Link {
 public:
  explicit PacketLink(const std::string& target)
      : prefix_(next_prefix()),
        proxy_(target.empty() ? make_stream_link("127.0.0.1:0", "", prefix_ + ".2") : nullptr),
        address_(proxy_ ? proxy_->address() : Address{prefix_ + ".2", Address::parse(target).port}.text()) {}
  PacketLink(const std::string& listen, std::string prefix, unsigned mtu)
      : prefix_(std::move(prefix)),
        mtu_(mtu),
        proxy_(make_stream_link(listen, "", "", tunnel_.name)),
        address_(proxy_->address()) {}

  [[nodiscard]] std::string address() const override { return address_; }
  void set_shape(LinkShape shape) override {
    const std::scoped_lock lock(mutex_);
    shape_ = shape;
    up_since_ = last_drop_ = now();
  }
  void set_state(LinkState state) override {
    const std::scoped_lock lock(mutex_);
    state_ = state;
    up_since_ = last_drop_ = now();
    if (state == LinkState::kCut) connections_.clear();
  }
  [[nodiscard]] uint64_t bytes_down() const override { return down_.delivered; }
  [[nodiscard]] uint64_t bytes_up() const override { return up_.delivered; }
  [[nodiscard]] uint64_t packet_bytes() const override { return packet_bytes_; }

 private:
  struct Direction {
    std::deque<std::pair<double, Packet>> under_way;  // with their times of arrival
    double busy_until = 0;
    double jitter = 0;
    double jitter_drawn = 0;
    std::atomic<uint64_t> delivered = 0;
  };

  void run(const std::stop_token& stop) {
    std::string rest(mtu_, 0);
    while (!stop.stop_requested()) {
      Headers headers{};
      const std::array<iovec, 2> parts{{{&headers, sizeof headers}, {rest.data(), rest.size()}}};
      const ssize_t size = ::readv(tunnel_.packets.get(), parts.data(), parts.size());
      const bool arrived = size > 0;
      if (std::cmp_greater_equal(size, sizeof headers) && headers.ip.version == 4 &&
          headers.ip.protocol == IPPROTO_TCP)
        take({headers, rest.substr(0, size - sizeof headers)});
      const double wait = std::min(deliver(up_), deliver(down_));
      if (arrived) continue;
      pollfd input{.fd = tunnel_.packets.get(), .events = POLLIN};
      const timespec limit{.tv_nsec = static_cast<long>(wait * 1e9)};
      ::ppoll(&input, 1, &limit, nullptr);
    }
  }

  void take(Packet packet) {
    const std::scoped_lock lock(mutex_);
    const double time = now();
    if (state_ == LinkState::kSilent) return;
    if (shape_.drop_every_seconds > 0 && time - last_drop_ >= shape_.drop_every_seconds) {
      last_drop_ = time;
      connections_.clear();
    }
    const tcphdr& tcp = packet.headers.tcp;
    if (tcp.syn != 0 && tcp.ack == 0 && state_ == LinkState::kUp) connections_.emplace(tcp.source, tcp.dest);
    const bool upward = connections_.contains({tcp.source, tcp.dest});
    if (upward || connections_.contains({tcp.dest, tcp.source}))
      return carry(upward ? up_ : down_, std::move(packet), time);
    if (tcp.rst != 0) return;
    const Headers reset = reset_for(packet.headers);
    std::ignore = ::write(tunnel_.packets.get(), &reset, sizeof reset);
  }

  // A packet that is lost on the way has used the bottleneck all the same.
  void carry(Direction& direction, Packet packet, double time) {
    if (direction.busy_until - time > shape_.queue_ms / 1e3) return;
    iphdr& ip = packet.headers.ip;
    for (uint32_t* address : {&ip.saddr, &ip.daddr}) {
      if (*address == near_ || *address == far_)
        replace_address(packet.headers, *address, *address == near_ ? far_ : near_);
    }
    packet_bytes_ += packet.size();
    direction.busy_until = std::max(direction.busy_until, time);
    if (shape_.mbit_per_second > 0)
      direction.busy_until += static_cast<double>(packet.size()) * 8 / 1e6 / shape_.mbit_per_second;
    if (random_.unit() < shape_.loss_at(time - up_since_)) return;
    if (time - direction.jitter_drawn >= shape_.jitter.every_ms / 1e3) {
      direction.jitter = random_.unit() * shape_.jitter.ms / 1e3;
      direction.jitter_drawn = time;
    }
    direction.under_way.emplace_back(direction.busy_until + shape_.round_trip_ms / 2e3 + direction.jitter,
                                     std::move(packet));
  }

  // Returns how long until there is more to deliver.
  double deliver(Direction& direction) {
    for (; !direction.under_way.empty(); direction.under_way.pop_front()) {
      auto& [arrival, packet] = direction.under_way.front();
      if (const double wait = arrival - now(); wait > 0) return std::min(wait, kLongestWaitSeconds);
      const std::array<iovec, 2> parts{
          {{&packet.headers, sizeof(Headers)}, {packet.rest.data(), packet.rest.size()}}};
      if (::writev(tunnel_.packets.get(), parts.data(), parts.size()) > 0)
        direction.delivered += packet.payload();
    }
    return kLongestWaitSeconds;
  }

  const std::string prefix_;
  const unsigned mtu_ = kUsualPacket;
  const uint32_t near_ = ::inet_addr((prefix_ + ".1").c_str());
  const uint32_t far_ = ::inet_addr((prefix_ + ".2").c_str());
  const Tunnel tunnel_ = open_tunnel(prefix_, mtu_);
  const std::unique_ptr<Link> proxy_;
  const std::string address_;
  Direction up_;
  Direction down_;
  std::atomic<uint64_t> packet_bytes_ = 0;
  workload::SplitMix random_{std::random_device()()};
  std::mutex mutex_;  // guards all below but the thread
  LinkShape shape_;
  LinkState state_ = LinkState::kUp;
  double up_since_ = 0;
  double last_drop_ = 0;
  std::set<std::pair<uint16_t, uint16_t>> connections_;  // the caller's port, and the one that it called
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace

std::unique_ptr<Link> make_packet_link(const std::string& target) {
  return std::make_unique<PacketLink>(target);
}

std::unique_ptr<Link> make_routed_link(const std::string& listen, const std::string& network, unsigned mtu) {
  return std::make_unique<PacketLink>(listen, network, mtu);
}

}  // namespace tidemark::bench
