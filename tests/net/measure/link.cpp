// What a fleet link alone makes of a way: the time for a body on a new link, then the delay of live steps.
// Usage: link_measure LINK CONGESTION_CONTROL BODY_MB SECONDS_OF_STEPS
#include <spdlog/spdlog.h>

#include "bench/clock.h"
#include "bench/histogram.h"
#include "bench/private_network.h"
#include "net/long_link.h"

int main(int argc, char** argv) {
  using namespace tidemark;
  using bench::now;
  constexpr size_t kPieceBytes = 50'000;
  constexpr size_t kStepBytes = 10'000;
  constexpr double kStepSeconds = 0.04;
  TIDEMARK_CHECK(argc == 5 && !bench::enter_private_network());
  spdlog::set_level(spdlog::level::warn);
  const double start = now();
  LongLink link(argv[1], {.congestion_control = argv[2]});
  const double body_bytes = std::stod(argv[3]) * 1e6;
  const auto pieces = static_cast<size_t>(body_bytes / kPieceBytes);
  for (size_t piece = 0; piece < pieces; ++piece) link.source().send(std::string(kPieceBytes, 'x'));
  const std::vector<std::string>& received = link.ship().received;
  // A follower can apply nothing during a stall, and may not be fast enough to make up for it.
  double longest_stall = 0;
  double last_arrival = 0;
  size_t seen = 0;
  link.rig.run_until(
      [&] {
        if (std::exchange(seen, received.size()) == received.size()) return seen == pieces;
        if (last_arrival > 0) longest_stall = std::max(longest_stall, now() - last_arrival);
        last_arrival = now();
        return seen == pieces;
      },
      std::chrono::minutes(3));
  const double seconds = now() - start;

  const double first_step = now();
  const auto steps = static_cast<size_t>(std::stod(argv[4]) / kStepSeconds);
  const auto due = [&](size_t step) { return first_step + static_cast<double>(step) * kStepSeconds; };
  bench::Histogram delays;
  size_t sent = 0;
  link.rig.run_until(
      [&] {
        for (; sent < steps && now() >= due(sent); ++sent) link.source().send(std::string(kStepBytes, 'x'));
        while (pieces + delays.count() < received.size()) delays.add(now() - due(delays.count()));
        return delays.count() == steps;
      },
      std::chrono::minutes(5));
  fmt::print("{} {}: body {:.2f} s, {:.1f} Mbit/s, longest stall {:.2f} s; steps {}; {} connections\n",
             argv[1], argv[2], seconds, body_bytes * 8 / 1e6 / seconds, longest_stall, delays.summary(),
             link.source().link->figures().connections);
}
