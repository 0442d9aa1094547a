#include "fleet/source/step_speed.h"

namespace tidemark {
namespace {

// Each ends with an applied step, so a pause of any length is only one.
constexpr unsigned kLosingSamples = 8;
// Until it has shown that it is slower. The slowest disks take some seconds for them.
constexpr double kUsualPagesQueued = 16'384;

}  // namespace

void StepSpeed::note_sent(const LiveStep& step, uint64_t end) {
  unapplied_.push_back({end, pages_sent_ += step.pages, step.target.header.commit_time_ms});
}

void StepSpeed::note_applied(uint64_t applied) {
  std::optional<Sent> last;
  for (; !unapplied_.empty() && unapplied_.front().end <= applied; unapplied_.pop_front())
    last = unapplied_.front();
  if (!last) return;
  pages_applied_ = last->pages;
  const Instant now = context_.now();
  if (sample_start_) {
    const Duration time = now - sample_start_->time;
    if (time < context_.tuning.costs.speed_sample) return;
    const Sent& first = sample_start_->applied;
    pages_per_second_ = static_cast<double>(last->pages - first.pages) / to_seconds(time);
    // The margin is for acknowledgements that come unevenly.
    const bool lost = last->commit_time_ms < first.commit_time_ms + to_millis(time * 3 / 4);
    losing_samples_ = lost ? losing_samples_ + 1 : 0;
  }
  sample_start_ = {now, *last};
}

void StepSpeed::restart() {
  sample_start_.reset();
  losing_samples_ = 0;
}

bool StepSpeed::loses_ground() const { return losing_samples_ >= kLosingSamples; }

bool StepSpeed::has_enough() const {
  const double shown = pages_per_second_ * to_seconds(context_.tuning.ring_reach);
  // It works on one while the next travels.
  return unapplied_.size() > 1 && static_cast<double>(pages_sent_ - pages_applied_) >
                                      (losing_samples_ > 0 ? shown : std::max(shown, kUsualPagesQueued));
}

}  // namespace tidemark
