#pragma once

#include "history/kept.h"
#include "replica/known_fleet.h"

namespace tidemark {

// Which versions of other nodes a command takes before it goes on.
enum class Fetching : uint8_t {
  kNone,
  kOwnHistory,  // later commits, up to the next jump
  kAnyLater,
};

// What a promotion or a primary's restore is about to keep, and what the stopped node knows by itself.
struct JumpPlan {
  KeyRing keys{PublicKey()};
  Kept kept;
  std::map<uint64_t, Version> logged;  // a member also keeps its entries: the last version of each epoch
  Fetching fetching = Fetching::kNone;
  uint64_t own_id = 0;
  std::vector<Point> had;  // by its data and by its witness
  Point heard_of;          // after a jump that its data lacks
  Point own_try;           // an earlier jump of this directory that no commit has followed
  Version fenced_by = 0;
  std::string doubt;          // in words, what else may hide later commits
  LineagePtr last_history{};  // of the data that was there
  KnownFleet known;
  Revocations revoked;

  [[nodiscard]] Point last_kept() const { return kept.lineage->point_at(kept.version); }
  [[nodiscard]] bool loses(const Point& point) const {
    const auto epoch = logged.find(point.epoch);
    return kept.loses(point) && (epoch == logged.end() || epoch->second < point.version);
  }
  [[nodiscard]] bool fetches(const Position& other) const {
    const bool continues = other.includes(last_kept()) && loses(other.point());
    if (fetching == Fetching::kAnyLater) return continues || other.lineage->abandons(last_kept());
    return fetching == Fetching::kOwnHistory && continues &&
           other.lineage->latest_jump() == kept.lineage->latest_jump();
  }
};

}  // namespace tidemark
