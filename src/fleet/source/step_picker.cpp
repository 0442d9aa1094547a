#include "fleet/source/step_picker.h"

#include "fleet/source/spools.h"

namespace tidemark {
namespace {

// A link that carries old steps this many times as fast as they were made is not what holds them up.
constexpr int kLeastLinkLead = 4;
// For a follower that reads its disk: at random for steps, and in key order for a delta.
constexpr unsigned kGainFromDisk = 2;
// Such a follower reads nothing for blind steps, but its link carries their patches.
constexpr unsigned kGainWhenBlind = 12;
constexpr double kSecondsPerDeltaPage = 50e-6;
// On a disk of 3,000 operations a second, with a cache that holds next to nothing.
constexpr double kSecondsPerColdDeltaPage = 1e-3;
// In bytes a second, until a link has shown its speed. A pace is a sign of a thin one.
constexpr double kUsualLink = 6e6;
constexpr double kUsualPacedLink = 100e3;
// A delta's size is known only to about this factor.
constexpr double kDoubt = 1.2;
// Sampling a delta takes a moment, so its result lasts this many report intervals.
constexpr int kReportsPerWeighing = 5;

}  // namespace

StepPicker::Pick StepPicker::next(const Point& at, Duration pace, bool blind) {
  const KeptSteps& kept = chain_.kept();
  const LiveStep* step = kept.step_from(at);
  if (step != nullptr &&
      (kept.in_reach(*step) || chain_.stuck_before(at.version) || (blind && blind_steps_do(at.version)))) {
    loaded_.clear();
    goes_by_old_steps_ = !kept.in_reach(*step);
    return {step};
  }
  const std::optional<bool> preferred = prefers_steps(at.version, pace);
  goes_by_old_steps_ = preferred.value_or(goes_by_old_steps_);
  if (preferred != true) return {.pending = !preferred.has_value()};
  if (step != nullptr) return {step};
  Pick pick = from_file(at);
  if (pick.step == nullptr && !pick.pending && chain_.head())
    pick.bridge = chain_.spools().bridge_from(at.version, chain_.head()->position);
  return pick;
}

std::optional<bool> StepPicker::prefers_steps(Version from, Duration pace) {
  const Instant now = context_.now();
  if (now < preferred_until_ || from < preferred_to_) return true;
  if (busy_) return std::nullopt;
  // A relay that has not got beyond it may yet be sent a body that its followers can share.
  const Version head = chain_.head() ? chain_.head()->position.version() : 0;
  const std::optional<Backlog> steps = chain_.kept().backlog(from, head);
  if (!steps) return goes_by_old_steps_ && chain_.kept().gap_is_new();
  // One that has only just come to a gap needs no old step, and may get a smaller body of its own.
  if (steps->bridged && steps->age <= context_.tuning.ring_reach + pace) return false;
  if (pace == Duration() && !steps->bridged && steps_plainly_do(from, *steps)) {
    preferred_until_ = now + context_.tuning.report_interval;
    return true;
  }

  if (!weights_ || weights_->from != from) {
    weigh({from, head, *steps});
    return std::nullopt;
  }
  const Weights& known = *weights_;
  // One that keeps its pace has time, and asked for fewer bytes. The steps are what a shorter pace costs.
  if (known.steps.age <= 2 * pace) {
    if (!known.delta ||
        static_cast<double>(known.steps.bytes) <= kDoubt * static_cast<double>(known.delta->bytes))
      preferred_to_ = known.to;
    return from < preferred_to_;
  }
  if (known.delta && !steps_are_quicker(known.steps, *known.delta, pace)) return false;
  preferred_until_ = now + kReportsPerWeighing * context_.tuning.report_interval;
  return true;
}

bool StepPicker::blind_steps_do(Version from) {
  if (context_.now() < preferred_until_) return true;
  const SealedPtr& head = chain_.head();
  const std::optional<Backlog> steps = chain_.kept().backlog(from, head->position.version());
  if (!steps || steps->bridged) return false;
  // The estimate is rough for a short delta, and a cold follower takes many times as long for one.
  const bool is_long = steps->age > context_.tuning.ring_keep || speed_.loses_ground();
  const auto pages = is_long ? estimate_delta_pages(*head->snapshot, from) : std::nullopt;
  if (pages && *pages * gain_from_disk(kGainWhenBlind) < steps->pages) return false;
  preferred_until_ = context_.now() + context_.tuning.report_interval;
  return true;
}

// Steps cost this node nothing and need no staging, and each body is followed by the commits made meanwhile.
bool StepPicker::steps_plainly_do(Version from, const Backlog& steps) const {
  const Duration allowed = std::max(context_.tuning.in_step_lag, steps.age / kLeastLinkLead);
  if (!flow_.waits_to_be_applied() && steps.bytes > flow_.bytes_in(allowed)) return false;
  if (chain_.head()->position.slice) return true;
  const auto pages = estimate_delta_pages(*chain_.head()->snapshot, from);
  return !pages || *pages * step_pages_per_delta_page() >= steps.pages;
}

// Either way takes as long as the link or the follower does, whichever is slower. The link may be far thinner
// than is known, so steps must save bytes too.
bool StepPicker::steps_are_quicker(const Backlog& steps, const DeltaSize& delta, Duration pace) const {
  const double link = flow_.likely_speed(pace == Duration() ? kUsualLink : kUsualPacedLink);
  const auto seconds = [&](uint64_t bytes, uint64_t step_pages) {
    return std::max(static_cast<double>(bytes) / link,
                    static_cast<double>(step_pages) * kSecondsPerDeltaPage / step_pages_per_delta_page());
  };
  return kDoubt * static_cast<double>(steps.bytes) < static_cast<double>(delta.bytes) &&
         seconds(steps.bytes, steps.pages) <
             seconds(delta.bytes, delta.pages * step_pages_per_delta_page() + delta.value_pages);
}

unsigned StepPicker::step_pages_per_delta_page() const {
  return reads_its_disk() ? gain_from_disk(kGainFromDisk) : context_.tuning.step_pages_per_delta_page;
}

unsigned StepPicker::gain_from_disk(unsigned usual) const {
  if (!speed_.loses_ground()) return usual;
  return static_cast<unsigned>(
      std::clamp<double>(speed_.pages_per_second() * kSecondsPerColdDeltaPage, 1, usual));
}

bool StepPicker::reads_its_disk() const { return cache_bytes_ != 0 && context_.data_outgrows(cache_bytes_); }

void StepPicker::weigh(Weights weights) {
  busy_ = context_.now();
  const auto delta = std::make_shared<DeltaSurvey>(Floors(weights.from));
  const auto done = [this, delta, weights](const SealedPtr& last) {
    Weights& known = weights_.emplace(weights);
    if (last) {
      known.to = last->position.version();
      known.steps = chain_.kept().backlog(known.from, known.to).value_or(known.steps);
      known.delta.emplace(delta->size()).bytes += encode_frame(BodyStart{.offer = {last->position}})->size();
    }
    busy_.reset();
    ready_();
  };
  weighing_ = chain_.surveyor().add(
      {[this] { return chain_.head(); }, std::bind_front(&DeltaSurvey::advance, delta), done});
}

StepPicker::Pick StepPicker::from_file(const Point& at) {
  const auto found = std::ranges::lower_bound(loaded_, at.version, {},
                                              [](const LiveStep& step) { return step.base.version; });
  if (found != loaded_.end() && found->base == at && chain_.head() &&
      chain_.head()->position.includes(found->target.point()))
    return {&*found};
  if (busy_) return {.pending = true};
  if (std::exchange(loaded_for_, at.version) == at.version) return {};
  const bool loads =
      chain_.kept().load(at.version, [weak = weak_from_this(), at](std::vector<LiveStep> steps) {
        const auto self = weak.lock();
        if (!self) return;
        // Each follower has its own copy, so it keeps no more than its link buffers.
        self->loaded_.clear();
        for (size_t bytes = 0; LiveStep & step : steps) {
          if (step.base.version < at.version || bytes >= 4 * self->context_.tuning.piece_bytes) continue;
          bytes += step.frame->size();
          self->loaded_.push_back(std::move(step));
        }
        self->busy_.reset();
        self->ready_();
      });
  if (loads) busy_ = context_.now();
  return {.pending = loads};
}

}  // namespace tidemark
