// All of a source's bodies: which one a follower can share, when a new one may begin, and when one goes.
#pragma once

#include <vector>

#include "fleet/source/body.h"
#include "replica/offer.h"

namespace tidemark {

// How many commits lie after `from` and up to `to` in that history. A jump in versions counts for none.
uint64_t commits_between(const Lineage& lineage, Version from, Version to);

class Spools {
 public:
  struct Need {
    SealedPtr target;
    Floors floors;
    bool shareable = true;  // the floors are just the follower's base, or 0, and any stored body will do
    bool recent = false;    // the base is at most a minute or so old
    Version held = 0;       // no earlier target is of use
    bool narrow = false;    // as in Flow
  };

  // Removes what an earlier run left. `changed` is called when a waiting follower may be able to go on.
  Spools(const FleetContext& context, std::function<void()> changed);

  // A body that serves the need, though perhaps with an earlier target. Null if the follower must wait.
  std::shared_ptr<Body> obtain(const Need& need);
  // The body that a follower has part of, if it can go on there.
  [[nodiscard]] std::shared_ptr<Body> resumable(const Partial& partial) const;
  // The follower has moved on from whatever was kept for it.
  void forget_absent(uint64_t follower);
  void tick();
  void set_yielding(bool yielding);

  [[nodiscard]] uint64_t bytes() const { return space_.bytes; }
  [[nodiscard]] uint64_t bodies_begun() const { return bodies_begun_; }
  [[nodiscard]] unsigned encoding() const;

 private:
  struct Entry {
    std::shared_ptr<Body> body;
    bool shareable = false;
    bool recent = false;
  };

  [[nodiscard]] std::optional<double> extra_cost(const Entry& entry, const Need& need) const;
  std::shared_ptr<Body> begin(const Need& need);
  void set_budget();
  void drop_unused(bool pressed);

  const FleetContext& context_;
  const Path directory_;
  const std::function<void()> changed_;
  SpoolSpace space_;
  std::vector<Entry> entries_;
  uint64_t bodies_begun_ = 0;
  bool someone_waits_ = false;
};

}  // namespace tidemark
