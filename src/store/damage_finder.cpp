#include "store/damage_finder.h"

#include "store/store_core.h"
#include "store/tree/inspector.h"

namespace tidemark {

DamageFinder::DamageFinder(StoreCore& core)
    : core_(core), note_(read_scrub_note(core.environment.disk, core.directory)) {
  pages_.insert(note_.damaged.begin(), note_.damaged.end());
  if (!note_.damaged.empty()) note_known();
}

bool DamageFinder::scrub(size_t pages) {
  std::unique_lock lock(mutex_);
  const std::string from = note_.resume_at;
  // A slow disk can take seconds, and a follower lists its damage whenever it asks for data.
  lock.unlock();
  const Inspection found = inspect(core_.file, *core_.tip.current(), from, pages);
  lock.lock();
  for (const Damage& damage : found.damage) note_page(damage);
  update_note({found.resume_at.value_or(""), note_.damaged});
  return !found.resume_at;
}

void DamageFinder::suspect(Bytes key) { core_.file.suspect(key); }

void DamageFinder::look_from(Bytes from, size_t pages) {
  const std::lock_guard lock(mutex_);
  const SnapshotPtr snapshot = core_.tip.current();
  size_t count = 0;
  for (std::optional<std::string> next(from); next && count < kMostDamage;) {
    const Inspection found = inspect(core_.file, *snapshot, *next, pages);
    const size_t before = count;
    for (const Damage& damage : found.damage) {
      if (damage.range.contains(from)) continue;
      note_page(damage);
      ++count;
    }
    next = count > before ? found.resume_at : std::nullopt;
  }
}

// A page can be there twice: by the key that it was listed with, and by its first.
void DamageFinder::note_page(const Damage& damage) {
  if (pages_.size() < 2 * kMostDamage) pages_.insert(damage.range.low);
}

std::vector<Damage> DamageFinder::list() {
  const std::lock_guard lock(mutex_);
  const SnapshotPtr snapshot = core_.tip.current();
  std::vector<Damage> found;
  ScrubNote note{note_.resume_at};
  // A few ranges are read again each time, in turn, in case the disk has recovered. Thousands would take
  // seconds.
  constexpr size_t kMostReread = 64;
  const size_t turns = 1 + known_.size() / kMostReread;
  size_t turn = reviews_++;
  pages_.merge(core_.file.take_suspects());
  for (const std::string& key : pages_) {
    if (found.size() >= kMostDamage) break;
    if (!found.empty() && found.back().range.contains(key)) continue;
    const Damage* known = turn++ % turns == 0 ? nullptr : known_at(*snapshot, key);
    for (Damage& damage :
         known != nullptr ? std::vector{*known} : inspect(core_.file, *snapshot, key, 0).damage) {
      note.damaged.push_back(key);
      found.push_back(std::move(damage));
    }
  }
  pages_ = {note.damaged.begin(), note.damaged.end()};
  update_note(std::move(note));
  known_ = found;
  if (!found.empty()) note_known();
  return found;
}

void DamageFinder::note_known() { known_until_ = core_.environment.clock.now() + std::chrono::minutes(1); }

bool DamageFinder::lately_found() const { return core_.environment.clock.now() < known_until_.load(); }

void DamageFinder::update_note(ScrubNote note) {
  if (note == note_) return;
  write_scrub_note(core_.environment.disk, core_.directory, note);
  note_ = std::move(note);
}

const Damage* DamageFinder::known_at(const Snapshot& snapshot, Bytes key) const {
  const auto after =
      std::ranges::upper_bound(known_, key, {}, [](const Damage& each) -> Bytes { return each.range.low; });
  if (after == known_.begin()) return nullptr;
  const Damage& known = *std::prev(after);
  return known.range.contains(key) && is_in_tree(snapshot, known) ? &known : nullptr;
}

}  // namespace tidemark
