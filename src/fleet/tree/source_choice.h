// A follower's side of the choice: whether to keep its source, and whom to dial when it has none.
#pragma once

#include "fleet/frames.h"
#include "fleet/tuning.h"

namespace tidemark {

struct SourceFacts {
  // The follower
  NodeState state = NodeState::kInStep;
  Duration pace{};
  bool in_transfer = false;
  Duration backlog{};         // how long it has had data to apply, without a break
  Duration at_stake{};        // spent on the part of a chunk that a move would throw away
  unsigned futile_moves = 0;  // since it was last in step
  // Its source
  unsigned depth = 0;  // 0 for the primary
  FollowState follow_state = FollowState::kInStep;
  Duration round_trip{};
  Duration silence{};       // beyond what a quiet link allows
  Duration without_data{};  // since data last arrived or was being applied
  Duration withheld{};      // how long its pulses have shown newer versions, with neither data nor a reason
  bool making_a_body = false;
};

enum class Course : uint8_t {
  kStay,
  kLookForBetter,  // one that is in step and has room
  kLookForAny,
  kSearch,  // until it has another, or this one speaks again, perhaps with its data still in flight
  kDrop,
};

struct SourceVerdict {
  Course course = Course::kStay;
  Duration patience{};  // before the first look
  std::string_view reason;
};

SourceVerdict judge_source(const SourceFacts& facts, const FleetTuning& tuning);
// Between a look that found nothing and the next.
Duration pause_after_looks(unsigned looks, const FleetTuning& tuning);

struct SearchFacts {
  size_t addresses = 1;  // that it was configured with
  bool tied = false;
  bool had_relay = false;  // which has not failed it
  Duration searched{};
  size_t turn = 0;
  unsigned redirects = 0;  // by those addresses, in this search
  std::optional<size_t>
      primary;  // the address that last led to one, unless dials must be few or it has been asked
};

struct NextDial {
  std::optional<size_t> address;  // without one, the relay that it had
  Approach approach = Approach::kConfigured;
  bool head_start = false;  // the next dial follows closely
};

NextDial choose_dial(const SearchFacts& facts, const FleetTuning& tuning);
// While it is, the primary may not know that the last source is dead.
bool is_young_search(Duration searched, const FleetTuning& tuning);

}  // namespace tidemark
