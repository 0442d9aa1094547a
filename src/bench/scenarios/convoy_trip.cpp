#include "bench/scenarios/convoy_trip.h"

#include <csignal>
#include <numeric>
#include <random>

#include "bench/slowdown.h"

namespace tidemark::bench {
namespace {

constexpr double kDepartureShareOfShift = 60.0 / 216;  // a minute at 2,000 MB
constexpr double kLongestDeparture = 60;
constexpr double kTicketsBeforeReturn = 3;  // seconds

// Each is the same multiple of the one before it, between two that are given.
double spread_over(const std::vector<double>& given, size_t index, size_t count) {
  const double place =
      static_cast<double>(index * (given.size() - 1)) / static_cast<double>(std::max<size_t>(1, count - 1));
  const auto below = static_cast<size_t>(place);
  const double above = given[std::min(below + 1, given.size() - 1)];
  return given[below] * std::pow(above / given[below], place - std::floor(place));
}

class Trip {
 public:
  Trip(Rig& rig, ConvoyFleet& fleet, ConvoyReport& figures, bool with_faults)
      : rig_(rig), fleet_(fleet), figures_(figures) {
    for (const Observed& ship : ships_) returners_.push_back({.ship = ship});
    if (!with_faults) return;
    figures.expect_faults();
    for (const Observed& relay : fleet.relays()) {
      if (relay.node->group == kVictimGroup) victims_.push_back(relay);
    }
    slow_ = rig.deployment.followers(kSlowGroup);
    loses_primary_ = options_.kill_primary;
  }

  std::vector<Returner> run() {
    leave();
    come_back();
    revive();
    return returners_;
  }

 private:
  // In seconds of full load, and the longest first.
  [[nodiscard]] std::vector<double> absences() const {
    const double shift = rig_.shift_commits() / rig_.rate();
    const double gap =
        std::min(kLongestDeparture, shift * kDepartureShareOfShift) / static_cast<double>(ships_.size());
    std::vector<double> seconds(ships_.size());
    for (size_t index = 0; index < ships_.size(); ++index) {
      seconds[index] = options_.absences.empty()
                           ? options_.shifts * shift + gap * static_cast<double>(index)
                           : spread_over(options_.absences, index, ships_.size()) * shift;
    }
    std::ranges::sort(seconds, std::greater());
    return seconds;
  }

  void leave() {
    const std::vector<double> away = absences();
    const double lead_in =
        options_.lead_in_seconds > 0 ? std::min(options_.lead_in_seconds, away[0]) : away[0];
    rig_.meet("the departures");
    report_.step("cut the ships off one by one, for {:.0f} to {:.0f} s of load", away.front(), away.back());
    if (lead_in < away[0]) hurry_until_lead_in(away, lead_in);
    report_.step("let all ships back in {:.0f} s", lead_in);
    left_ = now();
    while (left_at_step_.size() < ships_.size()) {
      rig_.pass_time(left_ + lead_in - away[left_at_step_.size()] - now());
      cut_off_next_ship(false);
    }
    rig_.pass_time(left_ + lead_in - kTicketsBeforeReturn - now());
    if (drives_) take_tickets();
    rig_.pass_time(left_ + lead_in - now());
  }

  void cut_off_next_ship(bool hurried) {
    const NodeUnderTest& ship = *ships_[left_at_step_.size()].node;
    left_at_step_.push_back(rig_.committer.steps());
    if (!ship.here) return;
    // Its source would have given the connection up, in the time that the hurry stands for.
    if (hurried) ship.link->set_state(LinkState::kCut);
    ship.link->set_state(LinkState::kSilent);
  }

  // On fast disks and links. Those that are there catch up before a ship leaves, and before the load goes on.
  void hurry_until_lead_in(const std::vector<double>& away, double lead_in) {
    rig_.committer.stop();
    fleet_.set_limits(false);
    const uint64_t first = rig_.committer.steps();
    const auto hurry_until = [&](double seconds_left) {
      if (drives_) hurry_to(first + static_cast<uint64_t>((away[0] - seconds_left) * rig_.rate()));
      rig_.meet("the end of hurried commits");
    };
    while (left_at_step_.size() < ships_.size() && away[left_at_step_.size()] > lead_in) {
      hurry_until(away[left_at_step_.size()]);
      cut_off_next_ship(true);
      rig_.meet("a ship's departure");
    }
    hurry_until(lead_in);
    if (options_.shortcuts) restart_members();
    fleet_.set_limits(true);
    if (drives_) rig_.committer.start(rig_.rate());
  }

  // Or they would still have the steps and patches that they forget in a real absence, since those are
  // recent.
  void restart_members() {
    report_.shortcut("the primary and its standbys were restarted after the hurried commits");
    for (const Observed& member : fleet_.members) {
      if (member.node->here) member.node->stop();
    }
    rig_.meet("the members' stop");
    for (const Observed& member : fleet_.members) {
      if (member.node->here) member.node->start();
    }
    if (drives_) {
      rig_.deployment.lead_from_first_member();
      rig_.primary().await_serving(rig_.set_up_limit());
      rig_.committer.connect_again();
    }
    rig_.meet("the members' start");
  }

  void hurry_to(uint64_t step) {
    rig_.hurry(step - std::min(step, rig_.committer.steps()));
    std::vector<NodeUnderTest*> there;
    for (const auto some : {fleet_.relays(), ships_.subspan(left_at_step_.size())}) {
      for (const Observed& follower : some) there.push_back(follower.node);
    }
    rig_.await_caught_up(there);
  }

  void let_back(size_t index) {
    Returner& returner = returners_[index];
    if (returner.ship.node->here) returner.ship.node->link->set_state(LinkState::kUp);
    returner.start = now();
    returner.left_at_step = left_at_step_[index];
    returner.shifts =
        static_cast<double>(rig_.committer.steps() - returner.left_at_step) / rig_.shift_commits();
  }

  void take_tickets() {
    for (Returner& each : returners_) {
      if (!each.ship.has_slice()) each.ticket = each.ship.node->endpoint.connect().call({"TICKET"}).text;
    }
  }

  // What happens at each time from the start of the return.
  std::multimap<double, std::function<void()>> events() {
    std::multimap<double, std::function<void()>> events;
    std::vector<size_t> order(ships_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::mt19937_64(options_.trace.seed));
    for (double turn = 0; const size_t index : order)
      events.emplace(options_.return_gap_seconds * turn++, [this, index] { let_back(index); });
    // A machine that loses power closes no connection, and its followers are slow to notice that.
    const auto freeze = [&](const NodeUnderTest& node) {
      if (node.here) events.emplace(options_.kill_after_seconds, [&node] { node.process->signal(SIGSTOP); });
    };
    for (const Observed& victim : victims_) freeze(*victim.node);
    if (loses_primary_) freeze(rig_.primary());
    for (const NodeUnderTest* relay : slow_) {
      events.emplace(options_.slow_after_seconds, [this, relay] {
        if (relay->here) slowdowns_.emplace_back(*relay, Shortage::parse(options_.shortage));
      });
    }
    return events;
  }

  void come_back() {
    rig_.meet("the return");
    const double from = now();
    StateSampler sampler(rig_.deployment.here());
    if (drives_) figures_.record_latencies();
    report_.step("the ships return");
    for (const auto& [time, happen] : events()) {
      if (from + time > now()) rig_.pass_time(from + time - now());
      happen();
    }
    if (drives_) await_ships();
    rig_.meet("the end of the hold");
    rig_.machines.share(sampler.finish());
    rig_.meet("the measurements");
    if (!drives_) return;
    figures_.bystanders("away", left_, from);
    figures_.returned(from, returners_, NodeStates(rig_.machines.gather(), from));
    if (slow_.empty()) return;
    const auto end_of = [](const Returner& each) { return each.start + each.seconds.value_or(INFINITY); };
    const double after =
        end_of(std::ranges::max(returners_, {}, end_of)) - from - options_.slow_after_seconds;
    report_.figure("all in step", "{:.1f} s after the relays were slowed", std::max(0.0, after));
    report_.headline("after_slowing_s", std::max(0.0, after), 1);
  }

  void await_ships() {
    // Or they might seem to have been in step for long enough, before a fault has told on them.
    if (!slow_.empty()) rig_.pass_time(options_.hold_seconds);
    std::vector<Watcher*> watchers;
    std::vector<double> starts;
    for (const Returner& each : returners_) {
      watchers.push_back(each.ship.watcher);
      starts.push_back(each.start);
    }
    for (size_t index = 0; const auto seconds : rig_.await_in_step(watchers, starts))
      returners_[index++].seconds = seconds;
  }

  void revive() {
    rig_.meet("the end of the faults");
    slowdowns_.clear();
    if (!victims_.empty()) {
      report_.step("start the {} lost relays again", victims_.size());
      for (const Observed& victim : victims_) victim.node->kill();
      fleet_.start(victims_);
    }
    if (!loses_primary_) return;
    rig_.meet("the lost primary's start");
    report_.step("start the lost primary again");
    rig_.primary().kill();
    if (rig_.primary().here) rig_.primary().start();
    if (drives_) rig_.deployment.lead_from_first_member();
  }

  Rig& rig_;
  ConvoyFleet& fleet_;
  ConvoyReport& figures_;
  const Options& options_ = rig_.options;
  Report& report_ = rig_.report;
  const bool drives_ = rig_.machines.drives();
  const std::span<const Observed> ships_ = fleet_.ships();
  std::vector<Returner> returners_;
  std::vector<Observed> victims_;
  std::vector<NodeUnderTest*> slow_;
  bool loses_primary_ = false;
  double left_ = 0;
  std::vector<uint64_t> left_at_step_;  // of each ship that has
  std::deque<Slowdown> slowdowns_;
};

}  // namespace

std::vector<Returner> leave_and_return(Rig& rig, ConvoyFleet& fleet, ConvoyReport& figures,
                                       bool with_faults) {
  return Trip(rig, fleet, figures, with_faults).run();
}

}  // namespace tidemark::bench
