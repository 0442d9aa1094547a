// Chooses whom a full list of followers gives up: one of those that came through the token, and then the
// link, that brought the most. So a flood of reports displaces its own rows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "replica/known_fleet.h"

namespace tidemark {

class ListRoom {
 public:
  // `token` and `link` are the primary's own caller's, since a report can name any token.
  void note_reporter(uint64_t id, std::string_view token, uint64_t link);
  void erase(uint64_t id) { reporters_.erase(id); }
  // The caller removes it from the list, which is full.
  uint64_t next(const FollowerList& list);
  // Many are chosen at once. Call this now and then, so that no choice rests on old facts.
  void reconsider() { chosen_.clear(); }

 private:
  struct Reporter {
    std::string token;
    uint64_t link = 0;  // its follower's id
  };

  void choose(const FollowerList& list);

  std::map<uint64_t, Reporter> reporters_;
  std::vector<std::pair<uint64_t, uint64_t>> chosen_;  // id and serial, the first to go last
};

}  // namespace tidemark
