#include "fuzz/targets/specimen.h"

#include <spdlog/spdlog.h>

#include "archive/writer.h"
#include "history/copy_count.h"
#include "history/witness_file.h"
#include "replica/follower/proofs.h"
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
  specimen.slice_backup = take_backup(cluster, ship).value();
  specimen.slice_ticket = ship.node()->ticket();
  specimen.ship.copy_tree(ship.disk, "/", "/");
  cluster.stop(ship, sim::Stop::kClean);
  define_slice(cluster, "voyage", SliceRanges({{keys[4], keys[14]}}));
  specimen.slice_delta_file =
      make_delta_file(cluster, cluster.primary(), specimen.slice_ticket, {.trusted = true, .plain = true})
          .value();
  specimen.backup_with_slices = take_backup(cluster, cluster.primary()).value();
  specimen.slice_upward.clear();
  cluster.start(ship);
  cluster.run_for(500ms);
  const auto channel = ship.node()->open_channel("");
  cluster.run_for(10ms);
  cluster.network.set_tamper({});
}

void collect_archive(Specimen& specimen, sim::Cluster& cluster) {
  const DatabaseId database = database_id_of(sim::Founding::of(specimen.geometry).key.public_key());
  archive::Writer writer({specimen.archive, cluster.clock, cluster.random}, kArchiveDirectory, 24h);
  for (int point = 0; point < 3; ++point) {
    cluster.writer.resume();
    cluster.run_for(100ms);
    const archive::Order order = writer.stopgap();
    SimDisk scratch;
    replace_file(
        scratch, "/answer",
        make_delta_file(cluster, cluster.primary(), order.ticket(database), {.trusted = true}).value());
    writer.add(writer.receive(order, source_from(*scratch.open("/answer", Open::kRead))), true);
  }
}

void collect_cold(Specimen& specimen) {
  sim::Cluster cluster(1, kColdSettings);
  sim::Machine& ship = cluster.follower();
  cluster.writer.load(1);
  cluster.run_for(10s);
  cluster.restart(ship, sim::Stop::kKill, 1s);
  TIDEMARK_CHECK(cluster.run_until([&] { return ship.node() != nullptr && ship.status().blind_steps > 2; }));
  cluster.stop(ship, sim::Stop::kKill);
  specimen.cold.copy_tree(ship.disk, "/", "/");
  std::map<char, int> seen;
  cluster.network.set_tamper([&](const auto& /*from*/, const auto& to, const Message& message) {
    if (to == ship.name) put_sized(specimen.cold_downward, *message);
    if (++seen[message->front()] == 1) specimen.frames.push_back(*message);
    return std::vector{message};
  });
  cluster.start(ship);
  TIDEMARK_CHECK(cluster.run_until([&] { return ship.status().blind_steps > 2; }));
  cluster.network.set_tamper({});
}

// Those that only a promotion and a copied state directory leave.
void add_rare_files(Specimen& specimen, const Position& position) {
  SimDisk& disk = specimen.follower;
  Proofs proofs(disk, sim::kDataDirectory, KeyRing(sim::Founding::of(specimen.geometry).key.public_key()));
  proofs.take(position.header, nullptr);
  proofs.save();
  const Path witness = WitnessFile(disk, sim::kStateDirectory, sim::kDataDirectory).path();
  write_copy_count(disk, witness, sim::kDataDirectory, 0);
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
  specimen.delta_file =
      make_delta_file(cluster, cluster.primary(), specimen.ticket, {.trusted = true, .plain = true}).value();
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
  add_rare_files(specimen, cluster.follower().node()->replica().newest()->position);
  collect_archive(specimen, cluster);
}

}  // namespace

const Specimen& Specimen::get() {
  static Specimen specimen;
  if (specimen.frames.empty()) {
    collect(specimen);
    collect_cold(specimen);
  }
  return specimen;
}

}  // namespace tidemark::fuzz
