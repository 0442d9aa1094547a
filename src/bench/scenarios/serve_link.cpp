#include <csignal>

#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {

void serve_link(const Options& options, Report& report) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGUSR1, SIGUSR2}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  const bool packets = options.link_kind == "packets";
  if (packets && !options.target.empty())
    fail(Code::kInvalid, "a link of packets is a proxy, and takes no --to");
  const auto link = packets ? make_routed_link(options.listen, options.network, options.mtu)
                            : make_stream_link(options.listen, options.target);
  const LinkState down = packets ? LinkState::kSilent : LinkState::kCut;
  link->set_shape(parse_link_shape(options.link));
  report.step("a {} link listens on {}", options.link, link->address());
  for (int number = 0; sigwait(&signals, &number) == 0 && number != SIGTERM && number != SIGINT;) {
    link->set_state(number == SIGUSR1 ? down : LinkState::kUp);
    report.step("{} after {} bytes", number == SIGUSR1 ? "cut" : "up", link->packet_bytes());
  }
  report.headline("bytes_down", static_cast<double>(link->bytes_down()), 0);
  report.headline("bytes_up", static_cast<double>(link->bytes_up()), 0);
}

}  // namespace tidemark::bench
