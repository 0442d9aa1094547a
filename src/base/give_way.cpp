#include "base/give_way.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace tidemark {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr SteadyClock::duration kTurn = std::chrono::microseconds(100);
constexpr SteadyClock::time_point kNever = SteadyClock::time_point::max();

thread_local SteadyClock::time_point turn_ends = kNever;

}  // namespace

BackgroundWork::BackgroundWork() { turn_ends = SteadyClock::now() + kTurn; }

BackgroundWork::~BackgroundWork() { turn_ends = kNever; }

void give_way() {
  if (turn_ends == kNever) return;
  const auto before = SteadyClock::now();
  if (before < turn_ends) return;
  std::this_thread::yield();
  const auto after = SteadyClock::now();
  turn_ends = after + std::max(kTurn, after - before);
}

}  // namespace tidemark
