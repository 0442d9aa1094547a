// By this another thread can tell work that is long from work that hangs in a read.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidemark {

inline thread_local constinit std::atomic<uint64_t> pages_read_by_this_thread = 0;

}  // namespace tidemark
