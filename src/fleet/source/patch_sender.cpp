#include "fleet/source/patch_sender.h"

#include <cmath>

namespace tidemark {
namespace {

// Of the first steps, which may have been made before anyone needed patches.
constexpr uint64_t kMostPagesUncovered = 8192;
// In multiples of the lag that counts as in step.
constexpr int kTrialLength = 2;
constexpr int kRestAfterFailure = 30;
// The parts of the time that a late follower must gain. Any steady gain gets it in step, which its disk may
// never do without patches: journal/a-tight-link.md.
constexpr int kLeastGain = 20;
constexpr int kLeastGainByDeltasAlone = 4;

}  // namespace

PatchSender::PatchSender(const FleetContext& context, Link& link, const Flow& flow, const StepChain& live)
    : context_(context), link_(link), flow_(flow), live_(live), kept_(live.patches()) {}

void PatchSender::take(const FollowerReport& follower) {
  hear();
  takes_patches_ = follower.takes_patches;
}

// A follower that was paused or cut off has shown nothing of its link's speed.
void PatchSender::hear() {
  const Instant now = context_.now();
  if (now - std::exchange(heard_, now) > context_.tuning.in_step_lag) trial_.reset();
}

void PatchSender::take(const Ask& ask) {
  cold_ = ask.cold;
  trial_.reset();
}

void PatchSender::take(const Ack& ack) {
  hear();
  cold_ = ack.cold;
  if (!passed_from_ || ack.patches_from < passed_from_) next_arrival_ = 0;
  passed_from_ = ack.patches_from;
  passed_.erase(passed_.begin(), passed_.lower_bound(passed_from_.value_or(kVersionLimit)));
  // Then the follower is the limit, and would be slower still without patches.
  if (flow_.waits_to_be_applied() || flow_.has_kept_waiting(context_.tuning.in_step_lag, {})) trial_.reset();
}

bool PatchSender::suits_the_link() const {
  return link_.peer().slice == kWholeDatabase && !flow_.speed().narrow && flow_.speed().cap == 0 &&
         context_.now() >= too_slow_until_;
}

void PatchSender::stand_at(std::optional<Point> at) {
  const SealedPtr& head = live_.head();
  const bool usable = at && head && suits_the_link();
  const bool needs = usable && takes_patches_ &&
                     (live_.kept().step_from(*at) != nullptr || at->version >= head->position.version()) &&
                     (cold_ || live_.kept().age_after(at->version) > context_.tuning.in_step_lag);
  if (needs && !own_from_) awaited_until_ = context_.now() + context_.tuning.costs.patience;
  own_from_ = needs ? std::optional(at->version) : std::nullopt;
  const std::optional<Version> below = usable ? passed_from_ : std::nullopt;
  kept_->need(this, own_from_ && below ? std::min(own_from_, below) : own_from_ ? own_from_ : below);
  if (usable && !own_from_ && below) judge_link(live_.kept().age_after(at->version));
}

bool PatchSender::awaits_them() const {
  return context_.id != 0 && own_from_ && context_.now() < awaited_until_ &&
         !kept_->entries().contains(*own_from_);
}

bool PatchSender::covers() const {
  const auto next = own_from_ ? kept_->entries().lower_bound(*own_from_) : kept_->entries().end();
  if (next == kept_->entries().end()) return false;
  const std::optional<Backlog> uncovered = live_.kept().backlog(*own_from_, next->first);
  return next->first == own_from_ || (uncovered && uncovered->pages <= kMostPagesUncovered);
}

Message PatchSender::before(const LiveStep& step) {
  const auto found = kept_->entries().find(step.base.version);
  if (!own_from_ || found == kept_->entries().end() || found->second.target != step.target.version()) {
    if (!passed_from_) trial_.reset();
    return nullptr;
  }
  awaited_until_ = context_.now() + context_.tuning.costs.patience;
  judge_link(live_.kept().age_after(step.base.version));
  return found->second.frame;
}

Message PatchSender::next_to_pass() {
  if (!passed_from_ || !suits_the_link() || !flow_.link_has_room()) return nullptr;
  const auto& arrivals = kept_->arrivals();
  for (auto each = arrivals.lower_bound(next_arrival_); each != arrivals.end(); ++each) {
    const auto [serial, base] = *each;
    next_arrival_ = serial + 1;
    if (base >= passed_from_ && passed_.insert(base).second)
      return encode_frame(
          PatchesToPass{std::get<StepPatches>(decode_frame(*kept_->entries().at(base).frame))});
  }
  return nullptr;
}

void PatchSender::begin_body(bool blind, Duration lateness) {
  if (!blind) return trial_.reset();
  blind_delta_ = {context_.now(), lateness, flow_.sent()};
  if (!trial_) trial_ = blind_delta_;
}

// A blind delta has fewer bytes than the steps that must come after it, so its gain does not show that they
// will do.
void PatchSender::end_blind_delta(Duration lateness) {
  const Duration took = context_.now() - blind_delta_.began;
  if (trial_ && took >= kTrialLength * context_.tuning.in_step_lag &&
      blind_delta_.lateness - lateness < took / kLeastGainByDeltasAlone &&
      static_cast<double>(flow_.sent() - blind_delta_.sent) < blind_step_rate() * to_seconds(took))
    return rest();
  judge_link(lateness);
}

// In bytes a second, or infinite if it is not known.
double PatchSender::blind_step_rate() const {
  const auto& entries = kept_->entries();
  const std::optional<Backlog> steps =
      entries.empty() ? std::nullopt
                      : live_.kept().backlog(entries.begin()->first, entries.rbegin()->second.target);
  if (!steps || steps->age == Duration()) return INFINITY;
  return static_cast<double>(steps->bytes + kept_->bytes()) / to_seconds(steps->age);
}

// By the outcome, since a link's speed is known only while data queues for it, and varies with each loss.
// For that reason too, the follower may fall a little short of what is due.
void PatchSender::judge_link(Duration lateness) {
  const Instant now = context_.now();
  const Duration lag = context_.tuning.in_step_lag;
  const Duration due = trial_ ? trial_->lateness - (now - trial_->began) / kLeastGain : lateness;
  if (lateness <= std::max(due, lag)) {
    trial_ = {now, lateness};
  } else if (lateness > due + lag && now - trial_->began >= kTrialLength * lag) {
    rest();
  }
}

void PatchSender::rest() {
  too_slow_until_ = context_.now() + kRestAfterFailure * context_.tuning.in_step_lag;
  trial_.reset();
}

}  // namespace tidemark
