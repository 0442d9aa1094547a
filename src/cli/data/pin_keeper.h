// Keeps a version pinned however long an export's output blocks, and for `life` after the process stops.
#pragma once

#include <thread>

#include "cli/remote/lasting_client.h"
#include "io/environment.h"
#include "page/ref.h"

namespace tidemark::cli {

constexpr Duration kLongestPin = std::chrono::weeks(1);

class PinKeeper {
 public:
  // `holder` tells this export's share of the pin from other clients'.
  PinKeeper(LastingClient client, uint64_t holder, Duration life);

  // Call one of these two, once.
  Version keep_current();
  // False if the node no longer has that version.
  bool keep(Version version);
  // For an export that will not be resumed. If this fails, the pin runs out by itself.
  void release(Version version) noexcept;

 private:
  Version pin_briefly();
  void start(Version version);
  void renew(Duration ttl);

  LastingClient client_;
  const uint64_t holder_;
  const Duration interval_;
  const Duration ttl_;
  Version version_ = 0;
  std::jthread thread_;
};

}  // namespace tidemark::cli
