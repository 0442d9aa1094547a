#include "archive/choice.h"

#include <ranges>

namespace tidemark::archive {
namespace {

uint64_t time_of(const ArchivePoint& point) { return point.position.header.commit_time_ms; }

// A change of the revocations alone gives a version another file.
const ArchivePoint& or_sound_twin(const Points& points, PointId wanted) {
  const ArchivePoint& chosen = points.at(wanted);
  if (obstacle_to(points, chosen.id).empty()) return chosen;
  for (const auto& [id, point] : points) {
    const bool is_twin = chosen.readable() ? point.position.point() == chosen.position.point()
                                           : point.version == chosen.version;
    if (is_twin && obstacle_to(points, id).empty()) return point;
  }
  return chosen;
}

void require_no_date(const Points& points, const When& when) {
  const auto has_it = [&](const auto& each) { return each.second.version == when.value; };
  if (!when.may_be_date || std::ranges::any_of(points, has_it)) return;
  fail(Code::kInvalid, "{0} may be a version or a date: write v{0}, or a time such as 2027-01-08T14:30:00Z",
       when.value);
}

// Once a clock has gone back, it shows some times twice. If it is wrong from then on, later commits also pass
// for those of the time in which it went back. Ids tell how long that can have been.
void require_times_in_order(const Points& points, uint64_t time) {
  const ArchivePoint* before = nullptr;
  for (const auto& [id, point] : points) {
    if (!point.readable()) continue;
    if (before != nullptr && time_of(point) < time_of(*before) && time >= time_of(point) &&
        time <= time_of(*before) + (id - before->id) + (time_of(*before) - time_of(point))) {
      fail(Code::kInvalid,
           "the primary's clock went back between {} and {}, so {} may be before or after either. Give a "
           "version; 'tidemark verify' lists them",
           describe(*before), describe(point), time_text(time));
    }
    before = &point;
  }
}

void require_one_meaning(const Points& points, const When& when) {
  when.is_version ? require_no_date(points, when) : require_times_in_order(points, when.value);
}

const ArchivePoint* at_version(const Points& points, Version version) {
  const Position* history = nullptr;  // that has the version
  for (const auto& [id, point] : points | std::views::reverse) {
    if (point.version > version) {
      if (history == nullptr && point.readable() && !point.position.lineage->point_at(version).none())
        history = &point.position;
    } else if (history == nullptr || (point.readable() ? history->includes(point.position.point())
                                                       : !history->lineage->point_at(point.version).none())) {
      return &point;
    }
  }
  return nullptr;
}

const ArchivePoint* at_time(const Points& points, uint64_t time) {
  const ArchivePoint* unreadable = nullptr;
  const ArchivePoint* next = nullptr;
  for (const auto& [id, point] : points | std::views::reverse) {
    if (!point.readable()) {
      unreadable = &point;
    } else if (time_of(point) > time) {
      unreadable = nullptr;
      next = &point;
    } else if (unreadable != nullptr) {
      break;
    } else if (next == nullptr || next->position.includes(point.position.point())) {
      return &point;
    } else {
      fail(Code::kInvalid,
           "{} may be before or after the restore or promotion that abandoned {}. Give that version, or {} "
           "for "
           "what was kept",
           time_text(time), describe(point), last_common_version(point.position, next->position));
    }
  }
  return unreadable;
}

}  // namespace

const ArchivePoint& point_at(const Points& points, const When& when) {
  if (points.empty()) fail(Code::kInvalid, "the archive has no point yet");
  require_one_meaning(points, when);
  const ArchivePoint* point = when.is_version ? at_version(points, when.value) : at_time(points, when.value);
  if (point != nullptr) return or_sound_twin(points, point->id);
  fail(Code::kInvalid, "the archive does not go back that far: its first point is {}",
       describe(points.begin()->second));
}

const ArchivePoint* point_covering(const Points& points, const When& when) {
  require_one_meaning(points, when);
  const ArchivePoint* before = nullptr;
  for (const auto& [id, point] : points) {
    if (when.is_version ? point.version < when.value : time_of(point) <= when.value) {
      before = &point;
      continue;
    }
    if (when.is_version || before == nullptr) return &or_sound_twin(points, id);
    const bool was_still_current = point.previous.id == before->id && point.previous_seen_ms >= when.value;
    const ArchivePoint& earlier = or_sound_twin(points, before->id);
    return was_still_current || !earlier.readable() ? &earlier : &or_sound_twin(points, id);
  }
  return nullptr;
}

}  // namespace tidemark::archive
