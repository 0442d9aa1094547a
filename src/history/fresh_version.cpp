#include "history/fresh_version.h"

#include <algorithm>

#include "base/error.h"

namespace tidemark {
namespace {

// A clock past this, in 2112, is certainly wrong. It leaves half of all versions.
constexpr Version kLatest = kVersionLimit / 2;
// Two years of 15,000 commits a second.
constexpr Version kStride = Version{1} << 40;

}  // namespace

Version fresh_version(Version known, Clock& clock) {
  const Version now = clock.unix_micros();
  if (now > std::max(known + 1, kEarliestJump) && now < kLatest) return now;
  // Within its stride the result still grows with the time, and faster than commits make versions.
  const Version fresh = (std::max(known, kEarliestJump) / kStride + 2) * kStride + now / 16 % kStride;
  if (fresh >= kVersionLimit - kStride)
    fail(Code::kInvalid, "no versions are left after {}; export the data into a new database", known);
  return fresh;
}

}  // namespace tidemark
