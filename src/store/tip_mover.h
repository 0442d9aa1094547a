// Moves the tip by anything but commits: a step, a graft or a label. It logs each move first. Thread-safe,
// except where noted.
#pragma once

#include "store/commit_ids.h"
#include "store/damage.h"
#include "store/leap.h"
#include "store/open_step.h"
#include "store/options.h"

namespace tidemark {

class TipMover {
 public:
  using Build = std::function<Target(Draft&)>;

  TipMover(PageFile& file, Tip& tip, Log& log, CommitIds& ids)
      : file_(file), tip_(tip), log_(log), ids_(ids) {}

  void apply_step(const std::string& payload, const Build& build);
  void apply_step(Bytes payload, OpenStep& step, const Target& target);
  void relabel(const Label& label, Leap leap);
  // One that is not `logged` lasts only with a checkpoint.
  SnapshotPtr graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged);
  // As a label in the log would, that kept the version.
  void assume_history(std::shared_ptr<const std::string> history, Version version);

  // As in LogReplay, before other threads use the store.
  void before_cut(std::function<void(const Label&)> guard) { before_cut_ = std::move(guard); }
  // Before any move that the records beyond the log's end could not follow.
  void cut_log_for(const Label& next);

  // The caller of these two holds the tip's lock.
  // A move that changes nothing, so that the next checkpoint has work.
  void touch() { advance_label(Label(tip_.snapshot()->label()), Leap::kSkip); }
  // Makes a move again from its record.
  void replay(Bytes record, const StoreOptions& options);

 private:
  void replay_graft(ByteReader& reader);
  // Logs `record` as it is after `build`, unless it is empty.
  void advance_by_draft(const Build& build, const std::string& record = {});
  void advance_to(const Target& target, MemoryDraft& draft, TreeChange& change, const std::string& record);
  void advance_label(const Label& label, Leap leap);

  PageFile& file_;
  Tip& tip_;
  Log& log_;
  CommitIds& ids_;
  std::function<void(const Label&)> before_cut_;
};

// Throws kInvalid unless a store at `from` may move to `to`.
// Only a higher restore id allows a lower version.
void require_forward(const Label& from, const Label& to);

}  // namespace tidemark
