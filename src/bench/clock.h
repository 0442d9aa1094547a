// The benchmark measures the real world, so it reads the real clock. Times are seconds since it started.
#pragma once

#include <chrono>
#include <thread>

namespace tidemark::bench {

inline double now() {
  static const auto origin = std::chrono::steady_clock::now();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - origin).count();
}

inline std::chrono::nanoseconds as_duration(double seconds) {
  return std::chrono::duration_cast<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

inline void sleep_for(double seconds) { std::this_thread::sleep_for(as_duration(seconds)); }
inline void sleep_until(double time) { sleep_for(time - now()); }

// Polls `done`, and returns false if it still does not hold after `limit` seconds.
template <class Condition>
bool await(double limit, Condition done, double interval = 0.01) {
  for (const double deadline = now() + limit; !done(); sleep_for(interval)) {
    if (now() > deadline) return false;
  }
  return true;
}

template <class Work>
double timed(Work work) {
  const double start = now();
  work();
  return now() - start;
}

}  // namespace tidemark::bench
