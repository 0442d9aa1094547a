#include "store/cache_warmer.h"

#include "store/store_core.h"
#include "store/warm_up.h"

namespace tidemark {

CacheWarmer::CacheWarmer(StoreCore& core) : core_(core) {
  if (!core.options.warms_up || !core.file.records().has_cache()) return;
  warm_up_ = std::make_unique<WarmUp>(core.file, core.tip.current());
  running_ = true;
}

CacheWarmer::~CacheWarmer() = default;

bool CacheWarmer::step() {
  // Its snapshot holds segments, which a full disk needs more.
  if (core_.health.out_of_space()) warm_up_.reset();
  if (warm_up_ && !warm_up_->step()) warm_up_.reset();
  return running_ = warm_up_ != nullptr;
}

}  // namespace tidemark
