#include "group/disk_watch.h"

namespace tidemark::group {
namespace {

// A write gets that much more time for each of these.
constexpr uint64_t kLargeWriteBytes = uint64_t{16} << 20;

bool reaches_a_multiple(Duration sum, Duration step, Duration of) { return sum >= of && sum % of < step; }

}  // namespace

DiskWatch::Verdict DiskWatch::take(const Reading& now) {
  const Reading before = std::exchange(before_, now);
  stalled_ = now.busy && now.applied == before.applied ? stalled_ + tuning_.tick : Duration();
  outrun_ = now.committed > now.synced && now.synced == before.synced ? outrun_ + tuning_.tick : Duration();

  const auto allowance = static_cast<int>(1 + now.unsynced_bytes / kLargeWriteBytes);
  if (stalled_ >= tuning_.silence && outrun_ >= (tuning_.silence - tuning_.retry) * allowance)
    return Verdict::kHung;
  if (reaches_a_multiple(outrun_, tuning_.tick, tuning_.patience)) return Verdict::kFarBehind;
  if (now.synced == now.last && reaches_a_multiple(stalled_, tuning_.tick, tuning_.retry))
    return Verdict::kProbe;
  return Verdict::kNone;
}

}  // namespace tidemark::group
