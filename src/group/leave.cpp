#include "group/leave.h"

#include <spdlog/spdlog.h>

#include "group/applier.h"
#include "group/member_files.h"
#include "history/witness.h"
#include "replica/logged_step.h"

namespace tidemark::group {

void leave_group(Environment environment, const ReplicaOptions& options) {
  Witness witness(environment.disk, options.state_directory, options.directory);
  try {
    Store store(environment, options.directory, with_step_replay(options.store));
    MemberFiles files(environment, options.directory, witness.path(), options.store.log_segment_bytes, false);
    uint64_t epoch = 0;
    for (const EntryPtr& entry : files.take_entries()) {
      apply_entry(store, *entry, epoch);
      if (store.needs_checkpoint_first()) store.checkpoint();
    }
    store.sync();
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    spdlog::warn("the last entries of the group's log are left out: {}", error.what());
  }
  witness.raise(Doubt::kNeedsVoucher);
  MemberFiles::destroy(environment.disk, options.directory, witness.path());
}

}  // namespace tidemark::group
