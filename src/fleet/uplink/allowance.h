// What a follower may take over its link: its limits, what it has used this month, and what they come to.
#pragma once

#include "fleet/uplink/call.h"
#include "fleet/uplink/month_meter.h"
#include "fleet/uplink/ration.h"

namespace tidemark {

class Allowance {
 public:
  Allowance(const FleetContext& context, const LinkLimits& limits) : context_(context), limits_(limits) {}

  // The ration follows at the next review().
  void set_limits(const LinkLimits& limits) { limits_ = limits; }
  // For a second, unless the budget has lengthened it.
  void lift_pace() { unpaced_until_ = context_.now() + context_.tuning.report_interval; }
  void review(bool awaits_list);

  void begin_link(const Hello& hello) { told_ = {hello.pace_ms, hello.max_bytes_per_second, hello.credit}; }
  // Tells the source of a new pace, rate or credit.
  void tell(const Call& call);
  // For a link on which that much has come: what the saved count covers, so that a crash forgets nothing.
  [[nodiscard]] std::optional<uint64_t> credit(uint64_t received) const;

  [[nodiscard]] const LinkLimits& limits() const { return limits_; }
  [[nodiscard]] const Ration& ration() const { return ration_; }
  // Whether a node that has run for so long must do without a link for now.
  [[nodiscard]] bool forbids_a_link(Duration uptime) const;
  [[nodiscard]] MonthMeter& meter() { return meter_; }
  [[nodiscard]] const MonthMeter& meter() const { return meter_; }

 private:
  [[nodiscard]] std::optional<uint64_t> headroom() const;
  [[nodiscard]] bool told_credit_will_do(uint64_t received) const;

  const FleetContext& context_;
  LinkLimits limits_;
  MonthMeter meter_{context_};
  Rationer rationer_;
  Ration ration_;
  Instant unpaced_until_;
  NewLimits told_;  // to the source
};

}  // namespace tidemark
