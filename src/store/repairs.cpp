#include "store/repairs.h"

#include "store/logged_commits.h"
#include "store/mended_copy.h"
#include "store/stager.h"
#include "store/store_core.h"

namespace tidemark {

Repairs::Repairs(StoreCore& core, Stager& stager)
    : core_(core),
      stager_(stager),
      old_log_start_(core.log.start()),
      mended_copies_(std::make_unique<MendedCopies>(core.file, core.health)) {}

Repairs::~Repairs() = default;

SnapshotPtr Repairs::graft(const Damage& damage, const std::function<Ref(Draft&)>& build) {
  return graft(damage, build, !core_.recovery);
}

SnapshotPtr Repairs::graft_unlogged(const Damage& damage, const std::function<Ref(Draft&)>& build) {
  return graft(damage, build, false);
}

SnapshotPtr Repairs::graft(const Damage& damage, const std::function<Ref(Draft&)>& build, bool logged) {
  stager_.discard();
  SnapshotPtr mended = core_.mover.graft(damage, build, logged);
  core_.checkpointer.hurry();
  return mended;
}

SnapshotPtr Repairs::copy_mended(const Snapshot& mended, const Damage& damage, size_t most_pages) {
  const std::lock_guard lock(core_.checkpoint_mutex);
  return mended_copies_->add(mended, damage, most_pages);
}

void Repairs::keep_old_log(Version version, uint64_t most_bytes) {
  const std::unique_lock lock(core_.checkpoint_mutex, std::try_to_lock);
  if (!lock) return;
  const Manifest& saved = core_.checkpointer.manifest();
  LogOffset& start = old_log_start_;
  if (saved.label.version <= version) start = saved.log_start;
  const bool fits = saved.log_start - start < most_bytes;
  core_.log.keep_from(fits ? start : UINT64_MAX);
}

bool Repairs::read_old_commits(Version after, Version last,
                               const std::function<void(Version, const Operation&)>& visit,
                               const std::function<Version(Version)>& past_skips) {
  Version reached = after;
  core_.log.search(0, [&](LogOffset /*offset*/, Bytes record) {
    const auto span = span_of(record);
    if (!span || span->label || span->after <= after) return true;
    if (span->before != past_skips(reached)) return false;
    read_operations(record, visit);
    reached = span->after;
    return reached < last;
  });
  return reached >= last;
}

}  // namespace tidemark
