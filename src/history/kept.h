#pragma once

#include "history/position.h"

namespace tidemark {

// The part of history that a restore or promotion goes on from: `lineage` up to `version`.
struct Kept {
  LineagePtr lineage = std::make_shared<const Lineage>();
  Version version = 0;
  // How far the fleet is known to have followed that lineage. A later jump may be a trial copy's.
  Version followed = 0;

  static Kept all_of(const Position& position) {
    return {position.lineage, position.version(), position.version()};
  }
  // A node of the fleet has got to that point.
  void note_reached(const Point& point) {
    if (lineage->contains(point)) followed = std::max(followed, point.version);
  }
  // A version that the fleet has already abandoned is not lost again.
  [[nodiscard]] bool loses(const Point& point) const {
    if (lineage->contains(point)) return point.version > version;
    return !lineage->up_to(followed).abandons(point);
  }
};

}  // namespace tidemark
