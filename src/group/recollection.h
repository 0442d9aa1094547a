// What a member knows of how far each run has got. A run that was resumed from an image with its memory has
// forgotten a part of its own life, and only the others can tell it so.
#pragma once

#include <map>

#include "group/group_log.h"
#include "group/messages.h"

namespace tidemark::group {

class Recollection {
 public:
  Recollection(const GroupLog& log, const Process& self) : log_(log), self_(self) {}

  // That run has had the entries up to there.
  void note(RunId run, Index index);
  // From another member, which cannot speak for this run.
  void take(const std::vector<Reach>& reaches);
  // Every run without which that entry could not have been committed has had it.
  void note_needed_for(Index committed);
  [[nodiscard]] Index of(RunId run) const { return reached_.contains(run) ? reached_.at(run) : 0; }
  // For that run: those of the other seats.
  [[nodiscard]] std::vector<Reach> for_member(RunId receiver) const;

  void note_committed(Index index);
  // Whether that config is the first to show that a certain other run came after this one in its seat. It may
  // be this machine's own, after a restart that the image has forgotten.
  [[nodiscard]] bool shows_a_later_run(const Config& config, Index index);

 private:
  const GroupLog& log_;
  const Process& self_;
  std::map<RunId, Index> reached_;
  Index seated_at_ = 0;  // a committed config had this run there, or 0
  RunId later_run_ = 0;
};

}  // namespace tidemark::group
