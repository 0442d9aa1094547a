#include "net/tcp_socket.h"

// The C library's tcp_info is older, and its header cannot be included beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>

#include <array>

#include "io/descriptor.h"

namespace tidemark {

TcpReading read_tcp(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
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

std::string congestion_control_for(const std::string& name) {
  return choose_congestion_control(Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get(), name);
}

}  // namespace tidemark
