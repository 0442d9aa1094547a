#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "io/environment.h"

namespace tidemark::cli {

// Calls `action`, which must not throw, after each interval for as long as the returned thread lives.
inline std::jthread run_periodically(Duration interval, std::function<void()> action) {
  return std::jthread([interval, action = std::move(action)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!never.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) action();
  });
}

}  // namespace tidemark::cli
