// Finds the pages of a store that cannot be read, and remembers them across a restart.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "io/environment.h"
#include "store/damage.h"
#include "store/scrub_note.h"

namespace tidemark {

struct StoreCore;

class DamageFinder {
 public:
  explicit DamageFinder(StoreCore& core);

  // Rereads about this many stored pages, going on from the last call, even one before a restart. Returns
  // true when a pass ends.
  bool scrub(size_t pages);
  // Reads, commits and scrub() note damage themselves. Other walks name a key whose path threw kCorrupt.
  void suspect(Bytes key);
  // Notes the damage from that key on, until a run of about this many pages has no more.
  void look_from(Bytes from, size_t pages);
  // What has been noted and is still damaged, in key order. If it has kMostDamage ranges, there may be more.
  static constexpr size_t kMostDamage = 4096;
  std::vector<Damage> list();
  // Whether list() has had any within a minute. A repair in parts leaves moments in which it has none.
  [[nodiscard]] bool lately_found() const;

 private:
  void note_known();
  // The caller of these three holds the mutex.
  void note_page(const Damage& damage);
  void update_note(ScrubNote note);
  // Null unless the page was found damaged before, and is still in the tree.
  [[nodiscard]] const Damage* known_at(const Snapshot& snapshot, Bytes key) const;

  StoreCore& core_;
  std::atomic<Instant> known_until_ = Instant::min();
  std::mutex mutex_;
  std::vector<Damage> known_;
  // A key of each page that was listed, or found since. Reads note any number of keys of one page, so among
  // those these could be crowded out, and a short list would pass for whole.
  std::set<std::string> pages_;
  size_t reviews_ = 0;
  ScrubNote note_;
};

}  // namespace tidemark
