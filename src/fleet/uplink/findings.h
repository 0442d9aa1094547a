// What a survey of the fleet found, and whether that shows that a new history would lose nothing.
#pragma once

#include "history/kept.h"
#include "replica/known_fleet.h"

namespace tidemark {

struct SurveyedNode {
  struct Follower {
    std::string name;
    Point held;
  };

  std::string name;
  uint64_t id = 0;
  std::optional<Position> position;  // authentic
  bool is_primary = false;
  bool hears_primary = false;
  Follower furthest;  // of those that it feeds, which is all that a node of 0.1.0 tells of them
};

struct Findings {
  uint64_t own_id = 0;
  FollowerList list;          // the newest that any node had
  bool list_is_last = false;  // a node that kept up with it was running when it lost the primary
  std::vector<std::string> named;
  std::map<std::string, SurveyedNode> answered;  // by address
  std::map<std::string, std::string> silent;     // why, by address
  CutOffCallers cut_off;
  std::string standby;  // the address of one that runs, if the primary is a group's

  // The followers that may hold later versions, and of which there is no word.
  [[nodiscard]] std::vector<KnownFollower> unheard() const;
  // In words: what other nodes hold, or may yet be given, that would be abandoned.
  [[nodiscard]] std::vector<std::string> losses(const Kept& kept) const;
  // In words: why there may be more.
  [[nodiscard]] std::vector<std::string> gaps() const;
};

// Error(kConflict) with all of those words, if there are any.
std::optional<Error> objection(const Kept& kept, std::vector<std::string> losses,
                               const std::vector<std::string>& gaps);

}  // namespace tidemark
