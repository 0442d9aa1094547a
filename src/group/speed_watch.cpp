#include "group/speed_watch.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark::group {
namespace {

constexpr uint64_t kSlowThousandths = 500;
constexpr uint64_t kProcessorLead = 3;
constexpr uint64_t kSlowSyncMicros = 8000;
// A trial shares its disk with the log and the witness, which a primary syncs more often.
constexpr uint64_t kDiskLead = 12;
// On a crowded host, single trials of equal machines differ by a factor of seven.
constexpr unsigned kRoundsToWin = 3;

bool is_slow(const MachineSpeed& speed) {
  return speed.thousandths < kSlowThousandths || speed.sync_micros > kSlowSyncMicros;
}

// Either lead will do, since without a processor syncs take long on any disk.
bool is_much_faster(const MachineSpeed& other, const MachineSpeed& own) {
  const bool more_processor =
      other.thousandths >= std::max(kSlowThousandths, kProcessorLead * own.thousandths);
  if (more_processor) return other.sync_micros <= std::max(kSlowSyncMicros, own.sync_micros);
  return !is_slow(other) && own.sync_micros >= kDiskLead * other.sync_micros;
}

}  // namespace

void SpeedWatch::tick(Leader* leader) {
  // A pair's primary changes only on an operator's word.
  if (leader == nullptr || core_.log.config().is_pair() || !leader->roster().established()) {
    round_ = {.began = core_.context.now()};
    on_trial_ = false;
    slow_rounds_ = 0;
    return;
  }
  ++round_.ticks;
  round_.late_ticks += leader->commits_are_late() ? 1 : 0;
  const Duration passed = core_.context.now() - round_.began;
  const GroupTuning& tuning = core_.context.tuning;
  if (passed < 2 * tuning.silence || (on_trial_ && trial_running_ && passed < tuning.patience)) return;
  if (on_trial_) end_round(*leader);
  begin_round(*leader);
}

// The standbys are troubled only once it has found itself slow.
void SpeedWatch::begin_round(const Leader& leader) {
  const Instant now = core_.context.now();
  on_trial_ = 2 * round_.late_ticks > round_.ticks && now >= next_trial_ && !leader.refusal() &&
              !leader.switchover().under_way();
  round_ = {.began = now};
  if (!on_trial_) slow_rounds_ = 0;
  if (slow_rounds_ == 0) faster_.clear();
  if (!on_trial_) return;
  round_.serial = core_.context.fleet.environment.random.next();
  run_trial([this, serial = round_.serial](MachineSpeed speed) {
    if (serial == round_.serial) round_.own = speed;
  });
  for (const auto& [id, other] : leader.roster().others()) {
    const std::string& address = other.member.fleet_address;
    if (slow_rounds_ > 0 && leader.roster().could_succeed(other) && core_.peers.speaks_0_6(address))
      core_.send(address, SpeedRequest{round_.serial});
  }
}

void SpeedWatch::end_round(Leader& leader) {
  const Instant now = core_.context.now();
  std::map<RunId, unsigned> before = std::exchange(faster_, {});
  const bool slow = round_.own && is_slow(*round_.own);
  for (const auto& [id, other] : leader.roster().others()) {
    const auto speed = round_.others.find(other.member.run);
    if (!slow || speed == round_.others.end()) continue;
    spdlog::debug(
        "in a trial this machine gives {} thousandths of a core and syncs in {} µs, and {} {} and {}",
        round_.own->thousandths, round_.own->sync_micros, printable(other.member.name),
        speed->second.thousandths, speed->second.sync_micros);
    if (!is_much_faster(speed->second, *round_.own)) continue;
    const unsigned wins = faster_[other.member.run] = before[other.member.run] + 1;
    if (wins < kRoundsToWin || leader.switchover().under_way()) continue;
    spdlog::warn(
        "handing over to {}, since commits are late and this machine is slow: it gives {:.2f} cores and "
        "syncs "
        "in {:.1f} ms, where that one gives {:.2f} and takes {:.1f}",
        printable(other.member.name), static_cast<double>(round_.own->thousandths) / 1000,
        static_cast<double>(round_.own->sync_micros) / 1000,
        static_cast<double>(speed->second.thousandths) / 1000,
        static_cast<double>(speed->second.sync_micros) / 1000);
    // If it is the role that slows a machine, the lead must not go round and round.
    no_heir_until_ = now + core_.context.tuning.slow_member_rest;
    leader.switch_over(other.member.name, [](const std::expected<std::string, Error>& /*successor*/) {});
  }
  if (slow && (slow_rounds_++ == 0 || !faster_.empty())) return;
  next_trial_ = now + 4 * core_.context.tuning.silence;
}

void SpeedWatch::run_trial(std::function<void(MachineSpeed)> done) {
  if (std::exchange(trial_running_, true)) return;
  const GroupContext& context = core_.context;
  context.fleet.offload(
      core_.engine.trial_runner(),
      [try_speed = context.try_speed, &disk = context.fleet.environment.disk,
       file = context.fleet.directory / "trial"] { return try_speed(disk, file); },
      [this, done = std::move(done)](const std::expected<MachineSpeed, Error>& speed) {
        trial_running_ = false;
        if (speed) done(*speed);
      });
}

void SpeedWatch::take(const Process& from, const SpeedRequest& request) {
  if (core_.context.now() < no_heir_until_) return;
  run_trial([this, address = from.fleet_address, serial = request.serial](MachineSpeed speed) {
    if (core_.peers.speaks_0_6(address)) core_.send(address, SpeedReport{serial, speed});
  });
}

void SpeedWatch::take(const Process& from, const SpeedReport& report) {
  if (on_trial_ && report.serial == round_.serial && round_.others.size() < kMostMembers)
    round_.others[from.run] = report.speed;
}

}  // namespace tidemark::group
