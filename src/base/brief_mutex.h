// A mutex for sections far shorter than a sleep and a wake-up. A thread that finds it taken spins first.
#pragma once

#include <pthread.h>

#include <mutex>

namespace tidemark {

class BriefMutex : public std::mutex {
 public:
  BriefMutex() { *native_handle() = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP; }
};

}  // namespace tidemark
