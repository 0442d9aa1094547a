// What an archive fetches next, and what it drops. Both depend on its points alone.
// journal/archive.md has the measurements behind them.
#pragma once

#include "archive/points.h"

namespace tidemark::archive {

// The point from which to ask for a delta, given the last one that was planned. 0 asks for a new base.
PointId choose_parent(const Points& points, PointId head);

// Every point from this one on is kept, once `newest` is there.
PointId kept_whole_from(PointId newest, std::chrono::milliseconds keep);
// Those that no kept point needs, each before its parent. Points age up to the newest, or up to `present`.
std::vector<PointId> choose_drops(const Points& points, PointId head, std::chrono::milliseconds keep,
                                  PointId present = 0);

}  // namespace tidemark::archive
