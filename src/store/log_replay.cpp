#include "store/log_replay.h"

#include "store/cache_warmer.h"
#include "store/stager.h"
#include "store/store_core.h"

namespace tidemark {

LogReplay::LogReplay(StoreCore& core, Stager& stager, CacheWarmer& warmer) : core_(core), stager_(stager) {
  core_.recovery->replay(core_.checkpointer.manifest().log_start, [&] { warmer.help_replay(); });
  if (const auto& gap = core_.recovery->gap(); gap && !gap->torn && !core_.options.keep_log_open) {
    if (!core_.options.abandon_damaged_log) throw Error(Code::kCorrupt, gap->cause);
    log_abandoned_ = true;
  }
  if (!core_.options.keep_log_open) end();
  stager_.resume();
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
  core_.recovery.reset();
  core_.room.measure();
}

}  // namespace tidemark
