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
  // Signing thousands takes seconds. So a long round is signed in parts, between which the other queues
  // have their turns. Slices that were signed lately have a queue, since their followers may have no pace.
  // Hundreds of others get there by chance and use up its time, so small slices have a third.
  enum Kind : uint8_t { kOther, kSignedLately, kSmall, kKinds };
  struct Queue {
    std::set<SliceId> waiting;
    std::set<SliceId> round;  // what is left of it
    size_t part_ranges = 0;
    size_t ranges_being_signed = 0;
    Instant paid;  // when the time spent so far is within its share of a core
    Instant rested;
  };

  void schedule();
  [[nodiscard]] size_t ranges_in(const std::set<SliceId>& ids) const;
  void take_part(Queue& queue, std::vector<SlicePtr>& slices);
  void sign();
  void finish(const SliceSignatures& signed_slices, Duration cost);

  const FleetContext& context_;
  const Primary& primary_;
  SliceNames& names_;
  Source& source_;
  std::array<Queue, kKinds> queues_;
  size_t turn_ = 0;
  std::map<SliceId, Instant> signed_at_;
  bool busy_ = false;
  Instant next_;
  Instant wake_ = Instant::max();
};

}  // namespace tidemark
