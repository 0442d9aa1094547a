#include "group/disk_watch.h"

namespace tidemark::group {
namespace {

bool reaches_a_multiple(Duration sum, Duration step, Duration of) { return sum >= of && sum % of < step; }

}  // namespace

DiskWatch::Verdict DiskWatch::take(const Reading& now) {
  const Reading before = std::exchange(before_, now);
  stalled_ = now.busy && now.applied == before.applied ? stalled_ + tuning_.tick : Duration();
  outrun_ = now.held > now.synced && now.synced == before.synced ? outrun_ + tuning_.tick : Duration();

  const auto allowance = allowance_for(now.unsynced_bytes);
  if (stalled_ >= tuning_.silence && outrun_ >= (tuning_.silence - tuning_.retry) * allowance)
    return Verdict::kHung;
  if (now.synced == now.last && reaches_a_multiple(stalled_, tuning_.tick, tuning_.retry))
    return Verdict::kProbe;
  return Verdict::kNone;
}

}  // namespace tidemark::group
