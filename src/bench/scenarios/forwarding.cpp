// What it costs to send requests through a follower: near the primary, and behind a transfer at sea.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

// On a key that no workload uses.
void commit_and_read(Client& client, uint64_t count, Histogram& commits, Histogram& reads) {
  const std::string value = std::to_string(count);
  commits.add(timed([&] { client.call({"COMMIT", "PUT", "~forwarded", value}); }));
  reads.add(timed([&] {
    if (client.call({"LATEST", "READ", "~forwarded"}).at(2).at(0).text != value)
      fail(Code::kCorrupt, "LATEST READ missed the commit before it");
  }));
}

void time_near(Rig& rig) {
  NodeUnderTest& depot = rig.deployment.add_follower("depot", Route::kDirect);
  rig.deployment.let_write(depot);
  depot.start();
  rig.await_caught_up({&depot});
  measure_commits_through(rig, depot);
  // In turns, so that both meet the same moods of the disk.
  rig.report.step("one client, in turns at the primary and through {}", depot.name());
  std::array clients{rig.primary().endpoint.connect(), depot.endpoint.connect()};
  std::array<Histogram, 2> commits;
  std::array<Histogram, 2> reads;
  const double end = now() + rig.options.seconds;
  for (uint64_t count = 0; now() < end; ++count)
    commit_and_read(clients[count % 2], count, commits[count % 2], reads[count % 2]);
  for (const auto& [name, times] : {std::pair("commit", commits), std::pair("read", reads)}) {
    rig.report.figure(fmt::format("{} at the primary", name), "{}", times[0].summary());
    rig.report.figure(fmt::format("{} forwarded", name), "{}", times[1].summary());
    rig.report.headline(fmt::format("{}_added_ms", name),
                        (times[1].quantile(0.5) - times[0].quantile(0.5)) * 1e3, 3);
  }
}

void time_at_sea(Rig& rig) {
  const LinkShape shape = parse_link_shape(rig.options.link);
  NodeUnderTest& ship = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  rig.deployment.let_write(ship);
  ship.link->set_shape(shape);
  rig.report.step("{} loads over a {} link, and forwards meanwhile", ship.name(), rig.options.link);
  ship.start();
  rig.pass_time(rig.options.seconds);
  Client client = ship.endpoint.connect();
  const double first = timed([&] { client.call({"LATEST", "READ", "~forwarded"}); });
  const Meter before = ship.meter();
  Histogram times;
  for (uint64_t count = 0; now() < before.time + rig.options.seconds; ++count)
    commit_and_read(client, count, times, times);
  const Meter moved = ship.meter() - before;
  if (ship.version())
    rig.report.problem("the transfer ended early, so the link was not full; raise --size-mb");
  rig.report.figure("two round trips and 1 s", "{:.2f} s", 2 * shape.round_trip_ms / 1e3 + 1);
  rig.report.figure("first request", "{:.2f} s, with the tunnel's handshake", first);
  rig.report.figure("later requests", "{}", times.summary());
  rig.report.figure("received meanwhile", "{:.3f} Mbit/s",
                    mbit_per_second(moved.fleet_bytes_received, moved.time));
  rig.report.headline("sea_first_s", first);
  rig.report.headline("sea_p50_s", times.quantile(0.5));
  rig.report.headline("sea_max_s", times.max());
}

}  // namespace

void forwarding(Rig& rig) {
  rig.load();
  if (std::ranges::count(rig.options.parts, "near") > 0) time_near(rig);
  if (std::ranges::count(rig.options.parts, "sea") > 0) time_at_sea(rig);
}

}  // namespace tidemark::bench
