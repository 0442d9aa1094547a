// The followers below this node, from the reports that travel up the tree, and the choice of a relay among
// them. rows() may be called from any thread.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

// A follower that needs a source.
struct Applicant {
  uint64_t id = 0;
  uint64_t round_trip_ms = 0;  // from the primary, by way of this node
  std::vector<std::string> avoid;
  bool needs_delta = false;  // so its relay will have to encode one
  bool resumes = false;      // so its last source is best
  bool only_better = false;  // it has a source, and moves only to a relay that is in step and has room
};

// Whether a relay at that distance from the primary would slow down a follower at this one.
bool much_slower(uint64_t relay_round_trip_ms, uint64_t follower_round_trip_ms);

class Roster {
 public:
  explicit Roster(const FleetContext& context) : context_(context) {}

  // Returns false if it is older than what is known, as after the follower has changed its source.
  bool update(const Member& member);
  // Its link to this node has closed.
  void mark_absent(uint64_t id);
  // What has changed since the last call, to be reported upward.
  std::vector<Member> take_changes();
  void forget_absent();

  // A few addresses, best first. The best is counted as having one more follower until its report can say so.
  std::vector<std::string> choose_relays(const Applicant& applicant);

  // The follower with the highest version that is not absent, other than that one.
  [[nodiscard]] std::optional<Member> furthest(uint64_t except) const;
  // What the followers hold that are present and have no word from the primary, by id.
  [[nodiscard]] std::map<uint64_t, Point> cut_off() const;
  [[nodiscard]] std::vector<FollowerRow> rows() const;

 private:
  struct Entry {
    Member member;
    Instant heard;
    bool changed = false;
    std::vector<Instant> promises;
  };

  [[nodiscard]] bool is_overdue(const Entry& entry, Instant now) const;
  [[nodiscard]] Member aged(const Entry& entry, Instant now) const;
  [[nodiscard]] bool can_feed(const Entry& relay, const Applicant& applicant, Instant now) const;

  const FleetContext& context_;
  mutable std::mutex mutex_;  // held by the loop only to change entries_, and by others to read it
  std::map<uint64_t, Entry> entries_;
};

}  // namespace tidemark
