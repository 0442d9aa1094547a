// The followers below this node, from the reports that travel up the tree.
// rows() may be called from any thread.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/evictions.h"
#include "fleet/context.h"
#include "fleet/tree/loss_record.h"
#include "fleet/tree/reshaping.h"

namespace tidemark {

class Roster {
 public:
  explicit Roster(const FleetContext& context) : context_(context) {}

  // Returns false if it is older than what is known, as after the follower has changed its source.
  bool update(const FollowerReport& follower);
  // Its link to this node has closed. Returns its entry, unless it is known to have another source.
  std::optional<FollowerReport> mark_absent(uint64_t id);
  // What has changed since the last call, to be reported upward.
  std::vector<FollowerReport> take_changes();
  // Removes those that have long been absent, and returns the rows of those that have not moved.
  std::vector<FollowerRow> take_absent();
  void erase(uint64_t id);

  // The followers that were heard from lately, as if all that were sent somewhere had arrived.
  [[nodiscard]] FleetTree subtree(TreeNode source, unsigned depth,
                                  const std::function<bool(const FollowerReport&)>& takes_advice) const;
  // That follower wants to leave its source, which gives it too little.
  void hear_complaint(uint64_t id);
  // A follower has been sent to that relay, whose report cannot say so yet.
  void promise(uint64_t relay);
  void note(const Advice& advice);
  // For a follower that this node feeds. The text must outlive the roster.
  void note_reason(uint64_t id, std::string_view reason);
  [[nodiscard]] std::optional<uint64_t> source_of(uint64_t id) const;
  // Where it has been advised to go, while it is on its way.
  [[nodiscard]] std::optional<uint64_t> destination_of(uint64_t id) const;

  // The follower with the highest version that is not absent, other than that one.
  [[nodiscard]] std::optional<FollowerReport> furthest(uint64_t except) const;
  [[nodiscard]] std::vector<FollowerRow> rows() const;

 private:
  struct Entry {
    FollowerReport follower;
    Instant heard;
    bool changed = false;
    std::string_view reason;
    std::vector<Instant> promises;
    LossRecord losses;
    bool complains = false;
    Instant slow_until;
    Instant cold_until;
    // The last advice that it was given.
    unsigned times_advised = 0;
    Instant advised;
    uint64_t advised_from = 0;
    uint64_t advised_to = 0;
  };

  // The age that its report may have beyond the usual interval, with nothing wrong.
  [[nodiscard]] static Duration leeway(const FollowerReport& follower) {
    return from_millis(follower.quiet_ms) + from_millis(follower.round_trip_ms);
  }
  [[nodiscard]] bool is_moving(const Entry& entry, Instant now) const {
    return entry.times_advised > 0 && now - entry.advised < journey() &&
           entry.follower.parent == entry.advised_from;
  }
  void blame_source_of(const Entry& entry);
  [[nodiscard]] bool is_overdue(const Entry& entry, Instant now) const;
  // Whether it, or a relay above it, has said that it has moved away from this relay's subtree.
  [[nodiscard]] bool has_left(const Entry& entry) const;
  [[nodiscard]] FollowerRow row_of(const Entry& entry, Instant now) const;
  [[nodiscard]] FollowerReport aged(const Entry& entry, Instant now) const;
  [[nodiscard]] TreeNode node_of(const Entry& entry, Instant now) const;
  // The time that a follower takes to get where it was sent, and to be reported there.
  [[nodiscard]] Duration journey() const { return 3 * context_.tuning.report_interval; }

  const FleetContext& context_;
  mutable std::mutex mutex_;  // held by the loop only to change entries_, and by others to read it
  std::map<uint64_t, Entry> entries_;
  Evictions<Instant> evictions_;
};

}  // namespace tidemark
