// A thread that wakes on a busy core can wait 4 ms for the other's turn to end, even while other cores are
// idle. So long background work offers its core to such threads as it goes.
#pragma once

namespace tidemark {

// Marks what this thread does during its life as work that no client is waiting for.
class BackgroundWork {
 public:
  BackgroundWork();
  BackgroundWork(const BackgroundWork&) = delete;
  ~BackgroundWork();
};

// Cheap enough to call for every page, and does nothing outside BackgroundWork. On a machine with no idle
// core it can make the work take twice as long, but no more.
void give_way();

}  // namespace tidemark
