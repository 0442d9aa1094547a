// What a survey of the fleet found, and the one verdict on whether a new history would lose nothing.
// journal/who-must-answer.md has the argument for each follower that need not answer.
#pragma once

#include <set>

#include "replica/offline/jump_plan.h"

namespace tidemark {

// What a node said of itself during the survey.
struct SurveyedNode {
  std::string name;
  uint64_t id = 0;
  std::optional<Position> position;  // authentic
  Point held;                        // the furthest that it knows of, signed or not
  ListMark list;
  bool in_doubt = false;  // its directory may be an old copy
  bool is_primary = false;
  bool hears_primary = false;
  // Of 0.2.0 or before. It forgets what it had before a restore, keeps no word of a promotion, and names its
  // callers by their last reports.
  bool older_release = false;
};

struct Findings {
  struct Holder {
    std::string name;
    Point held;
  };

  FollowerList list;            // the newest that any node had, and whom the others have besides
  bool list_is_last = false;    // a node that kept up with it was running when it lost the primary
  bool lists_overflow = false;  // together they name more followers than `list` holds
  std::vector<std::string> named;
  std::map<std::string, SurveyedNode> answered;  // by address
  std::map<std::string, std::string> silent;     // why, by address
  std::map<uint64_t, SurveyedNode> callers;      // of this node or of a relay, by id
  std::set<uint64_t> called_here;
  std::set<uint64_t> below_older_relay;  // whose word of them is only hearsay
  std::vector<Holder> hearsay;           // which accounts for nobody, but can show a loss
  std::string other_primary;             // in words: one that runs, but told no version
  Revocations revoked;

  // The followers that may hold later versions, and of which there is no word.
  [[nodiscard]] std::map<uint64_t, KnownFollower> unheard(const JumpPlan& plan) const;
  // The answers that can be fetched from and have more than is kept, the most advanced last.
  [[nodiscard]] std::vector<std::pair<std::string, Position>> ahead_of(const Kept& kept) const;
};

// In words, those that hold a version which is not kept. Empty if none does.
std::string holders_beyond(const Kept& kept, const std::vector<Findings::Holder>& holders);

// Error(kConflict), in words, unless the findings show that the plan abandons no commit that any node holds.
std::optional<Error> objection(JumpPlan plan, const Findings& findings);

}  // namespace tidemark
