// How a Store finds damage, and keeps the old log that may mend it.
#include "store/space_audit.h"
#include "store/store_impl.h"

namespace tidemark {

std::vector<Damage> unreadable_parts(const std::vector<Damage>& damage) {
  std::vector<Damage> parts;
  for (const Damage& page : damage) {
    if (page.values.empty()) parts.push_back(page);
    parts.insert(parts.end(), page.values.begin(), page.values.end());
  }
  return parts;
}

bool Store::scrub(size_t pages) {
  const std::lock_guard lock(impl_->inspect_mutex);
  const Inspection found = inspect(impl_->file, *current(), impl_->scrub_note.resume_at, pages);
  for (const Damage& damage : found.damage) suspect(damage.range.low);
  impl_->update_scrub_note({found.resume_at.value_or(""), impl_->scrub_note.damaged});
  return !found.resume_at;
}

void Store::suspect(Bytes key) { impl_->file.suspect(key); }

void Store::look_for_damage(Bytes from, size_t pages) {
  static_assert(kMostDamage == PageFile::kMaxSuspects);
  const std::lock_guard lock(impl_->inspect_mutex);
  const SnapshotPtr snapshot = current();
  size_t count = 0;
  for (std::optional<std::string> next(from); next && count < kMostDamage;) {
    const Inspection found = inspect(impl_->file, *snapshot, *next, pages);
    const size_t before = count;
    for (const Damage& damage : found.damage) {
      if (damage.range.contains(from)) continue;
      suspect(damage.range.low);
      ++count;
    }
    next = count > before ? found.resume_at : std::nullopt;
  }
}

std::vector<Damage> Store::damage() {
  const std::lock_guard lock(impl_->inspect_mutex);
  const SnapshotPtr snapshot = current();
  std::vector<Damage> found;
  ScrubNote note{impl_->scrub_note.resume_at};
  // A few ranges are read again each time, in turn, in case the disk has recovered. Thousands would take
  // seconds.
  constexpr size_t kMostReread = 64;
  const size_t turns = 1 + impl_->known_damage.size() / kMostReread;
  size_t turn = impl_->damage_reviews++;
  for (const std::string& key : impl_->file.take_suspects()) {
    if (!found.empty() && found.back().range.contains(key)) continue;
    const Damage* known = turn++ % turns == 0 ? nullptr : impl_->known_damage_at(*snapshot, key);
    for (Damage& damage :
         known != nullptr ? std::vector{*known} : inspect(impl_->file, *snapshot, key, 0).damage) {
      suspect(key);
      note.damaged.push_back(key);
      found.push_back(std::move(damage));
    }
  }
  impl_->update_scrub_note(std::move(note));
  impl_->known_damage = found;
  return found;
}

SnapshotPtr Store::copy_mended(const Snapshot& mended, const Damage& damage, size_t most_pages) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  return impl_->mended_copies.add(mended, damage, most_pages);
}

void Store::keep_old_log(Version version, uint64_t most_bytes) {
  const std::unique_lock lock(impl_->checkpoint_mutex, std::try_to_lock);
  if (!lock) return;
  const Manifest& saved = impl_->checkpointer.manifest();
  LogOffset& start = impl_->old_log_start;
  if (saved.label.version <= version) start = saved.log_start;
  const bool fits = saved.log_start - start < most_bytes;
  impl_->log.keep_from(fits ? start : UINT64_MAX);
}

bool Store::read_old_commits(Version after, Version last, const std::function<void(const Operation&)>& visit,
                             const std::function<Version(Version)>& past_skips) {
  Version reached = after;
  impl_->log.search(0, [&](LogOffset /*offset*/, Bytes record) {
    const auto span = Committer::span_of(record);
    if (!span || span->label || span->after <= after) return true;
    if (span->before != past_skips(reached)) return false;
    Committer::read_operations(record, visit);
    reached = span->after;
    return reached < last;
  });
  return reached >= last;
}

VerifyReport Store::verify(const std::function<void(uint64_t)>& progress) {
  const std::lock_guard lock(impl_->checkpoint_mutex);
  const auto tip_lock = impl_->tip.lock();
  impl_->file.drop_cached_copies();
  TreeCensus census = verify_tree(impl_->file, *impl_->tip.snapshot(), impl_->checkpointer.writing(),
                                  impl_->options.spare_threads, progress);
  audit_space(census, impl_->file, impl_->tip, impl_->checkpointer);
  return std::move(census.report);
}

}  // namespace tidemark
