// The primary signs a slice only when a source asks for it, at the version that the fleet was sent last.
#pragma once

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
  void schedule();
  void sign();
  void finish(const SliceSignatures& signed_slices, Duration cost);

  const FleetContext& context_;
  const Primary& primary_;
  SliceNames& names_;
  Source& source_;
  std::set<SliceId> requested_;
  bool busy_ = false;  // a signing is scheduled or under way
  Instant paid_;       // when the time spent so far is within its share of a core
  Instant next_;
};

}  // namespace tidemark
