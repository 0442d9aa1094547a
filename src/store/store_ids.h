// The commit ids that a store gives to the other members of its group, and takes from them.
#pragma once

#include "store/id_reach.h"

namespace tidemark {

struct StoreCore;

// Some of the commit ids that the last checkpoint saved.
struct SavedIdRecord {
  std::string record;
  uint64_t next = 0;
  bool last = false;
  Version complete_since = 0;
};

class StoreIds {
 public:
  explicit StoreIds(StoreCore& core) : core_(core) {}

  // To copy commit ids: begin at 0, and give each record to a store that has first forgotten its own, or has
  // all those before the version `lacking`. That one takes those up to its tip's version, and has them
  // durably after a checkpoint. A record with only earlier ids is given as an empty one.
  SavedIdRecord saved(uint64_t from, Version lacking = 0);
  void forget();
  void adopt(Bytes record, Version complete_since, Version lacking = 0);
  // The version of its newest id. It has every one from reach().since up to just before that.
  [[nodiscard]] Version newest() const;
  [[nodiscard]] IdReach reach() const;
  // The next record of those in memory, which is empty after the last. Nothing if it needs another call
  // first.
  std::optional<std::string> read(IdCursor& cursor, size_t record_bytes) const;
  // Takes such records of a store of the same history, and saves the result if it has room.
  void merge(const HeldIds& others);
  // Whether conflicts at the tip's version may be lost, so that no SINCE will do until there is a later one.
  [[nodiscard]] bool refuses_every_since() const;

 private:
  void save_again();

  StoreCore& core_;
};

}  // namespace tidemark
