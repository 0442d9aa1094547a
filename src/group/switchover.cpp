#include "group/switchover.h"

#include "base/printable.h"

namespace tidemark::group {

void Switchover::begin(const std::string& name, Done<std::string> done) {
  // The later wish holds.
  if (core_.context.now() < std::exchange(insist_until_, {}) && !holds_commits()) successor_.reset();
  try_until(core_.context.now() + core_.context.tuning.patience, name, std::move(done));
}

void Switchover::try_until(Instant until, const std::string& name, Done<std::string> done) {
  if (name == core_.self.name) return done(name);
  if (successor_) return done(std::unexpected(Error(Code::kInvalid, "a switchover is under way")));
  successor_ = std::make_shared<Successor>(Contact(), 0, std::move(done));
  name_ = name;
  asked_at_ = core_.context.now();
  choose_by_ = until;
  choose_successor();
}

void Switchover::insist_on(const std::string& name, Instant until) {
  if (successor_) return;
  name_ = name;
  insist_until_ = until;
  try_until(until, name, [](const std::expected<std::string, Error>& /*successor*/) {});
}

void Switchover::end(const Error& why) {
  if (const auto successor = std::exchange(successor_, nullptr)) successor->done(std::unexpected(why));
}

const Process* Switchover::heir(const std::string& name) const {
  const auto merit = [&](const Progress& other) {
    return std::tuple(roster_.confirmed(other.member.id), other.applied, other.heard >= asked_at_,
                      other.synced, other.heard);
  };
  const Progress* best = nullptr;
  for (const auto& [id, other] : roster_.others()) {
    if (!roster_.could_succeed(other) || (!name.empty() && other.member.name != name)) continue;
    if (best == nullptr || merit(other) > merit(*best)) best = &other;
  }
  return best == nullptr ? nullptr : &best->member;
}

// It waits for one that answers to catch up, and to be confirmed. One that has not answered since the request
// may be lost already.
void Switchover::choose_successor() {
  const Instant now = core_.context.now();
  const Process* best = heir(name_);
  if (best == nullptr || !roster_.confirmed(best->id) || roster_.others().at(best->id).heard < asked_at_) {
    const bool hopeful = std::ranges::any_of(roster_.others(), [&](const auto& each) {
      return core_.log.config().has(each.first) && (name_.empty() || each.second.member.name == name_) &&
             now - each.second.heard < core_.context.tuning.silence;
    });
    if (hopeful && now < choose_by_) return;
    const std::string which = name_.empty() ? "" : " named " + printable(name_);
    return end(Error(Code::kInvalid, fmt::format("no standby{} is in step", which)));
  }
  // This member may be about to stop, after which the others can confirm nobody without a majority.
  if (seats_.busy() && now < choose_by_) return;

  // Before any commit waits, so that a coordinator that is slow or down costs them nothing.
  successor_->member = *best;
  hand_over_by_ = now + core_.context.tuning.silence;
  core_.claim_term(*best, [this, wanted = std::weak_ptr(successor_)](const std::expected<Term, Error>& term) {
    if (wanted.expired()) return;
    if (!term) return end(term.error());
    successor_->term = *term;
    hand_over_by_ = core_.context.now() + core_.allow_for_disks(core_.context.tuning.silence);
    core_.engine.applier().pause();
  });
}

// The longest log wins a term, although its member may need many seconds to apply it.
void Switchover::pass_on_if_behind() {
  if (roster_.established() || core_.context.now() - roster_.began() < core_.context.tuning.retry) return;
  for (const auto& [id, other] : roster_.others()) {
    if (roster_.could_succeed(other) &&
        (roster_.has_backlog(core_.applied(), other.applied) || would_take_long(other.applied)))
      return begin(other.member.name);
  }
}

// To apply the entries up to that one, at its pace in this term.
bool Switchover::would_take_long(Index index) const {
  const GroupLog& log = core_.log;
  const GroupTuning& tuning = core_.context.tuning;
  const Duration passed = core_.context.now() - roster_.began();
  if (passed < 2 * tuning.silence || core_.applied() >= core_.committed()) return false;
  const auto left = static_cast<double>(log.bytes_between(core_.applied() + 1, index));
  const auto done = static_cast<double>(log.bytes_between(applied_at_first_, core_.applied()));
  return left * to_seconds(passed) > done * to_seconds(tuning.patience);
}

void Switchover::tick() {
  if (!successor_ && core_.context.now() < insist_until_) return insist_on(name_, insist_until_);
  if (!successor_) return pass_on_if_behind();
  if (successor_->member.id != 0 && !roster_.confirmed(successor_->member.id)) {
    resume_();
    successor_ = std::make_shared<Successor>(Contact(), 0, std::move(successor_->done));
  }
  if (successor_->member.id == 0) return choose_successor();
  if (core_.context.now() < hand_over_by_) return;
  if (!holds_commits()) {
    // A coordinator that is slow is waited for, but not one that is known to fail.
    if (std::string why = core_.coordinator_trouble(); !why.empty()) end(Error(Code::kIo, std::move(why)));
    return;
  }
  resume_();
  end(Error(Code::kTimeout, "the standby did not catch up in time, so the primary stays"));
}

std::optional<Successor> Switchover::take_successor() {
  if (!holds_commits() || seats_.busy() || !core_.log.promised() || !core_.engine.applier().settled())
    return std::nullopt;
  const MemberId id = successor_->member.id;
  const auto other = roster_.others().find(id);
  if (other == roster_.others().end() || other->second.synced != core_.log.last() || !roster_.confirmed(id))
    return std::nullopt;
  return std::move(*std::exchange(successor_, nullptr));
}

}  // namespace tidemark::group
