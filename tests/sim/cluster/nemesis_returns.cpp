// Followers that take blind deltas, and faults that strike while one of those is on its way.
#include "sim/cluster/nemesis.h"
#include "sim/seeds.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

Nemesis Nemesis::with_returns(uint64_t seed) {
  Plan plan = draw_plan(seed);
  Settings& settings = plan.settings;
  settings.keys = std::max<size_t>(settings.keys, 200);
  settings.commit_gap /= 4;
  FleetTuning& fleet = settings.fleet;
  fleet.caches_for_patches = 0;
  fleet.step_bytes *= 8;
  fleet.ring_reach = 200ms + fleet.ring_reach / 10;
  fleet.costs.longest_blind_steps = 100ms;
  fleet.costs.narrow_link = 0;
  fleet.patch_keep += 3s;
  fleet.costs.least_gathered_pages = static_cast<double>(seed % 2);
  plan.faults.resize(3 * plan.faults.size(), &Nemesis::strike_a_return);
  return {seed, std::move(plan)};
}

void Nemesis::strike_a_return(Machine& machine) {
  if (machine.is_primary) return;
  const Duration away = 2 * cluster_.settings.fleet.ring_reach + draw_span() / 4;
  cluster_.restart(machine, draw_stop(), away);
  cluster_.run_for(away);
  const uint64_t bytes = random_.skewed(1, 2000);
  const auto is_under_way = [&] {
    if (machine.node() == nullptr) return false;
    const TransferProgress transfer = machine.status().transfer;
    return transfer.kind == TransferKind::kDelta && transfer.bytes_done >= bytes;
  };
  if (!cluster_.run_until(is_under_way, 1s)) return;
  Fault fault = &Nemesis::strike_a_return;
  while (fault == &Nemesis::strike_a_return) fault = random_.pick(faults_);
  cluster_.note("faults during a return", machine.name);
  (this->*fault)(random_.chance(0.6) ? machine : random_.pick(cluster_.machines));
}

Tally run_returns_seed(uint64_t seed) { return Nemesis::with_returns(seed).run(); }

}  // namespace tidemark::sim
