// The faults of clocks. A suspend that the steady clock counts is a pause.
#include "sim/cluster/nemesis.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

void Nemesis::jump_clock(Machine& machine) {
  cluster_.note("clock jumps", machine.name);
  const Duration reach = random_.chance(0.5) ? Duration(20s) : Duration(24h * 400);
  machine.clock.wall_error = random_.between(-reach, reach);
  Record& record = records_[&machine];
  record.clock_jumped = true;
  if (record.clock_stopped) lag_check_.excuse(machine);
}

void Nemesis::freeze(Machine& machine) {
  cluster_.note("freezes that stop the steady clock", machine.name);
  const Duration span = 3 * draw_span();
  machine.pause_for(span);
  machine.clock.stop_for(span);
  if (!machine.is_primary) cluster_.auditor.follower_froze(machine.name, span, FleetTuning().least_lost_time);
  Record& record = records_[&machine];
  record.clock_stopped = true;
  record.clock_stopped_until = std::max(record.clock_stopped_until, cluster_.clock.now() + span);
  if (random_.chance(0.3)) {
    machine.clock.wall_error -= span;
    record.clock_jumped = true;
  }
  if (record.clock_jumped) lag_check_.excuse(machine);
}

void Nemesis::drift_clock(Machine& machine) {
  cluster_.note("clocks that drift", machine.name);
  machine.clock.drift(static_cast<int64_t>(random_.below(21)) - 10);
}

}  // namespace tidemark::sim
