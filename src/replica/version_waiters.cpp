#include "replica/version_waiters.h"

#include "replica/stored_history.h"

namespace tidemark {

VersionWaiters::VersionWaiters(Clock& clock, Executor& timers, std::function<Showing()> showing)
    : clock_(clock), showing_(std::move(showing)), alarm_(clock, timers, [this] { wake(); }) {}

void VersionWaiters::add(Version version, Duration timeout, Done<Label> done) {
  std::unique_lock lock(mutex_);
  if (auto result = answer(version, showing_(), timeout <= Duration::zero())) {
    lock.unlock();
    done(std::move(*result));
    return;
  }
  const Ticket ticket{version, ++tickets_};
  const Instant deadline = deadline_in(clock_, timeout);
  waiters_.emplace(ticket, Waiter{deadline, std::move(done)});
  deadlines_.emplace(deadline, ticket);
  alarm_.ring_by(deadline);
}

void VersionWaiters::wake() {
  std::vector<std::pair<Done<Label>, Showing>> ended;
  {
    const std::lock_guard lock(mutex_);
    if (waiters_.empty()) return;
    const Showing showing = showing_();
    const auto end = [&](Ticket ticket, bool out_of_time) {
      auto result = answer(ticket.first, showing, out_of_time);
      if (!result) return false;
      Waiter waiter = std::move(waiters_.extract(ticket).mapped());
      deadlines_.erase({waiter.deadline, ticket});
      ended.emplace_back(std::move(waiter.done), std::move(*result));
      return true;
    };
    while (!waiters_.empty() && end(waiters_.begin()->first, false)) {
    }
    const Instant now = clock_.now();
    while (!deadlines_.empty() && deadlines_.begin()->first <= now) end(deadlines_.begin()->second, true);
    if (!deadlines_.empty()) alarm_.ring_by(deadlines_.begin()->first);
  }
  for (auto& [done, result] : ended) done(std::move(result));
}

std::optional<VersionWaiters::Showing> VersionWaiters::answer(Version version, const Showing& showing,
                                                              bool out_of_time) {
  const auto refusal = [](Code code, const std::string& text) {
    return Showing(std::unexpect, Error(code, text));
  };
  if (!showing && showing.error().code() == Code::kFenced) return showing;
  if (!showing || showing->version < version) {
    if (!out_of_time) return std::nullopt;
    return refusal(Code::kTimeout, fmt::format("version {} has not arrived: {}", version,
                                               showing ? fmt::format("this node is at {}", showing->version)
                                                       : showing.error().what()));
  }
  if (history_ != showing->history) {
    history_ = showing->history;
    lineage_ = lineage_in(*showing);
  }
  if (version != 0 && lineage_->point_at(version).none()) {
    return refusal(
        Code::kAbandoned,
        fmt::format(
            "a restore, a promotion or a primary's restart left version {} out of history; read again, and "
            "repeat any commit that is missing",
            version));
  }
  return showing;
}

}  // namespace tidemark
