#include "fleet/uplink/source_watch.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

constexpr int kSamplesInAWindow = 16;

}  // namespace

void SourceWatch::begin_link(const std::string& address) {
  received_ = 0;
  // A source whose link keeps breaking is judged on all of them.
  const bool same = std::exchange(address_, address) == address;
  if (same && context_.now() - latest_.at < context_.tuning.silence_limit) return;
  if (!same && looks_ > 0) {
    ++delivery_.moves;
    delivery_.rates_elsewhere = {delivery_.source_waits ? 0 : delivery_.rate, delivery_.rates_elsewhere[0]};
  }
  start_afresh();
  waited_ = waited_before_ = {};
  queue_ = {};
  next_look_.reset();
  looks_ = 0;
}

void SourceWatch::start_afresh() {
  samples_.clear();
  late_since_.reset();
}

bool SourceWatch::hears(uint64_t received) {
  latest_.bytes += received - received_;
  return std::exchange(received_, received) != received;
}

void SourceWatch::measure(const SourceFacts& facts, Instant now, const Reading& reading) {
  const Duration window = judging_window(facts, context_.tuning);
  // An outage, of its own link or of the primary, says nothing of the source's speed.
  if (facts.silence > window || (facts.follow_state == FollowState::kCutOff && !facts.in_transfer))
    late_since_.reset();
  // A tick that comes late shows that the follower itself was not running.
  const Duration passed = now - std::exchange(latest_.at, now);
  latest_.busy += reading.last_data >= now ? passed : std::max(passed - 2 * context_.tuning.tick, Duration());
  latest_.lag = reading.lag;
  latest_.transfer = reading.transfer;
  if (samples_.empty() || now - samples_.back().at >= window / kSamplesInAWindow) samples_.push_back(latest_);
  while (samples_.size() > 1 && now - samples_[1].at >= window) samples_.pop_front();

  const Sample& first = samples_.front();
  const double seconds = to_seconds(std::max(now - first.at, context_.tuning.tick));
  delivery_.rate =
      now - reading.last_data > window ? 0 : static_cast<double>(latest_.bytes - first.bytes) / seconds;
  delivery_.busy = to_seconds(latest_.busy - first.busy) / seconds;
  // It says so at the start of nearly any body, even while those before it fill the link.
  delivery_.source_waits = now - waited_before_ <= window && queue_ < context_.tuning.tick;
  delivery_.no_recent_pulse = now - last_pulse_ > window;
  // Its lag falls only at the end of a body.
  const bool one_body =
      first.transfer.kind == TransferKind::kNone || first.transfer.target == reading.transfer.target;
  if (facts.in_transfer && one_body) {
    delivery_.nearly_through = 2 * reading.transfer.permille >= 1000 + first.transfer.permille;
  } else {
    delivery_.nearly_through = 2 * reading.lag < first.lag + context_.tuning.in_step_lag + facts.pace;
  }
  if (delivery_.rate > 2 * delivery_.rates_elsewhere[0]) delivery_.rates_elsewhere = {};

  if (facts.state != NodeState::kInStep) {
    last_late_ = now;
    late_since_ = late_since_.value_or(now);
  } else if (now - last_late_ > window) {
    late_since_.reset();
    delivery_.rate_in_step = delivery_.rate;
    if (now - last_late_ > context_.tuning.drop_limit) delivery_.moves = 0;
  }
  delivery_.looked = looks_ > 1;
  delivery_.late_for = now - late_since_.value_or(now);
}

SourceVerdict SourceWatch::judge(SourceFacts facts, Instant now, const Reading& reading) {
  if (facts.state == NodeState::kNoSpace || facts.state == NodeState::kFailed) {
    excuse();
    start_afresh();
  }
  measure(facts, now, reading);
  facts.delivery = delivery_;
  facts.withheld = reading.pulses ? last_pulse_ - std::max(excused_, reading.last_data) : Duration();
  const SourceVerdict verdict = judge_source(facts, context_.tuning);
  if (verdict.course == Course::kStay && delivery_.late_for < judging_window(facts, context_.tuning)) {
    next_look_.reset();
    looks_ = 0;
  }
  return verdict;
}

bool SourceWatch::time_to_look(const SourceVerdict& verdict, Duration pace) {
  const Instant now = context_.now();
  if (!next_look_) next_look_ = now + context_.jittered(verdict.patience);
  if (now < *next_look_) return false;
  if (looks_ == 0 && delivery_.late_for > Duration())
    spdlog::info("looking for another source: it is late, and {} sends {:.0f} bytes a second", address_,
                 delivery_.rate);
  const Duration pause = stretched(pause_after_looks(++looks_, context_.tuning), pace);
  // The longer a source has worked on a body, the more a move throws away.
  const Duration least = delivery_.source_waits ? 7 * delivery_.late_for : delivery_.late_for / 2;
  next_look_ = now + context_.jittered(std::max(pause, least));
  return true;
}

}  // namespace tidemark
