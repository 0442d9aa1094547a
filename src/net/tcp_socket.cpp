#include "net/tcp_socket.h"

// The C library's tcp_info is older, and its header cannot be included beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>

#include <array>

#include "io/descriptor.h"

namespace tidemark {
namespace {

constexpr uint8_t kTcpClosed = 7;  // TCP_CLOSE, of that other header

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Of IP, and of TCP with its timestamps.
uint64_t header_bytes(int socket) {
  int domain = AF_INET;
  socklen_t size = sizeof domain;
  ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_INET6 ? 72 : 52;
}

}  // namespace

void PacketCounter::count(int socket, Counted& counted) {
  const tcp_info info = info_of(socket);
  if (info.tcpi_segs_out == 0) return;
  const uint64_t header = header_bytes(socket);
  const PacketBytes before = counted;
  counted.sent = info.tcpi_bytes_sent + header * info.tcpi_segs_out;
  counted.received = info.tcpi_bytes_received + header * info.tcpi_segs_in;
  counted.payload_received = info.tcpi_bytes_received;
  // The kernel's counts of packets wrap.
  sent_ += counted.sent - std::min(counted.sent, before.sent);
  received_ += counted.received - std::min(counted.received, before.received);
}

void PacketCounter::count_last(int socket, Counted counted) {
  count(socket, counted);
  if (counted.sent == 0) return;
  // Each end says goodbye and is answered. The reset that refuses a dial is in no count.
  const uint64_t header = header_bytes(socket);
  const tcp_info info = info_of(socket);
  const bool opened = info.tcpi_bytes_acked != 0;
  // An orderly end leaves the same state as a reset, but with the FIN acknowledged as well as the SYN.
  const bool orderly = info.tcpi_bytes_acked == info.tcpi_bytes_sent - info.tcpi_bytes_retrans + 2;
  // A reset in mid-flow loses what was on its way or behind a gap, which is about what a round trip brings.
  if (info.tcpi_state == kTcpClosed && !orderly && info.tcpi_last_data_recv <= 2 * (info.tcpi_rtt / 1000))
    received_ += std::min<uint64_t>(info.tcpi_rcv_space, info.tcpi_bytes_received);
  sent_ += opened ? 2 * header : 0;
  received_ += opened ? 2 * header : counted.received == 0 ? header : 0;
}

TcpReading read_tcp(int socket) {
  const tcp_info info = info_of(socket);
  const uint32_t in_flight = info.tcpi_unacked - info.tcpi_sacked - info.tcpi_lost + info.tcpi_retrans;
  return {.packets = info.tcpi_data_segs_out,
          .packets_resent = info.tcpi_total_retrans,
          .packets_delivered = info.tcpi_delivered,
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .least_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .packet_bytes = info.tcpi_snd_mss,
          .packets_in_flight = in_flight,
          .packets_allowed = info.tcpi_snd_cwnd - std::min(info.tcpi_snd_cwnd, in_flight),
          .bytes_sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans,
          .bytes_unsent = info.tcpi_notsent_bytes,
          .bytes_acknowledged = info.tcpi_bytes_acked,
          .packets_behind_a_gap = info.tcpi_sacked,
          .drained = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0};
}

std::string choose_congestion_control(int socket, const std::string& name) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
  std::array<char, 32> chosen{};
  socklen_t size = chosen.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, chosen.data(), &size);
  return chosen.data();
}

void limit_unsent_bytes(int socket, int bytes) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &bytes, sizeof bytes);
}

void limit_rate(int socket, std::optional<double> bytes_per_second) {
  const auto rate = static_cast<uint32_t>(bytes_per_second.value_or(UINT32_MAX));
  ::setsockopt(socket, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
}

void cork(int socket, bool on) {
  const int value = on ? 1 : 0;
  ::setsockopt(socket, IPPROTO_TCP, TCP_CORK, &value, sizeof value);
}

std::string congestion_control_for(const std::string& name) {
  return choose_congestion_control(Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get(), name);
}

}  // namespace tidemark
