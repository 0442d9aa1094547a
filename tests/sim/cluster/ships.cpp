// One seeded run with a mix of slow, dead and flapping followers, and a primary with little disk to spare.
// No commit may be refused, a depot must load as if it were alone, and every ship that has a link gets there.
#include "sim/cluster/operator.h"
#include "sim/seeds.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

namespace {

// With some to spare. These databases are so small that a link's upkeep would otherwise fill it.
constexpr uint64_t kPulseBytesPerSecond = 1500;

Settings draw_settings(uint64_t seed) {
  SeededRandom random(~seed);
  Settings settings;
  settings.keys = random.between(3000, 6000);
  settings.relays = random.below(3);
  settings.followers = settings.relays + random.between(2, 10);
  settings.readers_keep_versions = false;
  settings.store.checkpoint_interval = 500ms;
  settings.store.log_segment_bytes = 4096;
  settings.replica.step_bytes = settings.replica.save_bytes = 4000;
  FleetTuning& fleet = settings.fleet;
  fleet.chunk_bytes = fleet.step_bytes = random.between(2000, 8000);
  fleet.piece_bytes = 500;
  fleet.window_bytes = 8 * fleet.chunk_bytes;
  fleet.ring_bytes = 16'000;
  fleet.spool_budget_bytes = random.chance(0.5) ? random.skewed(1, 200'000) : 0;
  fleet.max_encoders = random.between(1, 4);
  fleet.max_children = random.pick(std::array{2, 16});
  return settings;
}

class Ships {
 public:
  explicit Ships(uint64_t seed) : cluster_(seed, draw_settings(seed)) {}

  Tally run() {
    cluster_.writer.load(1);
    expect(cluster_.converge(), "the fleet was not seeded:{}", cluster_.describe());
    for (size_t i = cluster_.settings.relays; i < cluster_.settings.followers; ++i)
      cluster_.stop(cluster_.follower(i), Stop::kClean);
    limit_the_disk();

    for (size_t i = cluster_.settings.relays; i + 1 < cluster_.settings.followers; ++i) {
      launch(cluster_.follower(i));
      churn(random_.below(3));
    }
    churn(random_.below(15));
    load_the_depot();
    churn(random_.below(5));

    // A link carries the database in a minute at worst, and is up for a fifth of the time at least.
    expect(cluster_.converge(10min), "a ship with a link did not get there:{}", cluster_.describe());
    cluster_.run_for(15min);
    const NodeStatus primary = cluster_.primary().status();
    expect(primary.spool_bytes == 0 && primary.store.held_disk_bytes == 0,
           "dead ships still cost {} bytes of spools and {} of old pages", primary.spool_bytes,
           primary.store.held_disk_bytes);
    cluster_.tally["bodies encoded by the primary"] = primary.bodies_encoded;
    return std::move(cluster_.tally);
  }

 private:
  // The writer fails the run if a commit is refused.
  void churn(size_t rounds) {
    for (; rounds > 0; --rounds) {
      cluster_.writer.load(0.1);
      cluster_.run_for(1s);
    }
  }

  void limit_the_disk() {
    SimDisk& disk = cluster_.primary().disk;
    uint64_t peak = 0;
    disk.set_fault_hook([&](const DiskOperation&) {
      peak = std::max(peak, disk.bytes_in_use() - disk.bytes_in_use(kDataDirectory / "spool"));
      return DiskFault::kNone;
    });
    churn(10);
    disk.set_fault_hook({});
    disk.set_capacity(peak * random_.between(150, 250) / 100);
    snapshot_bytes_ = take_backup(cluster_, cluster_.primary()).value().size();
  }

  void launch(Machine& ship) {
    if (random_.chance(0.6)) wipe_data(cluster_, ship);
    cluster_.network.set_conditions(ship.name,
                                    {kPulseBytesPerSecond + snapshot_bytes_ / random_.between(10, 60), 50ms});
    cluster_.start(ship);
    switch (random_.below(3)) {
      case 0:
        cluster_.note("ships that died", ship.name);
        cluster_.run_for(random_.between(500ms, 3s));
        return cluster_.stop(ship, random_.pick(std::array{Stop::kKill, Stop::kPowerLoss}));
      case 1:
        cluster_.note("ships that flap", ship.name);
        return flap(ship);
      default:
        cluster_.note("ships that are only slow", ship.name);
    }
  }

  void flap(Machine& ship) {
    const Duration up = random_.between(8s, 15s);
    cluster_.scheduler.after(up, [this, &ship] {
      cluster_.network.isolate(ship.name);
      if (random_.chance(0.5)) cluster_.network.cut(ship.name);
    });
    cluster_.scheduler.after(up + random_.between(1s, 30s), [this, &ship] {
      cluster_.network.rejoin(ship.name);
      flap(ship);
    });
  }

  void load_the_depot() {
    constexpr Duration kLinkTime = 2s;
    Machine& depot = cluster_.machines.back();
    const uint64_t bytes = take_backup(cluster_, cluster_.primary()).value().size();
    wipe_data(cluster_, depot);
    cluster_.network.set_conditions(depot.name,
                                    {.bytes_per_second = kPulseBytesPerSecond + bytes / (kLinkTime / 1s)});
    cluster_.start(depot);
    const bool loaded = cluster_.run_until([&] { return cluster_.version(depot) != 0; }, kLinkTime * 3 / 2);
    expect(loaded, "ships held up the depot:{}", loaded ? "" : cluster_.describe());
  }

  Cluster cluster_;
  SeededRandom& random_ = cluster_.random;
  uint64_t snapshot_bytes_ = 0;
};

}  // namespace

Tally run_ships_seed(uint64_t seed) { return Ships(seed).run(); }

}  // namespace tidemark::sim
