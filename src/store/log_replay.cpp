#include "store/log_replay.h"

#include "store/logged_commits.h"
#include "store/stager.h"
#include "store/store_core.h"

namespace tidemark {
namespace {

bool read_logged_steps(StoreCore& core, const std::function<void(Bytes)>& visit) {
  bool only_steps = true;
  LogOffset next = core.checkpointer.manifest().log_start;
  const bool readable = core.log.search(next, [&](LogOffset offset, Bytes record) {
    only_steps = offset == next && record.starts_with(bytes_of(LogKind::kStep));
    if (only_steps) visit(record.substr(sizeof(LogKind)));
    next += RecordCoder::size_for(record);
    return only_steps;
  });
  return readable && only_steps;
}

}  // namespace

LogReplay::LogReplay(StoreCore& core, Stager& stager) : core_(core), stager_(stager) {
  if (core_.options.before_replay) {
    core_.options.before_replay({core_.tip.current()->label(), core_.file.saved_bytes(),
                                 std::bind_front(read_logged_steps, std::ref(core_))});
  }
  core_.recovery->replay(core_.checkpointer.manifest().log_start);
  if (const auto found = gap(); found && !core_.options.keep_log_open) {
    log_abandoned_ = !found->torn;
    if (log_abandoned_ && !core_.options.abandon_damaged_log) throw Error(Code::kCorrupt, found->cause);
    // Even if it looks torn, as damage among the last records does.
    if (found->records_follow || found->read_failed || found->unreadable) passed_gap_ = found;
  }
  if (passed_gap_) {
    core_.log.sync();
    core_.log.put_off_resuming();
    core_.recovery.reset();
    core_.room.measure();
  } else if (!core_.options.keep_log_open) {
    end();
  }
  stager_.resume();
}

std::optional<LogGap> LogReplay::passed_gap() const {
  return core_.log.is_cut_put_off() ? passed_gap_ : std::nullopt;
}

void LogReplay::before_cut(std::function<void(const Label&)> guard) {
  core_.mover.before_cut(std::move(guard));
}

void LogReplay::cut_for(const Label& next) { core_.mover.cut_log_for(next); }

void LogReplay::read_unreplayed(const std::function<void(Version, const Operation&)>& visit) const {
  core_.log.search(core_.log.end(), [&](LogOffset /*offset*/, Bytes record) {
    if (holds_commits(record)) read_operations(record, visit);
    return true;
  });
}

std::optional<LogGap> LogReplay::gap() const { return core_.recovery ? core_.recovery->gap() : std::nullopt; }

void LogReplay::go_on(bool may_cross) {
  stager_.discard();
  const std::lock_guard lock(core_.checkpoint_mutex);
  if (core_.recovery) core_.recovery->replay_on(may_cross);
}

void LogReplay::assume_history(std::shared_ptr<const std::string> history, Version version) {
  stager_.discard();
  core_.mover.assume_history(std::move(history), version);
}

void LogReplay::end() {
  core_.log.resume();
  // Or, if nothing is logged before it, the next start would find the log missing again.
  core_.log.ensure_file();
  // Or runs that are shorter than a checkpoint's interval would each add to the next one's replay.
  if (core_.checkpointer.log_bytes() != 0) core_.checkpointer.hurry();
  core_.recovery.reset();
  core_.room.measure();
}

}  // namespace tidemark
