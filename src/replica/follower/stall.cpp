#include "replica/follower/stall.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

constexpr uint64_t kFewPages = 256;

}  // namespace

Outcome Stall::begin(const Error& error, uint64_t needed_bytes) {
  outcome_ = {error.code() == Code::kNoSpace ? Verdict::kNoSpace : Verdict::kFailed, error.what()};
  const std::lock_guard lock(mutex_);
  if (!report_.trouble) spdlog::error("cannot take new versions, and will keep trying: {}", error.what());
  report_ = {outcome_, false, needed_bytes};
  return *outcome_;
}

void Stall::review(uint64_t staged_pages, bool has_room) {
  if (outcome_) return;
  // Each try fills the same disk at a slightly different count.
  if (full_at_ && (has_room || staged_pages > *full_at_ + *full_at_ / 8 + kFewPages)) full_at_.reset();
  const std::lock_guard lock(mutex_);
  report_.takes_data = true;
  if (full_at_ || !report_.trouble) return;
  spdlog::info("taking new versions again");
  report_ = {};
}

Stall::Report Stall::report() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

}  // namespace tidemark
