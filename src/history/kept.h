#pragma once

#include "history/position.h"

namespace tidemark {

// The part of history that a restore or promotion goes on from: `lineage` up to `version`.
struct Kept {
  LineagePtr lineage = std::make_shared<const Lineage>();
  Version version = 0;

  // A version that an earlier restore or promotion abandoned is not lost again.
  [[nodiscard]] bool loses(const Point& point) const {
    if (point.none() || lineage->abandons(point)) return false;
    return point.version > version || !lineage->contains(point);
  }
};

}  // namespace tidemark
