// The primary signs a slice only when a source asks for it, at the version that the fleet was sent last.
#pragma once

#include <array>
#include <set>

#include "fleet/source/source.h"
#include "history/slice_names.h"

namespace tidemark {

class Primary;

class SliceSigner {
 public:
  SliceSigner(const FleetContext& context, const Primary& primary, SliceNames& names, Source& source)
      : context_(context), primary_(primary), names_(names), source_(source) {}

  void take(const SignRequest& request);

 private:
  // Signing thousands takes seconds. So the slices that are asked for often have a queue of their own, and a
  // long round is signed in parts, between which the other queue has its turn.
  struct Queue {
    std::set<SliceId> waiting;
    std::set<SliceId> round;  // what is left of it
    size_t part_ranges = 0;
    Instant paid;  // when the time spent so far is within its share of a core
    Instant rested;
  };

  void schedule();
  [[nodiscard]] size_t ranges_in(const std::set<SliceId>& ids) const;
  void take_part(Queue& queue, std::vector<SlicePtr>& slices);
  void sign();
  void finish(Queue& queue, const SliceSignatures& signed_slices, Duration cost);

  const FleetContext& context_;
  const Primary& primary_;
  SliceNames& names_;
  Source& source_;
  std::array<Queue, 2> queues_;  // the second is for small ones, and those signed lately
  size_t turn_ = 0;
  std::map<SliceId, Instant> signed_at_;
  bool busy_ = false;
  Instant next_;
  Instant wake_ = Instant::max();
};

}  // namespace tidemark
