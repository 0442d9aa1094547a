#include "store/store_ids.h"

#include "store/directory.h"
#include "store/store_core.h"
#include "store/store_space.h"

namespace tidemark {

SavedIdRecord StoreIds::saved(uint64_t from, Version lacking) {
  const std::lock_guard lock(core_.checkpoint_mutex);
  const Manifest& manifest = core_.checkpointer.manifest();
  const SavedIds& saved = manifest.commit_ids;
  SavedIdRecord found{.complete_since = saved.complete_since};
  // A log of its own, since replaying moves its end.
  Log log(core_.environment.disk, core_.health, core_.directory / kCommitIdsStem, ~manifest.log_salt, 0);
  try {
    found.record = log.read_one(std::max(from, saved.start), saved.end);
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    save_again();
    fail(Code::kCorrupt, "saved commit IDs are damaged, and are being written again: {}", error.what());
  }
  if (lacking != 0 && CommitIds::newest_in(found.record) < lacking) found.record.clear();
  found.next = log.end();
  found.last = found.next == saved.end;
  return found;
}

void StoreIds::forget() {
  const auto lock = core_.tip.lock();
  core_.ids.clear(0);
}

void StoreIds::adopt(Bytes record, Version complete_since, Version lacking) {
  const auto lock = core_.tip.lock();
  core_.ids.adopt(record, lacking, core_.tip.snapshot()->version());
  core_.ids.skip_to(complete_since);
  core_.mover.touch();
}

Version StoreIds::newest() const {
  const auto lock = core_.tip.lock();
  return core_.ids.newest();
}

void StoreIds::save_again() {
  const auto lock = core_.tip.lock();
  core_.ids.save_again();
  core_.mover.touch();
}

IdReach StoreIds::reach() const {
  const auto lock = core_.tip.lock();
  return core_.ids.reach(core_.tip.snapshot()->version());
}

std::optional<std::string> StoreIds::read(IdCursor& cursor, size_t record_bytes) const {
  const auto lock = core_.tip.lock();
  return core_.ids.read_on(cursor, core_.tip.snapshot()->version(), record_bytes);
}

void StoreIds::merge(const HeldIds& others) {
  {
    const auto lock = core_.tip.lock();
    core_.ids.merge(others, core_.tip.snapshot()->version());
  }
  // A checkpoint writes them all before it lets any go.
  if (StoreSpace(core_).room_bytes() / 2 > core_.ids.bytes()) save_again();
}

bool StoreIds::refuses_every_since() const {
  const auto lock = core_.tip.lock();
  return core_.ids.complete_since() > core_.tip.snapshot()->version();
}

}  // namespace tidemark
