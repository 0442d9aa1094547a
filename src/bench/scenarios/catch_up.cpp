// A follower behind a link gets in step with a primary at full load: after a time away, or from nothing.
#include "bench/scenarios/absence.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr double kCalmSeconds = 3;

}  // namespace

void catch_up(Rig& rig) {
  const Options& options = rig.options;
  Report& report = rig.report;
  rig.load();
  std::vector<Watcher*> depots;
  for (const auto* depot : rig.seed(options.followers, "depot", Route::kDirect)) {
    depots.push_back(&rig.watch(*depot));
  }
  NodeUnderTest& ship = *rig.seed(1, "ship", Route::kLinkToPrimary).front();
  Watcher& watcher = rig.watch(ship);
  ReadTimer reads(ship.endpoint, rig.ledger);

  report.step("committing {:.0f} a second", rig.rate());
  rig.committer.start(rig.rate());
  rig.pass_time(kCalmSeconds);
  rig.committer.stop();
  Histogram calm_commits = rig.committer.take_latencies();
  rig.await_caught_up({&ship});

  const Ship watched{ship, watcher, reads};
  Absence absence(rig, watched);
  absence.leave(depots);
  calm_commits = absence.lead_in().value_or(calm_commits);
  absence.come_back();
  absence.report(await_arrival(rig, watched), calm_commits);
}

void seed_over_link(Rig& rig) {
  rig.load();
  const LinkShape shape = parse_link_shape(rig.options.link);
  NodeUnderTest& ship = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  ship.link->set_shape(shape);
  rig.report.step("{} starts empty on a {} link, with {:.0f} commits a second", ship.name(), rig.options.link,
                  rig.rate());
  rig.committer.start(rig.rate());
  Watcher& watcher = rig.watch(ship);
  ReadTimer reads(ship.endpoint, rig.ledger);
  rig.pass_time(0.1);

  ship.start();
  const double start = now();
  auto snapshot = std::async(std::launch::async, [&] {
    await(rig.options.give_up_seconds, [&] { return ship.meter().snapshots > 0; }, 0.05);
    return std::pair(now() - start, static_cast<double>(ship.link->bytes()));
  });
  headline_arrival(rig.report, await_arrival(rig, {ship, watcher, reads}));
  const auto [seconds, bytes] = snapshot.get();
  rig.report.figure("snapshot", "{:.1f} MB in {:.1f} s, {:.1f} Mbit/s", bytes / kMb, seconds,
                    mbit_per_second(bytes, seconds));
  rig.report.headline("snapshot_mb", bytes / kMb);
  rig.report.headline("snapshot_seconds", seconds);
}

}  // namespace tidemark::bench
