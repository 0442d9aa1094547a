// A follower's side of the choice: whether to keep its source, and whom to dial when it has none.
#pragma once

#include <array>

#include "fleet/frames.h"
#include "fleet/tuning.h"
#include "status/limit.h"

namespace tidemark {

// How a follower has been served over the last judging_window(). Rates are in bytes a second.
struct SourceDelivery {
  double rate = 0;
  double busy = 0;               // the part of the time in which it had data to apply
  bool source_waits = false;     // for data of its own making, or from above, by its own word
  bool no_recent_pulse = false;  // as behind a long frame, so the source's state is out of date
  bool nearly_through = false;   // another such window would get it in step, or to the end of its body
  Duration late_for{};           // with this source
  bool looked = false;           // for another, in vain
  // And before that.
  double rate_in_step = 0;
  std::array<double, 2> rates_elsewhere{};  // from the last sources that it left, or 0 for one that waited
  unsigned moves = 0;                       // since it last stayed in step for a while
};

struct SourceFacts {
  // The follower
  NodeState state = NodeState::kInStep;
  Duration pace{};
  uint64_t max_rate = 0;
  bool tied = false;
  bool in_transfer = false;
  bool has_fallbacks = false;  // other relays that it was offered, on its way back
  Duration at_stake{};         // spent on the part of a chunk that a move would throw away
  // Its source
  unsigned depth = 0;  // 0 for the primary
  FollowState follow_state = FollowState::kInStep;
  Duration round_trip{};
  Duration silence{};   // beyond what a quiet link allows
  Duration withheld{};  // how long its pulses have shown newer versions, with neither data nor a reason
  SourceDelivery delivery;
};

enum class Course : uint8_t {
  kStay,
  kLookForBetter,  // one that is in step and has room
  kLookForAny,
  kFallBack,  // to whichever of those answers before this one speaks again
  kDialAhead,
  kSearch,  // until it has another, or this one speaks again, perhaps with its data still in flight
  kDrop,
};

struct SourceVerdict {
  Course course = Course::kStay;
  Duration patience{};  // before the first look
  std::string_view reason;
  Limit limit = Limit::kNone;
};

Duration judging_window(const SourceFacts& facts, const FleetTuning& tuning);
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
  bool with_the_next = false;
};

NextDial choose_dial(const SearchFacts& facts, const FleetTuning& tuning);
// While it is, the primary may not know that the last source is dead.
bool is_young_search(Duration searched, const FleetTuning& tuning);

}  // namespace tidemark
