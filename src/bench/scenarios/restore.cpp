// The primary is restored to a backup that is some minutes old. What does that cost its followers?
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {

void restore(Rig& rig) {
  const Options& options = rig.options;
  NodeUnderTest& primary = rig.primary();
  rig.load();
  rig.hurry(static_cast<uint64_t>(rig.shift_commits() * options.age_shifts));
  const std::filesystem::path backup = rig.deployment.scratch() / "earlier.backup";
  rig.deployment.run_tool({"backup", primary.endpoint.address, backup});
  const uint64_t kept = primary.version().value();

  rig.report.step("seeding {} ships by snapshot, on {} links", options.followers, options.link);
  std::vector<NodeUnderTest*> ships;
  std::vector<uint64_t> snapshots;
  for (unsigned index = 0; index < options.followers; ++index) {
    ships.push_back(&rig.deployment.add_follower("ship", Route::kLinkToPrimary));
    ships.back()->link->set_shape(parse_link_shape(options.link));
    ships.back()->start();
  }
  rig.await_caught_up(ships);
  for (const NodeUnderTest* ship : ships) snapshots.push_back(ship->link->bytes_down());
  rig.report.step("{} commits that will be abandoned", rig.commits_away());
  rig.hurry(rig.commits_away());
  rig.await_caught_up(ships);
  const uint64_t abandoned = primary.version().value();
  const std::string restore_id = ships.front()->info()["restore_id"];

  rig.report.step("restoring the primary");
  primary.stop();
  rig.deployment.run_tool({"restore", primary.directory, rig.deployment.state_option(), "--from", backup,
                           "--force", "--patience=1s"});
  rig.ledger.abandon_after(kept);
  std::vector<std::pair<uint64_t, uint64_t>> before;
  for (const NodeUnderTest* ship : ships)
    before.emplace_back(ship->link->bytes_down(), ship->link->bytes_up());
  primary.start();
  primary.await_serving(rig.set_up_limit());
  const double start = now();
  primary.endpoint.connect().call({"TOKEN", "CONFIRM"});
  rig.wait_until(rig.set_up_limit(), "the ships to go back", [&] {
    return std::ranges::all_of(ships, [&](const NodeUnderTest* ship) { return ship->version() > abandoned; });
  });
  rig.report.headline("seconds", now() - start);

  double worst = 0;
  for (size_t index = 0; index < ships.size(); ++index) {
    const auto down = static_cast<double>(ships[index]->link->bytes_down() - before[index].first);
    const auto up = static_cast<double>(ships[index]->link->bytes_up() - before[index].second);
    const auto snapshot = static_cast<double>(snapshots[index]);
    rig.report.figure(ships[index]->name(), "{:.2f} MB down and {:.2f} up, where its snapshot had {:.1f}",
                      down / kMb, up / kMb, snapshot / kMb);
    worst = std::max(worst, (down + up) / snapshot);
    if (ships[index]->info()["restore_id"] == restore_id)
      rig.report.problem("a ship did not report the restore");
    rig.watch(*ships[index]);
  }
  rig.report.headline("over_snapshot", worst, 3);
  rig.report.headline("bodies", primary.meter().bodies_encoded, 0);
  rig.committer.connect_again();
  rig.committer.start(rig.rate());
  rig.pass_time(1);
}

}  // namespace tidemark::bench
