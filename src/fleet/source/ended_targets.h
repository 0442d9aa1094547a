// What a source keeps of the targets that it had to let go while their bodies were being read. A follower has
// part of such a version, and the next body must first bring that part up to date. In whole values this can
// take all the time that the next target lasts. So the edits are noted before a target goes, and the next
// body ends where they do: journal/outlasting-old-pages.md. A slice's body can end only at a version that is
// signed for it, so the edits are first noted on to one.
#pragma once

#include <map>

#include "fleet/plan/sharing.h"
#include "fleet/source/body_target.h"
#include "fleet/source/cache_budget.h"
#include "transfer/value_edits.h"

namespace tidemark {

class EndedTargets {
 public:
  // `changed` is called when a follower that waits may go on.
  EndedTargets(const FleetContext& context, const CacheBudget& budget, std::function<void()> changed)
      : context_(context), budget_(budget), changed_(std::move(changed)) {}

  // It keeps the target while it notes the edits: for some seconds at most, and never while a change lacks
  // room.
  void add(const BodyTarget& target);
  // A follower is still reading a body that ends there.
  void keep(Version ended);
  void tick();

  // Whether the need's part is of such a target.
  [[nodiscard]] bool serve(const Need& need) const { return last_for(need) != nullptr; }
  // Has its edits noted up to a version at which its body can end. Returns false until they are.
  bool prepare(const Need& need);
  // Whether they already lead past the need's head, so that it must wait for a newer one.
  [[nodiscard]] bool outrun(const Need& need) const;
  // Where they end. Null if there are none.
  [[nodiscard]] std::shared_ptr<BodyTarget> next_target(const Need& need) const;
  // When that must go in its turn, so that its own edits still fit.
  [[nodiscard]] std::optional<Instant> due(const Need& need) const;
  // Those from that version on.
  [[nodiscard]] EditSeries edits(Version from, const Position& target) const;

 private:
  struct Ended {
    Position next;
    std::shared_ptr<BodyTarget> held;  // that version, until it has to go too
    std::shared_ptr<void> hold;
    std::shared_ptr<const ValueEdits> edits;
    std::unique_ptr<Charge> memory;
    bool busy = true;
    std::shared_ptr<void> charge;  // a hold on the ended version meanwhile
    Instant until;
    std::optional<Instant> due;  // for `next`

    void release() {
      held.reset();
      hold.reset();
    }
  };

  void add(const BodyTarget& target, Instant until);
  void note_edits(const BodyTarget& from, const Sealed& to, Instant until);
  void charge(Version ended);
  bool make_room();
  [[nodiscard]] size_t most_bytes_each() const { return budget_.memory_for_edits() / 2; }
  // Null unless the edits since its part lead to a version that is still held.
  [[nodiscard]] const Ended* last_for(const Need& need) const;
  // The latest held version on that way at which the need's body can end, or null.
  [[nodiscard]] const Ended* end_for(const Need& need) const;

  const FleetContext& context_;
  const CacheBudget& budget_;
  const std::function<void()> changed_;
  std::map<Version, Ended> ended_;
};

}  // namespace tidemark
