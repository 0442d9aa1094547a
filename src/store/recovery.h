// Replays the log as far as it can, and knows where to go on once the tip has been mended from elsewhere.
// One thread at a time, and no checkpoint meanwhile.
#pragma once

#include "store/committer.h"
#include "store/log_gap.h"

namespace tidemark {

class Recovery {
 public:
  Recovery(Log& log, Committer& committer, Tip& tip, const StoreOptions& options)
      : log_(log), committer_(committer), tip_(tip), options_(options) {}

  // `progress` is called before each few records.
  void replay(LogOffset start, const std::function<void()>& progress = [] {});
  // Goes on beyond the gap if the caller and the tip allow that, and else tries again at the gap.
  void replay_on(bool may_cross);
  // Nothing if the last replay reached a clean end.
  [[nodiscard]] const std::optional<LogGap>& gap() const { return gap_; }
  // The newest version up to `target` that neither the tip nor a sound record has, or 0.
  [[nodiscard]] Version newest_unlogged(Version target) const;

 private:
  void survey(LogGap& gap);

  Log& log_;
  Committer& committer_;
  Tip& tip_;
  const StoreOptions& options_;
  std::optional<LogGap> gap_;
  LogOffset resumes_at_ = 0;
};

}  // namespace tidemark
