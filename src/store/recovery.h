// Replays the log as far as it can, and knows where to go on once the tip has been mended from elsewhere.
// One thread at a time, and no checkpoint meanwhile.
#pragma once

#include "store/log_gap.h"
#include "store/replayer.h"

namespace tidemark {

class Recovery {
 public:
  Recovery(Log& log, Replayer& replayer, Tip& tip, CommitIds& ids, const StoreOptions& options)
      : log_(log), replayer_(replayer), tip_(tip), ids_(ids), options_(options) {}

  void replay(LogOffset start);
  // Goes on beyond the gap if the caller and the tip allow that, and else tries again at the gap.
  void replay_on(bool may_cross);
  // Nothing if the last replay reached a clean end.
  [[nodiscard]] const std::optional<LogGap>& gap() const { return gap_; }
  // The newest version up to `target` that neither the tip nor a sound record has, or 0.
  [[nodiscard]] Version newest_unlogged(Version target) const;

 private:
  void replay_once(LogOffset start);
  void survey(LogGap& gap);

  Log& log_;
  Replayer& replayer_;
  Tip& tip_;
  CommitIds& ids_;
  const StoreOptions& options_;
  std::optional<LogGap> gap_;
  LogOffset resumes_at_ = 0;
};

}  // namespace tidemark
