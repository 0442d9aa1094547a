// Brings a store from its last checkpoint to the end of its log.
// With keep_log_open, one thread uses the store until end(), and changes it only by a graft or a staged tree
// of the same history. Those are how it gets past a gap. A graft needs a checkpoint to last.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "store/commit.h"
#include "store/log_gap.h"

namespace tidemark {

class Stager;
struct StoreCore;

class LogReplay {
 public:
  // Replays as far as it can.
  LogReplay(StoreCore& core, Stager& stager);

  [[nodiscard]] std::optional<LogGap> gap() const;
  // It crosses a hole only if it may, since the records beyond name no epoch. The ids in the hole are lost.
  void go_on(bool may_cross = true);
  // Stands in for a label that the hole held.
  void assume_history(std::shared_ptr<const std::string> history, Version version);
  // Gives up whatever has not been replayed.
  void end();
  // Without keep_log_open, what lies beyond a gap stays until the store's first change, and the next start
  // tries it again. This is that gap, until then.
  [[nodiscard]] std::optional<LogGap> passed_gap() const;
  // It is called with the label of the step, staged tree or relabel that is to be that change, and may throw
  // to refuse it. Of the store it may use only this class. Commits are not announced: they continue the log.
  void before_cut(std::function<void(const Label& next)> guard);
  // For one who must know that the change will not be refused.
  void cut_for(const Label& next);
  // Shows the operations of the sound commits beyond either gap.
  void read_unreplayed(const std::function<void(Version, const Operation&)>& visit) const;
  // As in StoreOptions::abandon_damaged_log.
  [[nodiscard]] bool log_abandoned() const { return log_abandoned_; }

 private:
  StoreCore& core_;
  Stager& stager_;
  std::optional<LogGap> passed_gap_;
  bool log_abandoned_ = false;
};

}  // namespace tidemark
