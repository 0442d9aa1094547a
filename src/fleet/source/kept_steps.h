// The steps of one chain. The newest form a ring in memory. Older ones stay for as long as they are a cheaper
// way to the head than a delta is, and then go to files: journal/kept-steps.md.
#pragma once

#include <functional>
#include <map>

#include "fleet/plan/catalog.h"
#include "fleet/source/cache_budget.h"
#include "fleet/source/surveyor.h"

namespace tidemark {

class Spools;

class KeptSteps : public std::enable_shared_from_this<KeptSteps> {
 public:
  // `head` is the chain's.
  KeptSteps(const FleetContext& context, Spools& spools, const SealedPtr& head, Duration pace);

  // Null if there is none in memory.
  [[nodiscard]] const LiveStep* step_from(const Point& base) const;
  // Whether it is no older than the ring's reach and a pace.
  [[nodiscard]] bool in_reach(const LiveStep& step) const;
  // The first within the ring's reach that begins at that version or later, or null.
  [[nodiscard]] const LiveStep* step_after(Version version) const;
  // Of the first in memory that begins at that version or later, or 0.
  [[nodiscard]] Duration age_after(Version version) const;
  // Nothing if neither a step nor a body leads on from some version on the way, or `to` is not later.
  [[nodiscard]] std::optional<Backlog> backlog(Version from, Version to) const;
  // Needs a head.
  [[nodiscard]] Surveyor::Ticket weigh(Version from, std::function<void(const Weights&)> done);
  [[nodiscard]] bool is_filed(Version from) const { return bundle_with(from) != filed_.end(); }
  // Calls `done` later, with the filed steps around that version, or with none if they cannot be read.
  void load(Version from, std::move_only_function<void(std::vector<LiveStep>)> done);
  // Whether it still keeps steps for a follower that left then.
  [[nodiscard]] bool serves_since(Instant left) const { return left > unpromising_until_; }

  void add(LiveStep step);
  // A follower will go on from there. That lasts for the ring's reach.
  void keep_from(Version base);
  // The same for one that is late, and so needs the bodies that lead over later gaps too.
  void keep_bridges_from(Version base);
  // No step leads from the one version to the other.
  void note_gap(Version from, Version to);
  // Whether a body may yet come that leads over the latest gap.
  [[nodiscard]] bool gap_is_new() const { return context_.now() < gap_new_until_; }
  // Steps go on from there. Has a body made that leads over the gap before, if a late follower will need it.
  void bridge_gap_to(const SealedPtr& end);
  void clear();
  // Drops what is not worth keeping, and files what is.
  void trim();

 private:
  // Consecutive steps.
  struct Span {
    Version base = 0;
    Version target = 0;
    Instant added;  // the first
    uint64_t bytes = 0;
    uint64_t pages = 0;
  };
  struct Entry {
    LiveStep step;
    Instant added;

    [[nodiscard]] Span span() const {
      return {step.base.version, step.target.version(), added, step.frame->size(), step.pages};
    }
  };
  struct Bundle : Span {
    LineagePtr lineage;
    SlicePtr slice;
    StepRoom::Extent extent;
  };
  using Entries = std::map<Version, Entry>;

  [[nodiscard]] std::deque<Bundle>::const_iterator bundle_with(Version base) const;
  [[nodiscard]] Span oldest() const {
    return filed_.empty() ? steps_.begin()->second.span() : static_cast<const Span&>(filed_.front());
  }
  [[nodiscard]] bool awaited(const Span& span) const;
  // For the oldest: whether it stays at any price, and whether it may stay because it saves bytes.
  [[nodiscard]] bool stays_anyway(const Span& span) const;
  [[nodiscard]] bool may_stay(const Span& span) const;
  void keep_bridges();
  void drop_oldest();
  void erase(Entries::iterator entry);
  void weigh_oldest();
  void judge(const Span& first, double part_of_delta);
  // Until that many bytes are left in memory.
  void file_oldest(uint64_t left);

  const FleetContext& context_;
  Spools& spools_;
  const CacheBudget& budget_;
  StepRoom& files_;
  const SealedPtr& head_;
  const Duration pace_;
  std::deque<Bundle> filed_;  // ascending, and before any in memory
  Entries steps_;             // by base
  uint64_t filed_bytes_ = 0;
  Charge memory_{budget_.steps};
  const Charge counted_{budget_.chains, 1};
  std::map<Version, Instant> awaited_;  // until then
  std::map<Version, Instant> late_;     // likewise
  std::map<Version, Version> gaps_;  // the starts of those that lie ahead of a late follower, by their ends
  Instant gap_new_until_;
  // Steps that were added by then are not kept for followers that are away...
  Instant unpromising_until_ = Instant::min();
  Instant useless_until_ = Instant::min();  // ...nor for those that await them
  uint64_t approved_bytes_ = 0;             // how much was kept when it was last found worth keeping
  Surveyor::Ticket weighing_;
  bool filing_ = false;
  uint64_t clearings_ = 0;
};

}  // namespace tidemark
