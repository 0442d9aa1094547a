// What the fleet has shown to a promotion or a restore. It can forbid either, and never shows that nothing
// is lost: any node may be missing, and one that answers may be a clone or an old copy.
#pragma once

#include "history/slice_catalog.h"
#include "replica/offline/jump_plan.h"

namespace tidemark {

// A follower as a list has it, or an address alone.
struct Sought {
  uint64_t id = 0;
  std::string name;
  std::string address;  // empty if it can only call

  auto operator<=>(const Sought&) const = default;
};

// What one node said when it was dialled, or when it called.
struct SurveyedNode : Sought {
  Identity identity;
  std::optional<Position> position;                        // authentic, and to be had from it
  std::vector<std::pair<std::string, Point>> other_shown;  // each with the name of a node that has had it
  Version highest_signed = 0;
  std::string primary;  // in words, if it is a primary or hears from one
};

struct Findings {
  std::vector<SurveyedNode> nodes;
  std::vector<Sought> awaited;  // they have not answered, or a source still feeds them
  FollowerList list;            // the newest that any node had
  Revocations revoked;
  SliceCatalog slices;

  // Of a later survey. What was shown before still counts.
  void add(Findings later);
  // Those that the plan fetches from, the best last.
  [[nodiscard]] std::vector<SurveyedNode> sources(const JumpPlan& plan) const;
  [[nodiscard]] Version highest_signed() const;
  // Of a directory whose own earlier try, if any, made that point.
  [[nodiscard]] KnownJumps jumps_besides(const Point& own_try) const;
  [[nodiscard]] std::string names_of_unheard() const;
};

// The version after which the plan brings back commits that another history left out, or 0.
Version brings_back_after(const JumpPlan& plan, const Findings& findings);

// In words, what shows that the plan loses commits. Empty if nothing does.
std::string objection(JumpPlan plan, const Findings& findings);

}  // namespace tidemark
