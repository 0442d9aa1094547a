#pragma once
#include <chrono>
#include <cstdlib>
#include <cstdio>
#include <map>
#include <vector>
#include <sstream>
namespace tidemark {
inline long trial_ms() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1000000; }
inline int trial_at(long slice) {
  static const std::vector<int> list = [] { std::vector<int> v; std::istringstream s(getenv("T") ? getenv("T") : "0"); for (int x; s >> x;) v.push_back(x); return v; }();
  return list[(slice + slice / list.size() / 2) % list.size()];
}
inline int trial() { return trial_at(trial_ms() / 100); }
inline clockid_t trial_clock = CLOCK_THREAD_CPUTIME_ID;
inline long trial_calls, trial_batches, trial_take_ns;
inline long trial_cpu() { timespec t; clock_gettime(trial_clock, &t); return t.tv_sec * 1000000000 + t.tv_nsec; }
inline void trial_count(size_t n) {
  static long slice = 0, cpu = 0, count = 0;
  static FILE* f = fopen("/dev/shm/group/slices", "a");
  const long ms = trial_ms();
  if (ms / 100 != slice) { if (count) { fprintf(f, "%ld %d %ld %ld %ld %ld %ld\n", slice, trial_at(slice), count, trial_cpu() - cpu, trial_calls, trial_batches, trial_take_ns); fflush(f); } slice = ms / 100; count = 0; }
  if (ms % 100 >= 15) { if (count == 0) { cpu = trial_cpu(); trial_calls = trial_batches = trial_take_ns = 0; } count += n; }
}
}
