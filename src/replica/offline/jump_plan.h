#pragma once

#include "history/kept.h"
#include "replica/known_fleet.h"

namespace tidemark {

// What a promotion or a primary's restore is about to keep, and what the stopped node knows by itself.
struct JumpPlan {
  PublicKey key;
  Kept kept;
  uint64_t own_id = 0;
  std::vector<Point> had;  // by its data and by its witness
  Point heard_of;          // after a jump that its data lacks
  Version fenced_by = 0;
  std::string log_damage;          // which may hide later commits
  bool in_doubt = false;           // its directory may be an old copy
  bool made_list = false;          // as the primary, so a later list would be a successor's
  bool expects_strangers = false;  // followers that its list lacks may call, and are waited for and asked
  KnownFleet known;
  Revocations revoked;
  std::optional<Position> jump;  // once it is made: whoever calls is told of it
};

}  // namespace tidemark
