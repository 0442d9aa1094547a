#include "group/takeover.h"

#include <fmt/ranges.h>

#include "group/waiting.h"

namespace tidemark::group {
namespace {

Mandate mandate_of(bool force) { return force ? Mandate::kForce : Mandate::kQuorum; }

}  // namespace

void Takeover::begin(bool force, Done<void> done) {
  if (order_ && order_->done) return done(std::unexpected(Error(Code::kReadOnly, "a takeover is under way")));
  order_ = {.force = force, .done = std::move(done), .given = core_.context.now()};
  if (retired_) return retire();
  election_.call({mandate_of(force), true});
}

void Takeover::retire() {
  retired_ = true;
  refuse("this member is stopping");
}

void Takeover::take(const Process& from, const StandFor& request) {
  if (request.to != core_.self.run) return;
  const Instant now = core_.context.now();
  if (!order_) {
    order_ = {.force = request.force, .on_behalf_of = from.name, .given = now};
    election_.call({mandate_of(request.force)});
  }
  if (order_->on_behalf_of != from.name || order_->force != request.force) return;
  order_->repeated = now;
  order_->ends = now + from_millis(request.left_ms);
}

// Or an order that was passed on would outlast the operator's, and trust a disk that has gone back since.
// Force waits longer than this before it stands, so requests that lay in a queue do nothing.
bool Takeover::has_lapsed(const Order& order) const {
  return !order.done && !election_.stands() &&
         core_.context.now() - order.repeated > core_.context.tuning.silence / 2;
}

// A standby that syncs, but has no room for puts, stops commits as one that is down does.
bool Takeover::should_leave_standby(const Roster& roster) const {
  const Config& config = core_.log.config();
  return config.is_pair() && !roster.goes_alone() &&
         std::ranges::any_of(roster.others(), [&](const auto& each) {
           return config.is_present(each.first) && roster.cramped(each.second);
         });
}

void Takeover::finish(Leader& leader, const Order& order) {
  if (!order.done) leader.switchover().insist_on(order.on_behalf_of, order.ends);
  const std::vector<std::string> full = leader.room().full_members();
  if (full.empty()) return end({});
  end(std::unexpected(Error(
      Code::kNoSpace, fmt::format("this member is the primary, but refuses commits that add data, for want "
                                  "of room on the disks of {}; free some, or delete data",
                                  fmt::join(full, ", ")))));
}

void Takeover::end(std::expected<void, Error> result) {
  election_.withdraw_call();
  if (auto order = std::exchange(order_, std::nullopt); order && order->done) order->done(std::move(result));
}

void Takeover::tick_as_primary(Leader& leader) {
  if (!order_) return;
  const Duration patience = core_.context.tuning.patience;
  const Duration waited = core_.context.now() - order_->given;
  const Roster& roster = leader.roster();
  const std::optional<Error>& refusal = leader.refusal();
  if (!refusal && order_->proof.term != core_.log.term()) {
    leader.append({});
    order_->proof = core_.log_end();
  }
  const bool has_won = roster.began() > order_->given;
  const bool leaves_standby = ordered() && !has_won && waited <= patience && should_leave_standby(roster);
  if (!refusal && !leaves_standby && core_.applied() >= order_->proof.index && !core_.engine.stands_by())
    return finish(leader, *order_);
  if (refusal && !has_won && has_lapsed(*order_)) return end({});
  if (refusal && !has_won && waited > patience) return refuse(why_not(*order_));
  const bool applying = core_.applied() < core_.committed() && !core_.unfit();
  if (applying && !refusal) order_->applying_at = core_.context.now();
  if (core_.context.now() - std::max(order_->given, order_->applying_at) > 4 * patience) {
    return end(std::unexpected(
        Error(Code::kTimeout, fmt::format("this member is the primary, but takes no commits yet; {}",
                                          refusal ? refusal->what() : "see `tidemark status`"))));
  }
  election_.note_full_partner(refusal && refusal->code() == Code::kNoSpace && !core_.unfit());
  // Last, since it may step down.
  if (leaves_standby || (!roster.can_commit() && !roster.awaits_record())) election_.tick(true);
}

void Takeover::tick_as_standby(const Contact* primary) {
  if (!order_) return;
  if (has_lapsed(*order_)) return end({});
  if (!election_.stands()) election_.note_full_partner(false);
  const GroupTuning& tuning = core_.context.tuning;
  const Duration waited = core_.context.now() - order_->given;
  // One that has just lost its quorum asks for promises a little longer.
  if (primary != nullptr && waited > (order_->passed_on ? 2 * tuning.patience : 4 * tuning.silence)) {
    return refuse(
        fmt::format("{} is the primary, and answers; use `tidemark switchover`, or if it takes no commits, "
                    "see `tidemark status` there",
                    primary->name));
  }
  if (waited > (order_->passed_on ? 2 : 1) * tuning.patience) return refuse(why_not(*order_));
  const auto& ahead = election_.ahead();
  if (!ahead || primary != nullptr || !order_->done || waited < tuning.silence) return;
  if (!core_.log.config().is_present(core_.self.id)) return;
  order_->passed_on = true;
  core_.send(ahead->fleet_address,
             StandFor{ahead->run, order_->force, to_millis(2 * tuning.patience - waited)});
}

std::string Takeover::why_not(const Order& order) const {
  if (const auto unfit = core_.unfit())
    return fmt::format("this member cannot take over, since {}", unfit->what());
  if (const std::string trouble = core_.coordinator_trouble(); !trouble.empty())
    return "no member can take over while etcd fails: " + trouble;
  if (core_.lacks_commits()) return "this member lacks commits that the group has made";
  if (const auto& ahead = election_.ahead())
    return fmt::format("{} holds more than this member; see `tidemark status` there", ahead->name);
  if (!core_.log.config().has(core_.self.id))
    return "this member has no seat; see `tidemark status` on the others";
  const std::vector<std::string> names = awaited(core_);
  if (names.empty()) return "too few members can sync; see `tidemark status` on each";
  return fmt::format("{}this member cannot tell that it has every commit without {}; {}",
                     order.force ? "even if no disk went back, " : "", fmt::join(names, ", "),
                     way_out(core_, core_.heard_lately(), true));
}

}  // namespace tidemark::group
