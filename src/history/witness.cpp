#include "history/witness.h"

#include "history/shown_in_memory.h"

namespace tidemark {

Standing Witness::standing() const {
  const std::lock_guard lock(mutex_);
  return standing_;
}

Standing Witness::apply(const event::Any& event) {
  const std::lock_guard lock(changing_);
  const Standing next = standing_.after(event);
  // An event that changes only the run never fails.
  const bool changes = next.record() != standing_.record();
  const bool was_exact = standing_.knows_all_shown();
  if (changes && was_exact) remember_shown(file_.disk(), next.record(), standing_.record());
  if (changes && !was_exact) forget_shown(file_.disk(), standing_.record(), next.record());
  if (changes) save(next);
  if (next.knows_all_shown() && !was_exact) forget_predecessor(file_.disk(), file_.path(), next.record());
  if (next.knows_all_shown() && (changes || !was_exact))
    remember_shown(file_.disk(), next.record(), next.record());
  adopt(next);
  return next;
}

void Witness::apply_regardless(const event::Any& event) {
  const std::lock_guard lock(changing_);
  adopt(standing_.after(event));
  save(standing_);
}

void Witness::look_after(WitnessFile::Sync sync) {
  {
    const std::lock_guard lock(changing_);
    save(standing_);
  }
  file_.look_after(sync);
}

void Witness::save(const Standing& standing) {
  if (standing.state() != Standing::State::kUnknown && standing.record() != file_.read())
    file_.save(standing.record());
}

void Witness::adopt(const Standing& standing) {
  const std::lock_guard lock(mutex_);
  standing_ = standing;
}

}  // namespace tidemark
