#include "store/tip_mover.h"

#include "store/listed_step.h"
#include "store/logged_commits.h"
#include "store/tree/inspector.h"
#include "store/tree/subtree_record.h"

namespace tidemark {

void require_forward(const Label& from, const Label& to) {
  if ((to.version < from.version && to.restore_id <= from.restore_id) || to.version >= kVersionLimit) {
    fail(Code::kInvalid, "a store at version {} cannot move to version {}", from.version, to.version);
  }
}

void TipMover::cut_log_for(const Label& next) {
  if (log_.is_cut_put_off() && before_cut_) before_cut_(next);
  log_.cut_if_put_off();
}

void TipMover::advance_by_draft(const Build& build, const std::string& record) {
  TreeChange change(file_, tip_.next_generation());
  MemoryDraft draft(*tip_.snapshot(), change);
  advance_to(build(draft), draft, change, [&] { return record; });
}

void TipMover::advance_to(const Target& target, MemoryDraft& draft, TreeChange& change,
                          const Encode& record) {
  require_forward(tip_.snapshot()->label(), target.label);
  draft.finish(target.root);
  if (const std::string bytes = record(); !bytes.empty()) {
    cut_log_for(target.label);
    log_.append(bytes);
  }
  if (target.label.version != tip_.snapshot()->version()) tip_.forget_erases_up_to(target.label.version);
  tip_.advance(change, target.root, target.label);
}

bool TipMover::lists_steps() const {
  return options_.lists_steps &&
         file_.saved_bytes() >= options_.large_file_bytes / (file_.records().has_cache() ? 4 : 1);
}

void TipMover::advance_by_step(StepDraft& step, const Target& target, const Encode& payload) {
  advance_to(target, step.draft, step.change, [&] {
    auto listed = step.lists ? ListedStep::encode(*step.base, target, step.lister) : std::nullopt;
    if (!listed) return std::string(bytes_of(LogKind::kStep)) + payload();
    step.change.note_listed();
    return std::move(*listed);
  });
  ids_.clear(tip_.snapshot()->version());
}

void TipMover::apply_step(const Build& build, const Encode& payload) {
  const auto lock = tip_.lock();
  StepDraft step(file_, tip_.state(), lists_steps());
  advance_by_step(step, build(step.draft), payload);
}

void TipMover::apply_step(Bytes payload, StepDraft& step, const Target& target) {
  const auto lock = tip_.lock();
  tip_.reserve_for_draft(0);
  advance_by_step(step, target, [&] { return std::string(payload); });
}

SnapshotPtr TipMover::graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged) {
  const auto lock = tip_.lock();
  std::string record(bytes_of(LogKind::kGraft));
  put_sized(record, damage.range.low);
  put_sized(record, damage.range.high);
  put_fixed(record, damage.hash);
  const auto build_and_record = [&](Draft& draft) {
    const Ref replacement = build(draft);
    const Ref root = graft_subtree(draft, damage, replacement);
    logged ? write_subtree(record, draft.pages(), replacement) : record.clear();
    return Target{root, draft.base().label()};
  };
  advance_by_draft(build_and_record, record);
  return tip_.snapshot();
}

void TipMover::replay_graft(ByteReader& reader) {
  const Damage damage{.range = {std::string(reader.sized()), std::string(reader.sized())},
                      .hash = reader.fixed<Digest>()};
  try {
    advance_by_draft([&](Draft& draft) {
      return Target{graft_subtree(draft, damage, read_subtree(reader, draft)), draft.base().label()};
    });
  } catch (const Error& error) {
    // A tip that was mended may be past that page. A graft changes no content, so replay can do without it.
    if (error.code() != Code::kCorrupt) throw;
  }
}

void TipMover::advance_label(const Label& label, Leap leap) {
  if (leap == Leap::kJump && label.version != tip_.snapshot()->version()) ids_.skip_to(label.version);
  TreeChange change(file_, tip_.next_generation());
  tip_.advance(change, Ref(tip_.snapshot()->root()), label);
}

void TipMover::relabel(const Label& label, Leap leap) {
  const auto lock = tip_.lock();
  require_forward(tip_.snapshot()->label(), label);
  std::string record(bytes_of(leap == Leap::kJump ? LogKind::kLabel : LogKind::kSkip));
  write_label(record, label);
  cut_log_for(label);
  log_.append(record);
  advance_label(label, leap);
}

void TipMover::assume_history(std::shared_ptr<const std::string> history, Version version) {
  const auto lock = tip_.lock();
  Label label = tip_.snapshot()->label();
  label.history = std::move(history);
  label.version = version;
  advance_label(label, Leap::kSkip);
  tip_.publish(tip_.state());
}

void TipMover::replay(Bytes record) {
  ByteReader reader(record);
  switch (const auto kind = reader.fixed<LogKind>()) {
    case LogKind::kStep:
      if (!options_.replay_step)
        fail(Code::kInvalid, "the log holds a follower's steps; open it as a follower");
      advance_by_draft([&](Draft& draft) { return options_.replay_step(draft, reader.rest()); });
      ids_.clear(tip_.snapshot()->version());
      break;
    case LogKind::kLabel:
    case LogKind::kSkip: {
      const Label label = read_label(reader);
      require_forward(tip_.snapshot()->label(), label);
      advance_label(label, kind == LogKind::kLabel ? Leap::kJump : Leap::kSkip);
      break;
    }
    case LogKind::kGraft:
      replay_graft(reader);
      break;
    default:
      fail(Code::kCorrupt, "the log holds a record of an unknown kind");
  }
}

}  // namespace tidemark
