// The model: every commit that was ever drawn, each with the whole content that it leads to.
// A commit ends by writing its own number under one marker key, so any snapshot says which content it must
// have.
#pragma once

#include <deque>
#include <vector>

#include "sim/model/expect.h"
#include "store/commit.h"
#include "store/snapshot.h"
#include "support/seeded_random.h"
#include "transfer/slice_ranges.h"

namespace tidemark::sim {

// A commit's number. 0 is the empty database.
using StateId = size_t;

class History {
 public:
  struct Entry {
    StateId parent = 0;
    size_t depth = 0;
    Commit commit;
    bool conflicts = false;  // one of its conditions fails on the parent's content, which it keeps
    std::string erased;      // as in CommitResult
    std::vector<const std::string*> values;  // for each key, null if absent
  };

  // The shape of keys and values are drawn from the seed.
  History(uint64_t seed, Geometry geometry, size_t keys);
  void do_without_large_values() { large_value_chance_ = 0; }

  // A `guarded` commit conflicts unless the database is exactly at `parent`.
  StateId draw_commit(StateId parent, bool guarded);
  // Puts a new value under about this share of all keys.
  StateId draw_load(StateId parent, bool guarded, double share);
  // Puts this share of all keys again, from the lowest on. Few get a new value, come or go.
  StateId draw_reload(StateId parent, bool guarded, double share);
  // Deletes this share of all keys, from the lowest on.
  StateId draw_purge(StateId parent, bool guarded, double share);

  [[nodiscard]] const Entry& operator[](StateId id) const { return entries_[id]; }
  [[nodiscard]] size_t size() const { return entries_.size(); }
  // Sorted.
  [[nodiscard]] const std::vector<std::string>& keys() const { return keys_; }
  // True of a state and itself.
  [[nodiscard]] bool leads_to(StateId earlier, StateId later) const;

  // These throw Violation for a wrong answer, and let an Error from the snapshot through.
  [[nodiscard]] StateId identify(const Snapshot& snapshot) const;
  void check_all(const Snapshot& snapshot, StateId id) const;
  // It must hold no other key either.
  void check_slice(const Snapshot& snapshot, StateId id, const SliceRanges& slice) const;
  // A few point reads, and a short scan in either direction.
  void check_some(const Snapshot& snapshot, StateId id);

 private:
  Entry& begin_entry(StateId parent, bool guarded);
  StateId finish_entry(Entry& entry);
  void draw_operation(Entry& entry);
  void draw_condition(Entry& entry);
  void put(Entry& entry, size_t key);
  size_t draw_key();
  std::string draw_value(const std::string* old);
  void check_range(const Snapshot& snapshot, StateId id, size_t low, size_t high, Direction direction,
                   const SliceRanges* slice = nullptr) const;

  SeededRandom random_;
  Geometry geometry_;
  std::vector<std::string> keys_;  // sorted
  size_t marker_ = 0;
  size_t cursor_ = 0;  // of runs of ascending keys
  size_t longest_small_value_;
  double large_value_chance_;
  double erase_chance_;
  std::deque<std::string> values_;
  std::deque<Entry> entries_;
};

}  // namespace tidemark::sim
