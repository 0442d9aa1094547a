// Moves the tip by anything but commits: a step, a graft or a label. It logs each move first. Thread-safe,
// except where noted.
#pragma once

#include "store/commit_ids.h"
#include "store/damage.h"
#include "store/leap.h"
#include "store/options.h"
#include "store/step_draft.h"

namespace tidemark {

class TipMover {
 public:
  using Build = std::function<Target(Draft&)>;
  using Encode = std::function<std::string()>;

  TipMover(PageFile& file, Tip& tip, Log& log, CommitIds& ids, const StoreOptions& options)
      : file_(file), tip_(tip), log_(log), ids_(ids), options_(options) {}

  // Whether the next step is to be logged as a list, if it can be.
  [[nodiscard]] bool lists_steps() const;
  void apply_step(const Build& build, const Encode& payload);
  void apply_step(Bytes payload, StepDraft& step, const Target& target);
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
  void replay(Bytes record);

 private:
  void replay_graft(ByteReader& reader);
  // Logs `record` as it is after `build`, unless it is empty.
  void advance_by_draft(const Build& build, const std::string& record = {});
  // `record` is called once the draft is finished.
  void advance_to(const Target& target, MemoryDraft& draft, TreeChange& change, const Encode& record);
  void advance_by_step(StepDraft& step, const Target& target, const Encode& payload);
  void advance_label(const Label& label, Leap leap);

  PageFile& file_;
  Tip& tip_;
  Log& log_;
  CommitIds& ids_;
  const StoreOptions& options_;
  std::function<void(const Label&)> before_cut_;
};

// Throws kInvalid unless a store at `from` may move to `to`.
// Only a higher restore id allows a lower version.
void require_forward(const Label& from, const Label& to);

}  // namespace tidemark
