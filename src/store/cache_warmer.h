// Fills an empty cache with what changed last, if StoreOptions::warms_up.
#pragma once

#include <atomic>
#include <memory>

namespace tidemark {

class WarmUp;
struct StoreCore;

class CacheWarmer {
 public:
  explicit CacheWarmer(StoreCore& core);
  ~CacheWarmer();

  // Fills a part. Returns whether to call again. For one thread.
  bool step();
  [[nodiscard]] bool running() const { return running_; }

 private:
  StoreCore& core_;
  std::unique_ptr<WarmUp> warm_up_;
  std::atomic<bool> running_ = false;
};

}  // namespace tidemark
