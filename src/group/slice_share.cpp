#include "group/slice_share.h"

#include <spdlog/spdlog.h>

#include "group/logged_slice.h"

namespace tidemark::group {

SliceShare::SliceShare(Core& core, SliceFile& file, std::function<const Roster*()> roster)
    : core_(core), file_(file), roster_(std::move(roster)) {
  core.has_slices = [this](const Process& member) {
    const auto peer = peers_.find(member.run);
    return fleet_.slices.all().empty() ||
           (peer != peers_.end() && peer->second.exchange.saved_there() == fleet_.slices.digest());
  };
}

// What a member said in an earlier term does not show what it has taken from a primary since.
void SliceShare::follow_term() {
  if (std::exchange(term_, core_.log.term()) == term_) return;
  peers_.clear();
  fleet_.slices_in_doubt = true;
}

SliceShare::Peer& SliceShare::peer_for(const Process& member) {
  const auto [peer, is_new] = peers_.try_emplace(member.run, member.fleet_address,
                                                 SliceExchange(fleet_.slices, roster_() != nullptr));
  if (is_new) peer->second.exchange.repeat();
  return peer->second;
}

void SliceShare::take_committed() {
  const GroupLog& log = core_.log;
  const auto take_from = [this](const Config& config) {
    const Bytes definition = logged_slice(config);
    if (definition.empty()) return;
    if (const auto merged = attempt([&] { file_.merge({std::string(definition)}); }); !merged)
      spdlog::warn("ignored a slice in the group's log: {}", merged.error().what());
    awaits_save_ = true;
  };
  if (taken_up_to_ < log.base().index) {
    take_from(log.base().config);
    taken_up_to_ = log.base().index;
  }
  for (const Index committed = core_.committed_place().index; taken_up_to_ < committed;) {
    if (const auto& config = log.at(++taken_up_to_)->config) take_from(*config);
  }
  awaits_save_ = awaits_save_ && !file_.saved();
  if (!awaits_save_) saved_up_to_ = taken_up_to_;
}

void SliceShare::take(const Process& from, SliceNews news) {
  follow_term();
  if (const auto merged = attempt([&] { file_.merge(news.definitions); }); !merged)
    return spdlog::warn("ignored a member's slices: {}", merged.error().what());
  peer_for(from).exchange.take(std::move(news));
  review();
}

void SliceShare::review() {
  follow_term();
  const Roster* const roster = roster_();
  if (roster != nullptr) {
    std::set<RunId> tracked;
    for (const auto& [id, other] : roster->others()) {
      if (!other.answered) continue;
      tracked.insert(other.member.run);
      peer_for(other.member);
    }
    std::erase_if(peers_, [&](const auto& each) { return !tracked.contains(each.first); });
  }

  const Instant now = core_.context.now();
  const bool repeats = now >= next_repeat_;
  if (repeats) next_repeat_ = now + core_.context.tuning.fleet_interval;
  for (auto& [run, peer] : peers_) {
    if (repeats) peer.exchange.repeat();
    if (!core_.log.promised()) continue;
    if (auto news = peer.exchange.next(now, file_.saved())) core_.send(peer.address, std::move(*news));
  }

  if (roster == nullptr) {
    fleet_.slices_in_doubt = true;
    if (!waits_.empty())
      end_waits(Instant::max(),
                std::unexpected(Error(Code::kTimeout, "the primary changed meanwhile; try again")));
    return;
  }
  if (fleet_.slices_in_doubt && quorum_agrees(*roster, false)) fleet_.slices_in_doubt = false;
  if (waits_.empty()) return;
  if (file_.saved() && quorum_agrees(*roster, true)) return end_waits(Instant::max(), {});
  end_waits(now,
            std::unexpected(Error(Code::kTimeout, "no majority has saved the slices in time; try again")));
}

bool SliceShare::quorum_agrees(const Roster& roster, bool saved) const {
  const auto agrees = [&](MemberId id) -> std::optional<int> {
    if (id == core_.self.id) return 1;
    const auto peer = peers_.find(roster.process(id).run);
    if (peer == peers_.end() || !roster.reachable(id)) return std::nullopt;
    const SliceExchange& exchange = peer->second.exchange;
    return exchange.heard() && !exchange.behind() &&
           (!saved || exchange.saved_there() == fleet_.slices.digest());
  };
  return roster.established() && roster.by_quorum(agrees) == 1;
}

void SliceShare::when_agreed(Done<void> done) {
  waits_.emplace_back(core_.context.now() + core_.context.tuning.patience, std::move(done));
  review();
}

// Later, since each may begin another wait.
void SliceShare::end_waits(Instant due, const std::expected<void, Error>& result) {
  for (; !waits_.empty() && waits_.front().first <= due; waits_.pop_front())
    fleet_.loop.post([done = std::move(waits_.front().second), result]() mutable { done(result); });
}

}  // namespace tidemark::group
