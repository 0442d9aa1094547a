#include "sim/cluster/settings.h"

#include "sim/model/sizes.h"

namespace tidemark::sim {

Settings Settings::draw(SeededRandom& random) {
  const auto millis = [&](uint64_t low, uint64_t high) {
    return std::chrono::milliseconds(random.skewed(low, high));
  };
  Settings settings;
  settings.geometry = draw_geometry(random);
  settings.keys = random.between(10, random.chance(0.1) ? random.pick(std::array{1500, 1500, 8000}) : 300);
  settings.followers = random.between(1, 4);
  settings.relays = random.between(0, settings.followers);
  settings.commit_gap = millis(40, 400);
  settings.timing = {std::chrono::microseconds(random.skewed(10, 3000)),
                     random.pick(std::array{0.0, 0.002, 0.02}), millis(10, 400)};
  settings.timing.interleaves = true;
  settings.timing.preempt_chance = random.pick(std::array{0.0, 0.003, 0.03});
  settings.longest_sync = std::chrono::microseconds(random.skewed(100, 30'000));
  settings.slow_disk_chance = random.pick(std::array{0.0, 0.05, 0.3});
  settings.store = draw_store_options(random, settings.geometry);

  ReplicaTuning& replica = settings.replica;
  replica.note_interval = millis(200, 2000);
  replica.scrub_bytes_per_second = 64 << 10;
  replica.scrub_pause = millis(2000, 10'000);
  replica.hold_budget_bytes = random.chance(0.2) ? random.skewed(8 << 10, 256 << 10) : 0;
  replica.seal_interval = millis(20, 300);
  replica.batch_bytes = random.skewed(100, 1 << 20);
  replica.step_bytes = random.skewed(200, 1 << 20);
  replica.step_pages = random.skewed(8, 16384);
  replica.edit_threads = random.below(4);
  replica.edits_per_thread = random.skewed(2, 96);
  replica.save_bytes = random.skewed(500, 1 << 16);

  FleetTuning& fleet = settings.fleet;
  fleet.step_bytes = random.skewed(500, 1 << 20);
  fleet.ring_bytes = random.skewed(2000, 1 << 20);
  fleet.ring_reach = millis(200, 4000);
  fleet.ring_keep = 5 * fleet.ring_reach;
  fleet.backlog_bytes = 4 * fleet.ring_bytes;
  fleet.chunk_bytes = random.skewed(500, 1 << 16);
  fleet.piece_bytes = random.skewed(256, 1 << 16);
  fleet.window_bytes = random.skewed(4096, 1 << 20);
  fleet.spool_budget_bytes = random.chance(0.3) ? random.skewed(4096, 1 << 20) : 0;
  // From 16 chunks to a primary's 256. A small relay has 48.
  fleet.memory_bytes = (size_t{16} << fleet.piece_bytes % 5) * fleet.chunk_bytes;
  fleet.spool_linger = millis(100, 15'000);
  fleet.spool_keep = millis(1000, 60'000);
  fleet.max_encoders = random.between(1, 4);
  fleet.max_children = random.pick(std::array{1, 2, 8});
  fleet.workers = random.between(1, 4);
  if (fleet.workers % 2 == 0) fleet.caches_for_patches = 0;
  fleet.patch_keep = 2 * fleet.spool_keep;
  fleet.costs.longest_blind_steps = std::chrono::ceil<std::chrono::milliseconds>(fleet.ring_reach / 2);
  if (fleet.max_encoders % 2 == 0) {
    fleet.costs.link_sample = {};
    fleet.costs.least_tried_link = 0;
    fleet.costs.fast_link = static_cast<double>(fleet.window_bytes);
  }
  replica.long_replay_bytes = fleet.ring_bytes / 64;
  replica.rebuild_threads = random.below(4);
  replica.shared_step_pages = random.skewed(1, 100);
  replica.deltas_in_memory = replica.rebuild_threads < 3;
  replica.upkeep_patience = replica.rebuild_threads == 0 ? replica.seal_interval : Duration();
  return settings;
}

}  // namespace tidemark::sim
