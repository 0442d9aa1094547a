// The model by which a source chooses what to send. A transfer takes as long as the slowest of three things:
// the link for its bytes, the follower's processor for its pages, and the follower's disk for the pages that
// it must read. The measurements are in journal/steps-or-a-delta.md and journal/who-encodes.md.
#pragma once

#include <chrono>
#include <cstdint>

namespace tidemark {

struct CostModel {
  // The link, in bytes a second
  double usual_link = 6e6;           // until it has shown its speed
  double usual_paced_link = 100e3;   // a pace is a sign of a thin one
  uint64_t narrow_link = 256 << 10;  // one core packs at the best effort a few times faster than this
  // Stored leaves repay their bytes on a link this fast, and are tried on an idle one that has shown a part
  // of that: journal/stored-leaves.md.
  double fast_link = 50e6;
  double least_tried_link = 8e6;
  int least_link_lead = 4;  // one that carries old steps so many times as fast as they were made is no limit
  double doubt = 1.2;       // a delta's size is known only to about this factor
  std::chrono::seconds longest_burst{1};  // a frame holds up all behind it, and is lost with the link
  uint64_t least_resumed_step = 8 << 10;  // some seconds of the thinnest link

  // The follower's processor. A delta makes each page once, but at five to eight times the cost.
  double seconds_per_delta_page = 50e-6;
  unsigned step_pages_per_delta_page = 8;

  // The follower's disk, if its data outgrows its cache
  unsigned read_step_pages_per_delta_page = 2;    // steps read at random, and a delta in key order
  unsigned blind_step_pages_per_delta_page = 12;  // these read nothing, but the link carries their patches

  // Blind deltas: journal/blind-deltas.md
  std::chrono::milliseconds longest_blind_steps{
      8000};                                      // a delta has fewer bytes, but may need a checkpoint first
  double most_missed_by_a_blind_delta = 1.0 / 3;  // of the follower's way, which the next one must then bring

  // The source's processor
  double least_gathered_pages = 400'000;     // about ten seconds of a core
  std::chrono::milliseconds gathering{600};  // ships whose links come back together call within this
  uint64_t most_recent_commits = 250'000;    // in a short delta: about a quarter of a second of encoding
  uint64_t round_trip_slack_ms = 20;         // by which a relay's own link may be longer than the follower's
  int absence_per_handicap = 100;            // six hours take about four minutes to encode
  std::chrono::minutes longest_handicap{10};

  // What the primary spends on large deltas that an idle relay could make, though at half the speed. It saves
  // up for one with this part of the tree's pages; a larger one has so many bytes that a relay keeps up.
  double spared_pages_per_second = 10'000;  // about a quarter of a core
  double most_spared_part = 0.2;

  // What sharing may add to a follower's bytes, as a part of a body of its own
  double most_extra = 0.2;
  // Beyond one body for so many workers, they come slower than their links, and wide ones are offered.
  double workers_for_a_body = 2;
  double most_extra_of_a_wide_one = 2;
  double kept_for_staleness = 0.05;  // of the first, for ending at a version that is held already
  double staleness_weight = 3;       // missed commits come in a short delta, where fewer overwrite others

  // What the part of a broken body is worth, in chunks
  uint64_t few_chunks = 16;                // beyond these, the loss of a part of one is small beside the rest
  uint64_t most_chunks_waited_for = 2400;  // at a heartbeat each, ten minutes

  // Time
  std::chrono::seconds choice_lasts{1};          // before steps are compared with a delta again
  std::chrono::seconds weighed_choice_lasts{5};  // if that took a survey
  std::chrono::seconds patience{1};              // for a repair or for patches, while steps could go
  std::chrono::milliseconds link_sample{1000};   // of a snapshot, before it may turn to stored leaves
};

}  // namespace tidemark
