#include "fleet/source/pace_gate.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

constexpr auto kChainPaces = std::to_array<Duration>({0s, 100ms, 250ms, 500ms, 1s, 2s, 5s, 10s});

}  // namespace

Duration chain_pace_for(Duration pace) { return *std::prev(std::ranges::upper_bound(kChainPaces, pace)); }

// The turn comes with the last head that is within the pace, so that what it brings is fresh.
bool PaceGate::open(Version at, const StepChain& chain, Instant now) const {
  if (pace_ <= chain.pace() || at < goal_ || !last_turn_) return true;
  const Instant latest = *last_turn_ + pace_ + chain.interval() / 10;  // heads come a little late
  return std::max(now, chain.head_since() + chain.interval()) >= latest;
}

void PaceGate::pass(Version at, const StepChain& chain, Instant now) {
  if (at < goal_ && last_turn_) return;
  last_turn_ = std::max(chain.head_since(), now - chain.interval());
  goal_ = chain.head() ? chain.head()->position.version() : 0;
}

}  // namespace tidemark
