#include "fleet/source/crowd.h"

namespace tidemark {
namespace {

// A sample of this many tells as much as all would.
constexpr size_t kMostBases = 256;

}  // namespace

void Crowd::note(Version base) {
  const Instant now = context_.now();
  std::erase_if(counts_until_, [&](const auto& each) { return each.second <= now; });
  if (counts_until_.size() < kMostBases) counts_until_.emplace(base, now + context_.tuning.in_step_lag);
}

std::vector<Version> Crowd::bases() const {
  std::vector<Version> bases;
  for (const auto& [base, until] : counts_until_) {
    if (until > context_.now()) bases.push_back(base);
  }
  return bases;
}

}  // namespace tidemark
