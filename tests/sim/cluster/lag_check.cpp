#include "sim/cluster/lag_check.h"

#include "fleet/context.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

void LagCheck::look() {
  // After a jump or a rollback, a higher number need not be a later version.
  const Version newest = cluster_.version(cluster_.primary());
  if (given_up_ || cluster_.auditor.has_jumped() ||
      (newest != 0 && committed_by_.upper_bound(newest) != committed_by_.end())) {
    return;
  }
  cluster_.scheduler.after(100ms, [this] { look(); });
  committed_by_.emplace(newest, cluster_.clock.now());
  for (Machine& machine : cluster_.machines) {
    if (machine.is_primary || machine.node() == nullptr || machine.disk.halted() ||
        excused_.contains(&machine))
      continue;
    const Instant asked = cluster_.clock.now();
    const NodeStatus status = machine.status();
    const auto next = committed_by_.upper_bound(status.label.version);
    if (status.state != NodeState::kInStep || next == committed_by_.end()) continue;
    ++cluster_.tally["lags checked"];
    const uint64_t stale_ms = to_millis(asked - next->second);
    expect(stale_ms <= status.lag_ms + 500, "{} says in_step with a lag of {} ms, on data that is {} ms old",
           machine.name, status.lag_ms, stale_ms);
  }
}

void LagCheck::expect_all_in_step() {
  for (Machine& machine : cluster_.machines) {
    if (machine.is_primary || machine.held) continue;
    const auto in_step = [&] {
      return machine.node() != nullptr && machine.status().state == NodeState::kInStep;
    };
    for (int left = 300; left > 0 && !in_step(); --left) cluster_.run_for(100ms);
    expect(in_step(), "{} is level and not in step:{}", machine.name, cluster_.describe());
  }
}

}  // namespace tidemark::sim
