#include "fuzz/targets/specimen.h"

#include <spdlog/spdlog.h>

#include "sim/cluster/operator.h"
#include "store/scrub_note.h"

namespace tidemark::fuzz {
namespace {

using namespace std::chrono_literals;

void collect_slices(Specimen& specimen, sim::Cluster& cluster) {
  const std::vector<std::string>& keys = cluster.history.keys();
  define_slice(cluster, "voyage", SliceRanges({{keys[3], keys[6]}, {keys[9], keys[11]}}));
  sim::Machine& ship = add_ship(cluster, "voyage");
  specimen.slice_token = ship.slice_token;
  ship.options.source = cluster.follower().address();
  std::map<char, int> seen;
  cluster.network.set_tamper([&](const auto& from, const auto& to, const Message& message) {
    if (from == ship.name) put_sized(specimen.slice_upward, *message);
    if (to == ship.name && ship.life() == 1) put_sized(specimen.slice_downward, *message);
    if (++seen[message->front()] <= 2) specimen.frames.push_back(*message);
    return std::vector{message};
  });
  cluster.start(ship);
  cluster.converge();
  cluster.stop(ship, sim::Stop::kClean);
  define_slice(cluster, "voyage", SliceRanges({{keys[4], keys[14]}}));
  specimen.slice_upward.clear();
  cluster.start(ship);
  cluster.run_for(500ms);
  cluster.network.set_tamper({});
}

void collect(Specimen& specimen) {
  spdlog::set_level(spdlog::level::off);
  sim::Settings settings{.keys = 150, .followers = 2, .relays = 1};
  settings.store.log_segment_bytes = 16 << 10;
  settings.fleet.max_children = 1;
  settings.fleet.chunk_bytes = settings.replica.save_bytes = settings.fleet.piece_bytes = 500;
  settings.fleet.step_bytes = settings.replica.step_bytes = 1200;
  sim::Cluster cluster(1, settings);
  specimen.geometry = settings.geometry;
  std::map<char, int> seen;
  const std::string fed = cluster.follower().name;
  cluster.network.set_tamper([&](const auto& from, const auto& to, const Message& message) {
    if (specimen.backup.empty() && from == fed && to == "m0") put_sized(specimen.upward, *message);
    if (specimen.backup.empty() && from == "m0" && to == fed) put_sized(specimen.downward, *message);
    if (++seen[message->front()] <= 4) specimen.frames.push_back(*message);
    return std::vector{message};
  });
  sim::Machine& ship = cluster.follower(1);
  cluster.stop(ship, sim::Stop::kClean);
  cluster.writer.load(0.1);
  cluster.run_for(200ms);
  cluster.start(ship);
  cluster.converge();
  cluster.primary().node()->revoke_token("stolen", [](auto) {});
  specimen.backup = take_backup(cluster, cluster.primary()).value();
  specimen.ticket = ship.node()->ticket();

  cluster.stop(ship, sim::Stop::kClean);
  cluster.writer.load(1);
  cluster.run_for(10s);
  specimen.delta_file = make_delta_file(cluster, cluster.primary(), specimen.ticket).value();
  cluster.network.set_conditions(ship.name, {.bytes_per_second = 2000});
  cluster.start(ship);
  TIDEMARK_CHECK(cluster.run_until([&] { return ship.disk.exists(sim::kDataDirectory / "staging"); }));
  specimen.staging.copy_tree(ship.disk, "/", "/");

  cluster.restart(cluster.primary(), sim::Stop::kClean, {});
  cluster.converge();
  cluster.writer.resume();
  cluster.run_for(100ms);
  cluster.converge();
  collect_slices(specimen, cluster);
  specimen.primary.copy_tree(cluster.primary().disk, "/", "/");
  write_scrub_note(specimen.primary, sim::kDataDirectory, {.resume_at = "m", .damaged = {"", "t"}});
  specimen.follower.copy_tree(cluster.follower().disk, "/", "/");
}

}  // namespace

const Specimen& Specimen::get() {
  static Specimen specimen;
  if (specimen.frames.empty()) collect(specimen);
  return specimen;
}

}  // namespace tidemark::fuzz
