#include "fleet/uplink/announcement.h"

#include "fleet/tuning.h"
#include "fleet/uplink/inquiry.h"

namespace tidemark {

Announcement::Announcement(Environment environment, Network& network, Executor& loop, Position jump,
                           const KnownFleet& known, const Findings& findings, Duration patience,
                           std::move_only_function<void(Outcome)> done)
    : jump_(std::move(jump)), done_(std::move(done)), awaited_callers_(findings.called_here) {
  for (const auto& [id, caller] : findings.callers) outcome_.missed.insert(id);
  for (const auto& [address, node] : findings.answered) {
    outcome_.missed.erase(node.id);
    awaited_[address] = node.name;
    awaited_callers_.erase(node.id);
  }
  loop.post([this, environment, &network, &loop, listen = known.listen, patience] {
    doorway_.emplace(network, loop, listen,
                     [this](const Identity& /*caller*/, const Hello& hello) { return greet(hello); });
    for (const auto& [address, name] : awaited_)
      calls_[address] = Call::dial(network, loop, environment.clock, address, Approach::kPromoting, *this);
    loop.post_after(patience, [this] { finish(true); });
    // One that has not called by then has settled below a relay.
    loop.post_after(3 * FleetTuning().silence_limit, [this] {
      awaited_callers_.clear();
      finish(false);
    });
    finish(false);
  });
}

void Announcement::opened(Call& call) { call.send(inquiry_hello("the next primary", jump_, *call.link)); }

void Announcement::received(Call& call, Frame& frame, const Message& /*message*/) {
  const auto* answer = std::get_if<Answer>(&frame);
  // An old primary refuses once it has fenced itself.
  const bool fenced = call.link->peer().is_primary && std::holds_alternative<Refusal>(frame);
  if ((answer == nullptr && !fenced) || !awaited_.contains(call.address)) return;
  const Point held = answer != nullptr && answer->position ? answer->position->point() : Point();
  outcome_.told.push_back({awaited_.extract(call.address).mapped(), held});
  finish(false);
}

void Announcement::closed(Call& call, const Error& /*error*/) {
  outcome_.untold += awaited_.erase(call.address);
  calls_.erase(std::string(call.address));
  finish(false);
}

Refusal Announcement::greet(const Hello& hello) {
  const FollowerReport& caller = hello.follower;
  // The answer tells it, and its next call says so.
  if (!caller.is_unaware_of(jump_.version())) {
    awaited_callers_.erase(caller.row.id);
    if (outcome_.missed.erase(caller.row.id) > 0)
      outcome_.told.push_back({caller.row.name, caller.furthest()});
  }
  finish(false);
  return {Code::kLoading, "that node has been promoted, and has not started yet", jump_};
}

void Announcement::finish(bool time_is_up) {
  const size_t missing = awaited_.size() + awaited_callers_.size();
  if (!done_ || (missing > 0 && !time_is_up)) return;
  outcome_.untold += awaited_.size();
  std::exchange(done_, nullptr)(outcome_);
}

}  // namespace tidemark
