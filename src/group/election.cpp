#include "group/election.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {
namespace {

constexpr unsigned kLongestBackOff = 8;

}  // namespace

Election::Election(Core& core, std::function<void()> won)
    : core_(core), context_(core.context), won_(std::move(won)), bound_in_(core.log.term()) {
  // It may have made a promise just before it stopped.
  if (core.log.last() != 0 && !core.log.config().only(core.self.id)) hear_primary();
}

void Election::wait(Duration least) {
  // Members that lose the primary together should not stand together.
  next_poll_ = context_.now() + least +
               context_.tuning.retry * static_cast<int>(context_.fleet.environment.random.next() % 64) / 128;
}

void Election::defer(Duration least) {
  wait(least);
  caretaker_from_ = next_poll_ + 2 * context_.tuning.silence;
}

void Election::hear_primary() {
  bound_until_ = context_.now() + context_.tuning.silence;
  bound_in_ = core_.log.term();
  poll_ = standing_in_ = defeats_ = 0;
  defer(context_.tuning.silence + context_.tuning.tick);
}

void Election::release(Duration wait_for) {
  released_ = core_.log.term();
  defer(wait_for);
}

bool Election::has_majority(const std::set<MemberId>& votes) const {
  return core_.log.config().majority_has([&](MemberId id) { return votes.contains(id) ? 1 : 0; }) == 1;
}

bool Election::may_stand() const {
  const GroupLog& log = core_.log;
  const bool counts = log.config().has(core_.self.id);
  if (counts && !core_.unfit()) return true;
  // The others may lack its removal, and so still need its vote.
  const bool leaving =
      log.config_index() > core_.committed() && std::ranges::count(log.config().removed, core_.self.id) != 0;
  return (counts || leaving) && context_.now() >= caretaker_from_ && !core_.cannot_sync() &&
         core_.engine.fence().empty();
}

void Election::tick() {
  if (context_.now() < next_poll_ || bound() || claiming_ || !core_.log.promised()) return;
  if (!may_stand()) return;
  wait(context_.tuning.retry);
  // The same number, so that answers count however slow the link.
  if (poll_ == 0) {
    poll_ = context_.fleet.environment.random.next() | 1U;
    willing_ = {core_.self.id};
  }
  ask(poll_);
  claim_if_polled();
}

void Election::ask(uint64_t poll) {
  const GroupLog& log = core_.log;
  for (const Contact& member : log.config().members) {
    if (member.id == core_.self.id) continue;
    core_.send(core_.latest(member).fleet_address,
               VoteRequest{poll, log.term_at(log.last()), log.last(), released_});
  }
}

void Election::claim_if_polled() {
  if (claiming_ || !has_majority(willing_)) return;
  claiming_ = true;
  core_.registry.claim(core_.record_for(core_.self), core_.log_end(),
                       [this, poll = poll_](const std::expected<Term, Error>& term) {
                         claiming_ = false;
                         const bool wanted = std::exchange(poll_, 0) == poll;
                         if (wanted && term) return stand(*term);
                         if (wanted) wait(context_.tuning.retry);
                       });
}

void Election::take(const TakeOver& order) {
  if (order.released != core_.log.term() || core_.unfit()) return;
  released_ = order.released;
  bound_until_ = {};
  if (order.term != 0) return stand(order.term);
  next_poll_ = {};
  tick();
}

void Election::stand(Term term) {
  if (term <= core_.log.term()) return;
  spdlog::info("standing for primary in term {}", term);
  core_.log.promise([&](MemberState& state) {
    state.term = term;
    state.voted_for = state.id;
  });
  poll_ = 0;
  standing_in_ = term;
  votes_.clear();
  // Votes wait for disks, which may be slow.
  wait(context_.tuning.retry * 2 * std::min(++defeats_, kLongestBackOff));
}

void Election::synced() {
  if (!core_.log.promised()) return;
  if (const auto vote = std::exchange(vote_to_send_, std::nullopt); vote && vote->second == core_.log.term())
    core_.send(vote->first, Vote{.granted = true});
  if (standing_in_ != core_.log.term() || standing_in_ == 0 || !votes_.insert(core_.self.id).second) return;
  ask(0);
  count();
}

void Election::count() {
  if (!has_majority(votes_)) return;
  poll_ = standing_in_ = defeats_ = 0;
  won_();
}

void Election::take(const Contact& from, const VoteRequest& request) {
  GroupLog& log = core_.log;
  const bool complete =
      Place{request.last_term, request.last_index} >= std::max(core_.log_end(), core_.recorded());
  if (request.poll != 0) return core_.send(from.fleet_address, Vote{request.poll, complete});
  if (!complete || (log.state().voted_for != 0 && log.state().voted_for != from.id)) return;
  log.promise([&](MemberState& state) { state.voted_for = from.id; });
  vote_to_send_ = {from.fleet_address, log.term()};
  poll_ = 0;
  defer(context_.tuning.silence);
}

void Election::take(const Contact& from, Term term, const Vote& vote) {
  if (!vote.granted) return;
  if (vote.poll != 0) {
    if (vote.poll != poll_) return;
    willing_.insert(from.id);
    claim_if_polled();
  } else if (term == standing_in_ && term == core_.log.term()) {
    votes_.insert(from.id);
    count();
  }
}

}  // namespace tidemark::group
