#include "io/forks.h"

#include <pthread.h>

#include "base/error.h"

namespace tidemark {

unsigned fork_depth() {
  static unsigned depth = 0;  // changes only while a child has its one thread
  static const int failed = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  TIDEMARK_CHECK(failed == 0);
  return depth;
}

}  // namespace tidemark
