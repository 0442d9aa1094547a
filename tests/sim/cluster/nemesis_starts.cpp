// Followers that log their steps as lists, and faults that strike before a start has built the listed pages.
#include "sim/cluster/nemesis.h"
#include "sim/seeds.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

Nemesis Nemesis::with_starts(uint64_t seed) {
  Plan plan = draw_plan(seed);
  Settings& settings = plan.settings;
  settings.keys = std::max<size_t>(settings.keys, 200);
  settings.commit_gap /= 2;
  settings.large_values = seed % 4 == 0;
  settings.replica.step_bytes += 20'000;
  settings.replica.step_pages += 100;
  StoreOptions& store = settings.store;
  store.large_file_bytes = 0;
  store.cache_bytes += size_t{60} * settings.geometry.page_size;
  store.checkpoint_interval += 2s;
  store.checkpoint_log_bytes += 100'000;
  store.pages_per_checkpoint_step = 1 + store.pages_per_checkpoint_step / 4;
  if (seed % 2 == 0) settings.fleet.caches_for_patches = 0;
  plan.faults.resize(3 * plan.faults.size(), &Nemesis::strike_a_start);
  return {seed, std::move(plan)};
}

void Nemesis::strike_a_start(Machine& machine) {
  if (machine.is_primary) return;
  const Duration away = draw_span() / 8;
  cluster_.restart(machine, random_.chance(0.5) ? Stop::kKill : Stop::kPowerLoss, away);
  cluster_.run_for(away + draw_span() / 16);
  if (!machine.has_listed_pages()) return;
  // Often into the building itself, which the first change in the count of unsaved bytes may show.
  if (random_.chance(0.5)) {
    const uint64_t unsaved = machine.status().store.unsaved_bytes;
    cluster_.run_until(
        [&] { return !machine.has_listed_pages() || machine.status().store.unsaved_bytes != unsaved; }, 4s);
  }
  if (machine.has_listed_pages()) cluster_.note("faults among listed pages", machine.name);
  (this->*random_.pick(faults_))(random_.chance(0.7) ? machine : random_.pick(cluster_.machines));
}

Tally run_starts_seed(uint64_t seed) {
  Nemesis nemesis = Nemesis::with_starts(seed);
  if (seed % 5 == 4) nemesis.launch_ships();
  return nemesis.run();
}

}  // namespace tidemark::sim
