#include "group/election.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {
namespace {

constexpr unsigned kLongestBackOff = 8;

}  // namespace

Election::Election(Core& core, Events events)
    : core_(core), context_(core.context), events_(std::move(events)) {
  // An earlier run may have made a promise just before it stopped, whatever the disk says.
  hear_primary();
  // After a restart of all, the primary should stay where its clients are.
  const GroupTuning& tuning = context_.tuning;
  if (!core.log.state().stood) defer(tuning.silence + 3 * tuning.retry);
  if (core.log.last() == 0) next_poll_ = caretaker_from_ = {};
}

// Members that lose the primary together should not stand together.
void Election::wait(Duration least, Duration spread) {
  spread = std::max(spread, context_.tuning.retry / 2);
  next_poll_ =
      context_.now() + least + spread * static_cast<int>(context_.fleet.environment.random.next() % 64) / 64;
}

void Election::defer(Duration least) {
  wait(least);
  caretaker_from_ = next_poll_ + 2 * context_.tuning.silence;
}

void Election::hear_primary() {
  if (was_handed_over()) return;
  bound_until_ = context_.now() + context_.tuning.silence;
  bound_in_ = core_.log.term();
  poll_ = standing_in_ = defeats_ = 0;
  // Another may be able to serve at once.
  const GroupTuning& tuning = context_.tuning;
  const Duration usual = tuning.silence + (core_.applies_late() ? 2 * tuning.retry : tuning.tick);
  // An idle member does not learn that its disk has recovered, and would put off a takeover hours later.
  defer(context_.now() - core_.log.write_timed_at() < tuning.patience ? core_.allow_for_disks(usual) : usual);
}

void Election::release(Duration wait_for) {
  released_ = core_.log.term();
  defer(core_.allow_for_disks(wait_for));
}

bool Election::is_free(Term released) const {
  return context_.now() >= bound_until_ || (released != 0 && released >= bound_in_);
}

void Election::call(Bid bid) {
  withdraw_call();
  call_ = bid;
  poll_ = standing_in_ = 0;
  next_poll_ = {};
}

void Election::withdraw_call() {
  if (std::exchange(call_, std::nullopt)) poll_ = 0;
  ahead_.reset();
}

std::optional<Victory> Election::judge(const Voters& voters, const Voters& polled) const {
  const bool by_quorum = core_.registry || core_.callers.has_stranger() ||
                         reclaims_in_ >= core_.log_end().term ||
                         (order_ && order_->released >= core_.log_end().term);
  Bid bid = call_.value_or(Bid{by_quorum ? Mandate::kQuorum : Mandate::kFullHouse});
  // It may have what a rollback took from this member.
  const bool outdone = core_.callers.holder_of_more() != nullptr;
  if (outdone || (!is_forced() && core_.witness_of_more() != nullptr)) bid.alone = false;
  // It would be fenced, and its term's first entry keep it from following the other.
  if (core_.proven_beyond() != 0) bid.alone = false;
  if (ahead_ || outdone) bid.mandate = std::min(bid.mandate, Mandate::kQuorum);
  return judge_votes(core_.log.config(), core_.self, bid, voters, polled);
}

bool Election::may_stand() const {
  const GroupLog& log = core_.log;
  const Config& config = log.config();
  if (log.last() == 0) return false;
  if (config.is_present(core_.self.id) && !core_.unfit()) return true;
  // The others may lack the entry that marks it away or removes it, and so still need its vote.
  const bool leaving = log.config_index() > core_.committed() && config.has_removed(core_.self.id);
  return (config.has(core_.self.id) || leaving) && context_.now() >= caretaker_from_ &&
         !core_.cannot_sync() && core_.fence().empty();
}

void Election::tick(bool leads) {
  // A primary steps down before it stands.
  const Term released = leads ? core_.log.term() : released_;
  if (context_.now() < next_poll_ || !is_free(released) || claiming_ || !core_.log.promised()) return;
  if ((leads && !call_) || !may_stand()) return;
  wait(context_.tuning.retry);
  // The same number, so that answers count however slow the link.
  if (poll_ == 0) {
    poll_ = context_.fleet.environment.random.next() | 1U;
    willing_ = {{core_.self.id, core_.self}};
    polled_since_ = context_.now();
  }
  ask(poll_, released);
  claim_if_polled();
}

void Election::ask(uint64_t poll, Term released) {
  core_.send_to_seats(VoteRequest{poll, core_.log_end(), core_.logged_version(), released, is_forced(),
                                  core_.log.end().chain});
}

void Election::claim_if_polled() {
  if (claiming_ || core_.lacks_commits() || !judge(willing_, willing_)) return;
  if (!is_forced() && !core_.unaccounted(core_.log_end()).empty()) return;
  // Force first hears all who are there.
  if (is_forced() && context_.now() - polled_since_ < context_.tuning.silence) return;
  if (was_handed_over() && order_->term != 0) return stand(std::exchange(order_->term, 0));
  if (!core_.registry) return stand(own_term_from(core_.log.term() + 1));
  claiming_ = true;
  core_.claim_term(core_.self, [this, poll = poll_](const std::expected<Term, Error>& term) {
    claiming_ = false;
    const bool wanted = std::exchange(poll_, 0) == poll;
    if (wanted && term) return stand(*term);
    if (wanted) wait(context_.tuning.retry);
  });
}

// The seats take turns. So two that stand at once do not split the votes, and two that are both told to go on
// alone make entries that can be told apart.
Term Election::own_term_from(Term term) const {
  const std::vector<Member>& members = core_.log.config().members;
  const size_t turn = std::ranges::find(members, core_.self.id, &Member::id) - members.begin();
  return term + (members.size() + turn - (term - 1) % members.size()) % members.size();
}

void Election::take(const HandOver& order) {
  if (order.released != core_.log.term() || core_.unfit()) return;
  order_ = order;
  // An heir has every entry and is confirmed. So nobody holds more, and it stands at once, as any heir.
  if (order.term != 0) {
    ahead_.reset();
    if (call_) call_ = Bid{Mandate::kQuorum};
  }
  released_ = order.released;
  next_poll_ = {};
  tick(false);
}

void Election::stand(Term term) {
  if (term <= core_.log.term()) return;
  events_.standing();
  spdlog::info("standing for primary in term {}", term);
  core_.log.promise([&](MemberState& state) {
    state.term = term;
    state.voted_for = core_.self.run;
    state.stood = true;
  });
  poll_ = 0;
  standing_in_ = term;
  polled_ = willing_;
  votes_.clear();
  ++defeats_;
  wait_for_votes();
}

// Votes wait for disks, which may be slow.
void Election::wait_for_votes() {
  const Duration patience =
      core_.allow_for_disks(context_.tuning.retry * 2 * std::min(defeats_, kLongestBackOff));
  wait(patience, patience / 2);
}

void Election::synced() {
  if (!core_.log.promised()) return;
  if (const auto vote = std::exchange(vote_to_send_, std::nullopt); vote && vote->second == core_.log.term())
    core_.send(vote->first.fleet_address, Vote{.candidate = vote->first.run,
                                               .granted = true,
                                               .end = core_.log.end(),
                                               .others = core_.recollection.for_member(vote->first.run)});
  if (standing_in_ != core_.log.term() || standing_in_ == 0) return;
  if (!votes_.emplace(core_.self.id, core_.self).second) return;
  ask(0, released_);
  wait_for_votes();
  count();
}

void Election::count() {
  auto victory = judge(votes_, polled_);
  if (!victory) return;
  const Config& config = core_.log.config();
  const bool has_just_founded = core_.log_end().term == 0 && config.members.front().run == core_.self.run;
  // The founding has skipped already.
  if (!has_just_founded) victory->opening.unsure_at = core_.logged_version();
  withdraw_call();
  order_.reset();
  poll_ = standing_in_ = defeats_ = 0;
  events_.won(std::move(*victory), polled_);
}

void Election::take(const Process& from, const VoteRequest& request) {
  GroupLog& log = core_.log;
  const bool complete = request.end >= core_.log_end() && core_.is_complete(request.end, request.version);
  if (request.poll != 0 && complete && !request.forced && !core_.unaccounted(request.end).empty()) return;
  if (request.poll != 0)
    return core_.send(from.fleet_address, Vote{from.run, request.poll, complete, core_.stored_version(),
                                               log.end(), log.rivals({request.end, request.chain})});
  if (!complete || (log.state().voted_for != 0 && log.state().voted_for != from.run)) return;
  log.promise([&](MemberState& state) { state.voted_for = from.run; });
  vote_to_send_ = {from, log.term()};
  poll_ = 0;
  defer(core_.allow_for_disks(context_.tuning.silence));
}

void Election::take_answer_to_poll(const Process& from, const Vote& vote) {
  const Member* member = core_.log.config().find(from.id);
  if (member == nullptr) return;
  if (!vote.granted) {
    if (call_ && (member->seat != Seat::kAway || vote.stored > core_.logged_version())) ahead_ = from;
    return;
  }
  // A clone does not displace the run that counts.
  if (Process& voter = willing_[from.id]; !counts(*member, voter) || counts(*member, from)) voter = from;
  claim_if_polled();
}

void Election::take(const Process& from, Term term, Vote vote) {
  if (vote.candidate != core_.self.run) return;
  core_.recollection.take(vote.others);
  if (core_.log.misses_in_its_term(vote.end)) vote.granted = false;
  if (vote.rival || core_.log.rivals(vote.end)) core_.note_rival(from.name);
  if (vote.poll != 0) {
    if (vote.poll == poll_) take_answer_to_poll(from, vote);
    return;
  }
  const auto polled = polled_.find(from.id);
  if (!vote.granted || term != standing_in_ || term != core_.log.term() || polled == polled_.end() ||
      polled->second.run != from.run)
    return;
  votes_.insert(*polled);
  count();
}

}  // namespace tidemark::group
